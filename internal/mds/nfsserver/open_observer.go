package nfsserver

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// notifyRetryDelay separates the repetitions of a delayed CB_NOTIFY_LOCK.
const notifyRetryDelay = 10 * time.Millisecond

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
		// Linux refuses callbacks during a size refresh. After any other error, the client's polling must suffice.
		for errors.Is(s.sessions.NotifyLock(ctx, client, file, s.namespace.Handles.Encode(file), owner), nfs4.ErrDelay) {
			if !contexttime.Sleep(ctx, notifyRetryDelay) {
				return
			}
		}
	}()
}
