package fsclient

import (
	"context"
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// errLayoutStale means that data must be read again under a new layout.
var errLayoutStale = errors.New("the metadata server has not confirmed the read layout")

// confirmRead returns nil if the data that a mirror with version has just returned under
// current includes no write of a revoked writer. It runs without the mutex.
//
// A mirror that the metadata server cannot fence accepts such writes, and the recall of current
// may be late or lost. Only that server can tell, so a read of a file that another client is
// writing asks it, once for each version.
func (s *fileState) confirmRead(ctx context.Context, current *layout, version mirrorio.MirrorVersion) error {
	if current.isWritable || version.LastWrite.Epoch < current.epochs.OtherWriter {
		return nil
	}
	if confirmed := current.confirmedVersion.Load(); confirmed != nil && *confirmed == version {
		return nil
	}
	var result nfs4.TestStateIDResult
	err := s.client.session.Call(ctx, nfs4client.Request{Build: func(compound *nfs4client.Compound) {
		compound.Add(&nfs4.TestStateIDArgs{StateIDs: []nfs4.StateID{current.stateID}}, &result)
	}})
	switch {
	case err != nil:
		return translateError(err)
	case !slices.Equal(result.Statuses, []nfs4.Status{nfs4.OK}):
		return errLayoutStale
	}
	current.confirmedVersion.Store(new(version))
	return nil
}
