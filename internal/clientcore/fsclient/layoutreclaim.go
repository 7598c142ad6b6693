package fsclient

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// revocationPollInterval leaves a writer most of the 3 s for which its next grant is reserved.
const revocationPollInterval = 500 * time.Millisecond

// layoutReclaim asks a restarted server to keep a read-write layout. The file uses the
// layout until it is refused, as it did before the client learned of the restart.
type layoutReclaim struct {
	args   nfs4.ReclaimLayoutArgs
	result nfs4.ReclaimLayoutResult
}

// beginLayoutReclaim ends the layouts that cannot be reclaimed. It returns nil if none remains.
func (s *fileState) beginLayoutReclaim() *layoutReclaim {
	// A failed or canceled write begins the release of its layout. One whose devices are not resolved yet is reclaimed
	// too, or the server would have to revoke it for the next writer, and assume that it has unfinished writes.
	held := s.layouts.write
	if held == nil || s.layouts.isReleasing || len(s.reports) > 0 || s.findOpen(nfs4.ShareAccessWrite) == nil {
		s.releaseAfterRestart()
		return nil
	}
	s.dropReadLayout()
	return &layoutReclaim{args: nfs4.ReclaimLayoutArgs{StateID: s.layouts.stateID, Epoch: held.epochs.Grant}}
}

// releaseAfterRestart ends the layouts that the server does not know. The writes in flight finish, and are
// committed with the old stateid. They have no timeout, because a canceled write is sent again, which would
// add to the load of a busy disk.
func (s *fileState) releaseAfterRestart() {
	s.writes.log.Stop()
	s.layouts.hasStateID = false
	s.layouts.isReleasing = true
	s.dropReadLayout()
	if held := s.layouts.write; held != nil && !s.writes.log.IsDrained() {
		s.pollForRevocation(held)
	}
}

// pollForRevocation cancels the writes in flight under held once the file changes. No recall
// reaches a layout from before a restart, and a hung write must not outlast the reserved grant.
func (s *fileState) pollForRevocation(held *layout) {
	time.AfterFunc(revocationPollInterval, func() {
		if held.ctx.Err() != nil {
			return
		}
		ctx, cancel := context.WithTimeout(held.ctx, revocationPollInterval)
		defer cancel()
		// This times out if the writes are in doubt. The next poll follows any other failure.
		_, _ = s.client.fetchAttributes(ctx, s.handle)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.writes.isInDoubt {
			s.cancelWrites(held)
		} else {
			s.pollForRevocation(held)
		}
	})
}
