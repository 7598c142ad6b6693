package load

import (
	"context"
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

// drawSparseCall sometimes allocates or seeks below sizeLimit. An NFS mount does neither, because NFSv4.1 lacks both.
func (s *session) drawSparseCall(ctx context.Context, sizeLimit int64) error {
	if s.usesNFSMount() {
		return nil
	}
	offset := s.drawSize(sizeLimit) - 1
	switch s.random.IntN(20) {
	case 0:
		return s.allocateRange(ctx, offset, s.drawSize(smallFileSize))
	case 1:
		return s.seekData(ctx, offset)
	case 2:
		return s.seekHole(ctx, offset)
	}
	return nil
}

func (s *session) allocateRange(ctx context.Context, offset, length int64) error {
	change, _ := s.newChange(model.Allocate, offset+length, 0)
	err := s.file.Allocate(ctx, offset, length)
	s.recordResize(change, err)
	return err
}

func (s *session) seekData(ctx context.Context, offset int64) error {
	start := model.Now()
	dataOffset, err := s.file.FindData(ctx, offset)
	return s.recordSeek(start, offset, dataOffset-offset, err)
}

func (s *session) seekHole(ctx context.Context, offset int64) error {
	start := model.Now()
	holeOffset, err := s.file.FindHole(ctx, offset)
	if err == nil {
		offset = holeOffset
	}
	return s.recordSeek(start, offset, 1, err)
}

// recordSeek records that a seek found no data in length bytes from offset, or with ENXIO none from offset on.
func (s *session) recordSeek(start model.Time, offset, length int64, err error) error {
	s.recordCall("seek", start)
	if errors.Is(err, syscall.ENXIO) {
		length = smallFileSize
	} else if err != nil {
		return err
	}
	// Unlike a read, a seek must also see the writes that other hosts have saved since the open.
	view := model.View{Session: s.id, RevalidatedAt: start, Start: start, End: model.Now()}
	s.tracked.addCheck(func(history model.FileHistory) []model.Violation { return history.CheckHole(view, offset, length) })
	return nil
}
