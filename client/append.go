package client

import (
	"context"
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writelog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// appendState makes O_APPEND safe across clients. An append takes its offset
// while the client holds the read-write layout, which excludes other writers. If
// the layout passes to another writer before the append is saved, the append
// moves to the new end of the file instead of overwriting that writer's data.
//
// An append that may or may not be in the file can do neither. Its failure is
// reported, which makes the server give this client the next turn. If the client
// misses that turn, the application gets ErrAppendInterrupted.
type appendState struct {
	// isBusy serializes the appends of this client.
	isBusy bool
	// isLogMovable means that every unsaved write is an append.
	isLogMovable bool
	// ownVersion is the file's version after this client's last turn as the writer.
	ownVersion fileVersion
	// The appends below writtenEnd were acknowledged by every mirror, so the file
	// includes them. Those below reachedEnd may have reached a mirror.
	writtenEnd, reachedEnd uint64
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
		s.appends.isLogMovable, s.appends.ownVersion = true, s.version
		s.appends.writtenEnd, s.appends.reachedEnd = 0, 0
	}
	s.appends.isLogMovable = s.appends.isLogMovable && isAppend
}

func (s *fileState) hasMovableWrites() bool {
	return s.writes.log.GetRecordCount() > 0 && s.appends.isLogMovable
}

// recordAppendOutcome follows the write of record under current, which ended with err.
func (s *fileState) recordAppendOutcome(current *layout, record *writelog.Record, err error) {
	failures := getFailures(err)
	isFencedEverywhere := len(failures) == len(current.mirrors) &&
		!slices.ContainsFunc(failures, func(failure mirrorio.Failure) bool { return !errors.Is(failure.Err, nfs3.ErrAccess) })
	if !s.hasMovableWrites() || isFencedEverywhere {
		return
	}
	s.appends.reachedEnd = max(s.appends.reachedEnd, record.Offset+uint64(len(record.Data)))
	if err != nil && len(failures) == 0 {
		// A recall canceled the write, which is no mirror's fault.
		s.reserveNextTurn(current, record.Offset, uint64(len(record.Data)))
	}
}

// reserveNextTurn reports an unfinished write under current, so that no other writer precedes its repetition.
func (s *fileState) reserveNextTurn(current *layout, offset, length uint64) {
	s.reportFailures(current, []mirrorio.Failure{{
		MirrorIndex: len(current.mirrors) - 1, Operation: mirrorio.OperationWrite,
		Offset: offset, Length: length, Err: nfs3.ErrJukebox,
	}})
}

// renewUnusedTurn runs at the release of a read-write layout that never became usable. If that
// was the reserved turn of an interrupted append, the append needs another.
func (s *fileState) renewUnusedTurn(unused *layout) {
	if !s.hasMovableWrites() {
		return
	}
	if start := s.writes.log.FindOffset(s.appends.writtenEnd); s.appends.reachedEnd > start {
		s.reserveNextTurn(unused, start, s.appends.reachedEnd-start)
	}
}

// relocateAppends runs when a read-write layout arrives, together with the version.
func (s *fileState) relocateAppends() {
	a, log := &s.appends, &s.writes.log
	isChangedByOthers := !s.version.modifyTime.Equal(a.ownVersion.modifyTime) && !s.version.changeTime.Equal(a.ownVersion.changeTime)
	a.ownVersion = s.version
	if !s.hasMovableWrites() || !isChangedByOthers {
		return
	}
	start := log.FindOffset(a.writtenEnd)
	if a.reachedEnd > start && s.version.size > start {
		s.discardUnsaved(ErrAppendInterrupted)
		return
	}
	if s.version.size < a.writtenEnd {
		// A truncate has removed the written appends, so they move too.
		start, a.writtenEnd = log.FindOffset(0), 0
	}
	log.Move(start, s.version.size)
	a.reachedEnd = a.writtenEnd
	s.dataGeneration++
}
