package layout

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// SeekContent serves a SEEK. It reports a hole only on the evidence of a mirror from which Read could
// return the same range. In any doubt the rest of the file is data, and the client's reads decide.
func (m *Manager) SeekContent(ctx context.Context, file object.FileID, offset uint64, seeksHole bool) (*nfs4.SeekResult, error) {
	if namespace.IsInSnapshot(file) {
		return m.seekSnapshotFile(ctx, file, offset, seeksHole)
	}
	// These are the results for a file without holes, and for one without data.
	foundOffset := offset
	offsetWithoutData := object.MaxLength
	if seeksHole {
		foundOffset = object.MaxLength
		offsetWithoutData = offset
	}
	var inode namespace.Inode
	err := m.UpdateFile(file, func(entry *filestate.Entry) error {
		var locations []recovery.Location
		err := m.retryUntilAvailable(ctx, entry, func() (err error) {
			switch inode, err = m.Namespace.GetInode(file); {
			case err != nil || offset >= inode.Size || inode.GetSpaceUsed() >= inode.Size:
			case len(entry.File.Mirrors) == 0:
				foundOffset = offsetWithoutData
			default:
				locations, err = m.grantRead(entry)
			}
			return err
		}, nil)
		if err != nil || len(locations) == 0 {
			return err
		}
		mirrors := m.describeMirrors(locations, m.Registry.AllocateEpoch(), filehandle.AccessRead, inode.Size)
		invalidationCount := entry.InvalidationCount
		m.Scheduler.Schedule(entry)
		m.Files.Suspend(entry)
		mirrorOffset, isAnswered := m.DataServers.SeekContent(ctx, mirrors, offset, seeksHole)
		m.Files.Resume(entry)
		if isAnswered && entry.InvalidationCount == invalidationCount {
			foundOffset = mirrorOffset
		}
		return nil
	})
	if err != nil && !errors.Is(err, recovery.ErrOnlyRangesSurvive) {
		return nil, toStatus(err, nfs4.ErrDelay)
	}
	return limitSeekResult(foundOffset, inode.Size, offset, seeksHole)
}

// limitSeekResult returns the result of a SEEK from offset that has reached foundOffset, in a file of size bytes.
func limitSeekResult(foundOffset, size, offset uint64, seeksHole bool) (*nfs4.SeekResult, error) {
	if offset >= size || !seeksHole && foundOffset >= size {
		return nil, nfs4.ErrNXIO
	}
	return &nfs4.SeekResult{EOF: foundOffset >= size, Offset: min(foundOffset, size)}, nil
}
