package fsclient

import (
	"context"
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// CloneFrom gives the empty file the whole content of source, and returns its new attributes. expectedSize, unless it is zero, must be
// the size of source. After EXDEV or, for another size, EINVAL, the file is unchanged and the caller can copy the bytes instead.
func (f *File) CloneFrom(ctx context.Context, source *File, expectedSize uint64) (Attributes, error) {
	attributes, err := f.cloneContent(ctx, source, expectedSize)
	if errors.Is(err, syscall.ENOTSUP) {
		err = syscall.EXDEV // The server is of an earlier release.
	}
	return attributes, f.wrapError("clone", err)
}

func (f *File) cloneContent(ctx context.Context, source *File, expectedSize uint64) (Attributes, error) {
	if source.state.client != f.state.client {
		return Attributes{}, syscall.EXDEV
	}
	if err := source.lockAndCheckAccess(nfs4.ShareAccessRead); err != nil {
		return Attributes{}, err
	}
	if err := source.saveWrites(ctx); err != nil {
		return Attributes{}, err
	}
	return f.changeSize(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&source.state.putFH, nil)
		compound.Add(&nfs4.SaveFHArgs{}, nil)
		compound.Add(&f.state.putFH, nil)
		compound.Add(&nfs4.CloneArgs{SourceStateID: source.getStateID(), TargetStateID: f.getStateID(), Count: expectedSize}, nil)
	})
}
