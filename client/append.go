package client

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/writelog"
)

// appendState makes O_APPEND safe across clients. An append takes its offset
// while the client holds the read-write layout, which excludes other writers. If
// the layout passes to another writer before the append is saved, the append
// moves to the new end of the file instead of overwriting that writer's data.
type appendState struct {
	// isBusy serializes the appends of this client.
	isBusy bool
	// isLogMovable means that every unsaved write is an append.
	isLogMovable bool
	// ownModifyTime is the file's mtime after this client's last turn as the writer.
	ownModifyTime time.Time
	// The records through possiblyCommitted were in a commit that may have taken
	// effect. That commit would explain another mtime, so they must not move.
	possiblyCommitted writelog.Sequence
}

// awaitExactSize returns once getSize includes every other client's saved
// writes. It requires state.mutex, and may release it.
func (f *File) awaitExactSize(ctx context.Context) error {
	s := f.state
	for {
		current, err := f.awaitLayout(ctx, nfs4.IOModeReadWrite)
		if err != nil || current.isSizeKnown {
			return err
		}
		if err := s.revalidate(ctx); err != nil {
			return err
		}
		current.isSizeKnown = true
	}
}

// recordWriteKind precedes each addition to the log.
func (s *fileState) recordWriteKind(isAppend bool) {
	if s.writes.log.GetRecordCount() == 0 {
		s.appends.isLogMovable, s.appends.ownModifyTime = true, s.version.modifyTime
	}
	s.appends.isLogMovable = s.appends.isLogMovable && isAppend
}

func (s *fileState) hasMovableWrites() bool {
	log := &s.writes.log
	return log.GetRecordCount() > 0 && s.appends.isLogMovable && s.appends.possiblyCommitted <= log.GetRemoved()
}

// relocateAppends runs when a read-write layout arrives, together with the version.
func (s *fileState) relocateAppends() {
	if s.hasMovableWrites() && !s.version.modifyTime.Equal(s.appends.ownModifyTime) {
		s.writes.log.MoveTo(s.version.size)
		s.dataGeneration++
	}
	s.appends.ownModifyTime = s.version.modifyTime
}
