package nfsserver

import (
	"context"
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// openObserver implements openstate.Observer.
type openObserver struct {
	Layouts
	server *Server
}

// DeleteFile keeps a file whose creator is about to open it, and one that the trash retains.
func (o openObserver) DeleteFile(file object.FileID) {
	if o.server.interruptedCreates.hasFile(file) {
		return
	}
	switch isRetained, err := o.server.namespace.RetainOrphan(file); {
	case isRetained, errors.Is(err, syscall.ESTALE):
	case err != nil:
		o.server.logFailure("examine unlinked file", err)
	default:
		o.Layouts.DeleteFile(file)
	}
}

func (o openObserver) NotifyLock(client clientstate.Key, file object.FileID, owner string) {
	s := o.server
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), s.sessions.GetLeasePeriod())
		defer cancel()
		_ = s.sessions.NotifyLock(ctx, client, file, s.namespace.Handles.Encode(file), owner) // The client also polls.
	}()
}
