package ds

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

const (
	witnessBindingFormatVersion = 1
	// hungWitnessDuration is the duration of a write after which a dedicated witness fails its probes.
	hungWitnessDuration = 5 * time.Second
)

// witnessBinding stores the control.WitnessBinding of a dedicated witness, and watches its disk. It is safe for concurrent use.
type witnessBinding struct {
	// mutex orders the writes of file, and the changes of current.
	mutex   sync.Mutex
	file    recordfile.File
	current atomic.Pointer[control.WitnessBinding]
	// isUnsaved means that the disk had no space for current, so each probe tries again. The records need no space.
	isUnsaved atomic.Bool
	// checkStartTime is nil unless a disk check is in progress.
	checkStartTime atomic.Pointer[time.Time]
}

func loadWitnessBinding(directory string, logger *slog.Logger) (*witnessBinding, error) {
	b := &witnessBinding{file: recordfile.File{FileSystem: vfs.Default, Path: filepath.Join(directory, "cluster"), FormatVersion: witnessBindingFormatVersion}}
	var stored control.WitnessBinding
	err := b.file.ReadRecord(&stored)
	if errors.Is(err, recordfile.ErrDamaged) {
		logger.Error("the cluster of the witness is unknown until the leader's next probe", "error", err)
		stored, err = control.WitnessBinding{}, nil
	}
	b.current.Store(&stored)
	return b, err
}

// checkLineage refuses the metadata from before a restore, as a data server does.
func (b *witnessBinding) checkLineage(lineageID uint64) error {
	if current := b.current.Load(); current.ClusterID != 0 && current.LineageID != lineageID {
		return fmt.Errorf("metadata has lineage %#x, expected %#x of the restore in term %d", lineageID, current.LineageID, current.RestoreTerm)
	}
	return nil
}

// adoptBinding accepts the first cluster, and then each later restore of it.
func (b *witnessBinding) adoptBinding(next control.WitnessBinding) error {
	if next.ClusterID == 0 || next == *b.current.Load() && !b.isUnsaved.Load() {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch current := b.current.Load(); {
	case current.ClusterID == 0, next == *current:
	case current.ClusterID != next.ClusterID:
		return fmt.Errorf("metadata belongs to cluster %016x, expected %016x", next.ClusterID, current.ClusterID)
	case next.RestoreTerm <= current.RestoreTerm:
		return b.checkLineage(next.LineageID)
	}
	err := b.file.ReplaceRecord(&next)
	if err != nil && !diskerror.IsFull(err) {
		return err
	}
	b.isUnsaved.Store(err != nil)
	b.current.Store(&next)
	return nil
}

// runDiskChecks writes periodically, because a hung disk shows in no other call of an idle witness. It returns why it has ended.
func (b *witnessBinding) runDiskChecks(ctx context.Context) error {
	file := b.file
	file.Path += ".check"
	for contexttime.Sleep(ctx, stateSaveInterval) {
		b.checkStartTime.Store(new(time.Now()))
		err := file.OverwriteRecord(b.current.Load())
		if b.checkStartTime.Store(nil); err != nil && !diskerror.IsFull(err) {
			return fmt.Errorf("check the disk: %w", err)
		}
	}
	return context.Cause(ctx)
}

func (b *witnessBinding) checkDisk() error {
	if startTime := b.checkStartTime.Load(); startTime != nil && time.Since(*startTime) > hungWitnessDuration {
		return fmt.Errorf("a write to the disk of the witness has taken %v, limit %v", time.Since(*startTime).Round(time.Second), hungWitnessDuration)
	}
	return nil
}
