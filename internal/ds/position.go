package ds

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/witnessstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

const positionFormatVersion = 1

// positionFile holds a log position of the MDS that can be later than that of the durable serviceState.
// Only an MDS of release ca1c134a saves one, until its upgrade.
type positionFile struct {
	mutex  sync.Mutex
	file   recordfile.File
	opened vfs.File
}

// loadPosition applies the saved position. It creates the file, so that no later save needs space.
func (s *server) loadPosition() (err error) {
	fileSystem := s.config.getFileSystem()
	s.position.file = recordfile.File{FileSystem: fileSystem, Path: fileSystem.PathJoin(s.config.Directory, "log-position"), FormatVersion: positionFormatVersion}
	var saved control.HistoryPosition
	if err := s.position.file.ReadRecord(&saved); errors.Is(err, recordfile.ErrDamaged) {
		s.config.Logger.Error("log position of the metadata server is damaged; the store's earlier one replaces it", "error", err)
		saved = control.HistoryPosition{}
	} else if err != nil {
		return err
	}
	if saved == (control.HistoryPosition{}) {
		if err := s.position.file.ReplaceRecord(new(s.state.getCurrentState().history)); err != nil {
			return err
		}
	}
	s.state.changeState(func(state *serviceState) { state.advanceHistory(saved) })
	s.position.opened, err = fileSystem.OpenReadWrite(s.position.file.Path, vfs.WriteCategoryUnspecified)
	return err
}

func (s controlService) SavePosition(_ context.Context, request control.PositionRequest) error {
	if err := s.admission.checkHeader(request.Header); err != nil {
		return err
	}
	s.state.changeState(func(state *serviceState) { state.advanceHistory(request.History) })
	s.position.mutex.Lock()
	defer s.position.mutex.Unlock()
	history := s.state.getCurrentState().history
	// A start ignores a position whose admission is not durable yet.
	if history.Term != request.History.Term {
		return control.ErrDeposed
	}
	err := s.position.file.OverwriteOpenFile(s.position.opened, &history)
	if err != nil && !diskerror.IsFull(err) {
		s.endRun(fmt.Errorf("%w: %w", witnessstore.ErrWriteFailed, err))
	}
	return err
}
