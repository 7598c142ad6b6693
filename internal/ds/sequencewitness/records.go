package sequencewitness

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

const recordFormatVersion = 1

// Records holds the sequence numbers that a data server keeps as a witness, each in the file
// sequence-STORE. It is safe for concurrent use.
type Records struct {
	fileSystem     vfs.FS
	directory      string
	stateBySubject sync.Map
}

// fileState orders the accesses to one file.
type fileState struct {
	mutex sync.Mutex
	// isNameDurable is false until this process has replaced the file. An earlier one may have ended before it synced the directory.
	isNameDurable bool
}

// NewRecords returns the Records in directory.
func NewRecords(fileSystem vfs.FS, directory string) *Records {
	return &Records{fileSystem: fileSystem, directory: directory}
}

// MergeSequence returns the record of update.Subject once it durably covers update.
func (r *Records) MergeSequence(update control.SequenceRecord) (control.SequenceRecord, error) {
	value, _ := r.stateBySubject.LoadOrStore(update.Subject, new(fileState))
	state := value.(*fileState)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	path := r.fileSystem.PathJoin(r.directory, fmt.Sprintf("sequence-%016x", uint64(update.Subject)))
	file := recordfile.File{FileSystem: r.fileSystem, Path: path, FormatVersion: recordFormatVersion}
	var stored control.SequenceRecord
	err := file.ReadRecord(&stored)
	if errors.Is(err, recordfile.ErrDamaged) {
		// A subject writes only after the check of its disk, so its number replaces all earlier ones.
		if update.Sequence == 0 {
			return update, fmt.Errorf("%w: %w", control.ErrDamaged, err)
		}
		stored, state.isNameDurable, err = control.SequenceRecord{}, false, nil
	}
	merged := update
	merged.Sequence = max(update.Sequence, stored.Sequence)
	switch {
	case err != nil || update.Sequence == 0:
	case state.isNameDurable:
		err = file.OverwriteRecord(&merged)
	default:
		err = file.ReplaceRecord(&merged)
		state.isNameDurable = err == nil
	}
	return merged, err
}
