package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

// readChunkSize is the size of the reads of a whole file.
const readChunkSize = 4 << 20

// trackedFile is the record of one regular file.
type trackedFile struct {
	name string
	id   uint64
	// isPrivate means that one client at a time uses the file.
	isPrivate bool
	// finalModifyTime is set by the first audit after the last change.
	finalModifyTime time.Time

	// mutex guards the remaining fields while sessions run.
	mutex   sync.Mutex
	history model.FileHistory
	// checks wait until the outcome of the changes around them is known.
	checks []func(model.FileHistory) []model.Violation
	// log is not nil while the offsets of the appends in history are unknown. checks need those offsets.
	log *model.Log
}

func (f *trackedFile) addChange(change model.Change) (index int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.history = append(f.history, change)
	return len(f.history) - 1
}

func (f *trackedFile) endChanges(indexes []int, isSaved bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, index := range indexes {
		f.history[index].End, f.history[index].IsSaved = model.Now(), isSaved
	}
}

func (f *trackedFile) addCheck(check func(model.FileHistory) []model.Violation) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.checks = append(f.checks, check)
}

// session records the calls on one open file.
type session struct {
	*actor
	id      string
	file    File
	tracked *trackedFile
	// revalidatedAt is as in model.View.
	revalidatedAt model.Time
	// unsavedIndexes are the indexes in tracked.history of the writes to save.
	unsavedIndexes []int
}

// runSession opens a file, runs use, and closes the file. identify returns the
// record of the file that was opened.
func (a *actor) runSession(ctx context.Context, parent client.Handle, name string, flag int,
	identify func(client.Attributes, *session) (*trackedFile, error), use func(context.Context, *session) error,
) error {
	a.sessionCount++
	s := &session{actor: a, id: fmt.Sprintf("%s/%d", a.name, a.sessionCount), revalidatedAt: model.Now()}
	var err error
	s.file, err = a.client.OpenAt(ctx, parent, name, flag, 0o644)
	a.recordCall("open", s.revalidatedAt)
	if err != nil {
		return err
	}
	attributes, view := s.file.AttributesAtOpen(), s.getView(s.revalidatedAt)
	if s.tracked, err = identify(attributes, s); err != nil {
		return errors.Join(err, s.file.CloseContext(ctx))
	}
	view.RevalidatedAt = s.revalidatedAt
	s.tracked.addCheck(func(history model.FileHistory) []model.Violation {
		return history.CheckSize(view, int64(attributes.Size))
	})
	if s.tracked.isPrivate {
		defer a.load.reclaims.watchFile(attributes.FileID)()
	}
	if err = use(ctx, s); err == nil {
		err = s.saveWrites(ctx, s.file.CloseContext)
	} else {
		// The first error is the result, and the writes count as unsaved in either case.
		_ = s.file.CloseContext(ctx)
	}
	if err != nil && ctx.Err() == nil {
		s.tracked.endChanges(s.unsavedIndexes, false)
		a.load.config.Recorder.updateTotals(func(totals *Totals) { totals.UnsavedChangeCount += int64(len(s.unsavedIndexes)) })
	}
	return err
}

func (s *session) getView(start model.Time) model.View {
	return model.View{Session: s.id, RevalidatedAt: s.revalidatedAt, Start: start, End: model.Now()}
}

func (s *session) newChange(kind model.ChangeKind, offset, length int64) (model.Change, []byte) {
	change := model.Change{Kind: kind, Session: s.id, Offset: offset, Length: length, Seed: s.random.Uint64(), End: model.Never}
	data := make([]byte, length)
	model.FillContent(data, change.Seed, 0)
	change.Start = model.Now()
	return change, data
}

func (s *session) writeRange(ctx context.Context, offset, length int64) error {
	change, data := s.newChange(model.Write, offset, length)
	_, err := s.file.WriteAtContext(ctx, data, offset)
	s.recordWrite(change, data, err)
	return err
}

func (s *session) appendRecord(ctx context.Context, length int64) error {
	change, data := s.newChange(model.Append, 0, length)
	offset, _, err := s.file.AppendContext(ctx, data)
	if err == nil {
		change.Offset = int64(offset)
	}
	s.recordWrite(change, data, err)
	return err
}

// recordWrite records a write or append call that has just ended with err.
func (s *session) recordWrite(change model.Change, data []byte, err error) {
	if err == nil && !s.usesNFSMount() {
		change.ReturnedAt = model.Now()
	}
	s.recordCall(string(change.Kind), change.Start)
	// A write that a quota has refused must have no effect.
	if !errors.Is(err, syscall.EDQUOT) {
		s.unsavedIndexes = append(s.unsavedIndexes, s.tracked.addChange(change))
	}
	// A client that kept the buffer instead of a copy would now write zeros.
	clear(data)
}

func (s *session) truncateFile(ctx context.Context, size int64) error {
	change, _ := s.newChange(model.Truncate, size, 0)
	err := s.file.TruncateContext(ctx, size)
	s.recordResize(change, err)
	return err
}

// recordResize leaves a failed truncate or allocation without an end, because the MDS may still execute it.
func (s *session) recordResize(change model.Change, err error) {
	s.recordCall(string(change.Kind), change.Start)
	if err == nil {
		change.End = model.Now()
		change.IsSaved = true
	}
	if !errors.Is(err, syscall.EDQUOT) {
		s.tracked.addChange(change)
	}
}

// saveWrites makes a call whose success means that the earlier writes are saved.
func (s *session) saveWrites(ctx context.Context, save func(context.Context) error) error {
	start := model.Now()
	defer s.recordCall("save", start)
	if err := save(ctx); err != nil || len(s.unsavedIndexes) == 0 {
		return err
	}
	s.tracked.endChanges(s.unsavedIndexes, true)
	s.load.config.Recorder.recordSave(start, len(s.unsavedIndexes))
	s.unsavedIndexes = nil
	return nil
}

func (s *session) makeRead(ctx context.Context, offset, length int64) (model.Read, error) {
	data, start := make([]byte, length), model.Now()
	defer s.recordCall("read", start)
	count, err := s.file.ReadAtContext(ctx, data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return model.Read{}, err
	}
	s.load.config.Recorder.updateTotals(func(totals *Totals) { totals.CheckedByteCount += int64(count) })
	return model.Read{View: s.getView(start), Offset: offset, Data: data[:count], IsAtEnd: count < len(data)}, nil
}

func (s *session) readRange(ctx context.Context, offset, length int64) (isAtEnd bool, err error) {
	read, err := s.makeRead(ctx, offset, length)
	if err == nil {
		s.tracked.addCheck(func(history model.FileHistory) []model.Violation { return history.CheckRead(read) })
	}
	return read.IsAtEnd, err
}

func (s *session) readFile(ctx context.Context) error {
	length := min(int64(s.file.AttributesAtOpen().Size)+1, readChunkSize)
	for offset := int64(0); ; offset, length = offset+length, min(2*length, readChunkSize) {
		if isAtEnd, err := s.readRange(ctx, offset, length); isAtEnd || err != nil {
			return err
		}
	}
}
