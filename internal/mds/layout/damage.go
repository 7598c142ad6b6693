package layout

import (
	"context"
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func isDamage(failure mirrorio.Failure) bool { return errors.Is(failure.Err, nfs3.ErrIO) }

func isDamagedOnAll(failures []mirrorio.Failure, mirrorCount int) bool {
	return len(failures) == mirrorCount && !slices.ContainsFunc(failures, func(failure mirrorio.Failure) bool { return !isDamage(failure) })
}

// reportReadFailures tells file how the metadata server's own read of locations has failed.
func reportReadFailures(ctx context.Context, file *recovery.File, locations []recovery.Location, failures []mirrorio.Failure) {
	isUnreachable := errors.Is(ctx.Err(), context.DeadlineExceeded)
	for _, failure := range failures {
		if isDamage(failure) {
			file.ReportDamage(locations[failure.MirrorIndex].Store)
		} else if _, isReply := errors.AsType[nfs3.Status](failure.Err); !isReply {
			isUnreachable = true
		}
	}
	if isUnreachable {
		file.ReportUnreachable(locations[0].Store)
	}
}

// readAroundDamage fills data block by block from all complete mirrors, so that a reader need not
// wait for the repair that combines them. It unlocks entry meanwhile.
func (m *Manager) readAroundDamage(ctx context.Context, entry *filestate.Entry, offset uint64, data []byte) error {
	locations := entry.File.LocateBlockSources()
	mayHeal := entry.File.MayHealDamage()
	m.Files.Flush(entry)
	inode, err := m.Namespace.GetInode(entry.File.ID)
	if err != nil {
		return err
	}
	mirrors := m.describeMirrors(locations, m.Registry.AllocateEpoch(), filehandle.AccessRead, inode.Size)
	invalidationCount := entry.InvalidationCount
	m.Scheduler.Schedule(entry)
	m.Files.Suspend(entry)
	err = m.readBlocks(ctx, mirrors, offset, data)
	m.Files.Resume(entry)
	if len(mirrors) == 0 || entry.InvalidationCount != invalidationCount {
		return nfs4.ErrDelay
	} else if errors.Is(err, nfs4.ErrIO) && mayHeal {
		return errHealingPending
	}
	return err
}

// errHealingPending means that a block is damaged on all readable mirrors, but a repair may still recover it.
var errHealingPending = errors.New("the repair may still recover a damaged block")

// readAfterHealing calls read, and once more after a running repair if the result is errHealingPending. Only entry records that
// a repair has failed to heal a block. It can leave memory between two requests, each of which would then start another repair.
func (m *Manager) readAfterHealing(ctx context.Context, entry *filestate.Entry, read func(*filestate.Entry) error) error {
	err := read(entry)
	if !errors.Is(err, errHealingPending) {
		return err
	}
	if err := m.retryUntilAvailable(ctx, entry, func() error {
		if !entry.File.MayHealDamage() {
			return nil
		} else if entry.Driver != nil {
			return recovery.ErrMustWait
		}
		return nfs4.ErrDelay
	}, nil); err != nil {
		return err
	}
	if err = read(entry); errors.Is(err, errHealingPending) {
		return nfs4.ErrDelay
	}
	return err
}

// readBlocks halves a range that is damaged on all mirrors. It returns NFS4ERR_IO if a single block is.
func (m *Manager) readBlocks(ctx context.Context, mirrors []mirrorio.Mirror, offset uint64, data []byte) error {
	result, err := m.DataServers.Read(ctx, mirrors, offset, data)
	if err == nil {
		return nil
	} else if !isDamagedOnAll(result.Failures, len(mirrors)) {
		return nfs4.ErrDelay
	}
	firstBlock, lastBlock := offset/object.BlockSize, (offset+uint64(len(data))-1)/object.BlockSize
	if firstBlock == lastBlock {
		return nfs4.ErrIO
	}
	middle := (firstBlock + lastBlock + 1) / 2 * object.BlockSize
	if err := m.readBlocks(ctx, mirrors, offset, data[:middle-offset]); err != nil {
		return err
	}
	return m.readBlocks(ctx, mirrors, middle, data[middle-offset:])
}
