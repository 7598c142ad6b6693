package layout

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// clonedBytesPerSecond extends the timeout of a clone for a large file. It is a small fraction of a data server's rate.
const clonedBytesPerSecond = 8 << 30

// fileClone is one clone; see recovery.ClonePlan. It never holds the locks of both files.
type fileClone struct {
	*Manager
	source, target object.FileID
	// client is zero for the server's own clone.
	client       clientstate.Key
	minCopyCount int
	// maxSize limits the bytes of source that are cloned.
	maxSize uint64
	// change and hook join the batch that gives the target its content.
	change func(target *namespace.Inode) error
	hook   namespace.BatchHook
	// onProgress, unless it is nil, is called when the second copy has grown beyond copiedBlockCount.
	onProgress       func()
	copiedBlockCount uint64
	// onClone, unless it is nil, is called with the locked source before its objects are cloned.
	onClone func(source *filestate.Entry)
	// isFinal means that the source may have changed, so that no new clone can replace this one.
	isFinal bool
	// isCopying means that the latest awaitRepairStep has ended with a repair that has not stalled.
	isCopying atomic.Bool

	sourceInode namespace.Inode
	plan        recovery.ClonePlan
	staged      []recovery.Location
	fences      []recovery.Fence
	results     []recovery.FenceResult
	outcome     recovery.CloneOutcome
}

// newServerClone returns a clone that gives the empty file target the content, size and times of source, up to maxSize, without disturbing
// a writer of source. After copyContent, the content has every write that was saved before, and never changes. After awaitRedundancy, it is in
// two failure domains, which takes a full copy if only one mirror of source is available. After an error, target
// may have any of its states, and the caller deletes it.
func (m *Manager) newServerClone(source, target object.FileID, maxSize uint64) *fileClone {
	clone := &fileClone{Manager: m, source: source, target: target, minCopyCount: 1, maxSize: maxSize}
	clone.change = func(inode *namespace.Inode) error {
		inode.ModifyTime, inode.ChangeTime = clone.sourceInode.ModifyTime, clone.sourceInode.ChangeTime
		return nil
	}
	return clone
}

// toCloneStatus converts the error of a newServerClone. NFS4ERR_DELAY means that a new target can succeed.
func toCloneStatus(err error) error {
	if errors.Is(err, recovery.ErrCloneFailed) {
		return nfs4.ErrDelay
	}
	return toStatus(err, nfs4.ErrDelay)
}

// CopyFile implements nfsserver.Layouts. It returns NFS4ERR_XDEV if the client must copy the bytes instead.
func (m *Manager) CopyFile(ctx context.Context, client clientstate.Key, source, target object.FileID, hook namespace.BatchHook, change func(target *namespace.Inode, size uint64) error) error {
	content, err := m.Namespace.ResolveContent(source)
	var version namespace.Inode
	if err == nil && content != source {
		if version, err = m.Namespace.GetInode(source); err == nil && m.awaitDecidedContent(ctx, content) != nil {
			return nfs4.ErrXDev
		}
	}
	if err != nil {
		return err
	}
	clone := &fileClone{Manager: m, source: content, target: target, client: client, minCopyCount: recovery.MinimumMirrorCount, maxSize: object.MaxLength, hook: hook}
	clone.change = func(inode *namespace.Inode) error {
		// The content of a file in a snapshot may have been the live file, which a writer can have changed since.
		if current, _ := m.Namespace.ResolveContent(source); current != content || content != source && version.Size != clone.sourceInode.Size {
			return recovery.ErrCloneFailed
		}
		if err := change(inode, clone.sourceInode.Size); err != nil {
			return err
		}
		return m.Namespace.ReserveQuotaGrowth(inode, clone.sourceInode.Size)
	}
	if err = clone.dropUnwrittenMirrors(ctx); err == nil {
		err = clone.copyContent(ctx)
	}
	if errors.Is(err, recovery.ErrCloneFailed) || errors.Is(err, recovery.ErrMustWait) {
		return nfs4.ErrXDev
	} else if err == nil {
		m.awaitRecall(ctx, client, target)
	}
	return toStatus(err, nfs4.ErrDelay)
}

// dropUnwrittenMirrors ends the write layout that Linux gets with its OPEN of the target. That grant
// counts as having uncommitted writes until the file is closed, unless the mirrors show that they are empty.
func (c *fileClone) dropUnwrittenMirrors(ctx context.Context) error {
	if !c.HasUnfinishedWrites(c.target) {
		return nil
	}
	var queriedEpoch object.Epoch
	recordEpoch := func(entry *filestate.Entry) error {
		queriedEpoch = entry.File.GrantEpoch
		return nil
	}
	err := c.changeEmptyTarget(ctx, recordEpoch)
	if errors.Is(err, recovery.ErrMustWait) {
		// Linux forgets a recalled layout that it has not used. That leaves a suspect mark, which the second call examines.
		err = c.changeEmptyTarget(ctx, recordEpoch)
	}
	if err != nil {
		return err
	}
	if minimumSize, err := c.RefreshAttributes(ctx, c.client, c.target); err != nil || minimumSize > 0 {
		return cmp.Or(err, recovery.ErrCloneFailed)
	}
	return c.changeEmptyTarget(ctx, func(entry *filestate.Entry) error {
		if file := entry.File; file.GrantEpoch == queriedEpoch && !file.HasUndecidedWrites && !file.AwaitsCandidate() {
			file.Truncate(0, 0)
		}
		return nil
	})
}

// awaitRedundancy returns recovery.ErrMustWait at the end of ctx. One call may run at a time.
func (c *fileClone) awaitRedundancy(ctx context.Context, waiter recovery.CloneWaiter) error {
	for {
		var alternative recovery.CloneAlternative
		c.notifyFile(c.source, func(entry *filestate.Entry) { alternative = entry.File.FindCloneAlternative(c.plan, c.outcome) })
		if c.isFinal {
			alternative = alternative.WithoutRestart()
		}
		if err := c.awaitRepairStep(ctx, waiter, alternative); !errors.Is(err, recovery.ErrMustWait) || ctx.Err() != nil {
			return err
		}
	}
}

// awaitRepairStep is awaitRedundancy for at most secondCopyCheckInterval.
func (c *fileClone) awaitRepairStep(ctx context.Context, waiter recovery.CloneWaiter, alternative recovery.CloneAlternative) error {
	ctx, cancel := context.WithTimeout(ctx, secondCopyCheckInterval)
	defer cancel()
	return c.UpdateFile(c.target, func(entry *filestate.Entry) error {
		entry.File.CloneWaiter = waiter
		defer func() { entry.File.CloneWaiter = recovery.NoCloneWaiter }()
		err := c.retryUntilAvailable(ctx, entry, func() error { return entry.File.CheckCloneRedundancy(c.outcome, alternative) }, nil)
		c.isCopying.Store(!entry.File.HasStalledRound())
		if blockCount := entry.File.CountCopiedBlocks(); blockCount > c.copiedBlockCount && c.onProgress != nil {
			c.copiedBlockCount = blockCount
			c.onProgress()
		}
		return err
	})
}

// copyContent leaves the target empty if it fails.
func (c *fileClone) copyContent(ctx context.Context) error {
	if err := c.UpdateFile(c.source, func(entry *filestate.Entry) error { return c.awaitPlan(ctx, entry) }); err != nil {
		return err
	}
	if err := c.changeEmptyTarget(ctx, func(entry *filestate.Entry) (err error) {
		c.staged, err = entry.File.StageClone(c.plan)
		return err
	}); err != nil {
		return err
	}
	defer c.notifyFile(c.target, func(entry *filestate.Entry) { entry.File.DropStagedObjects(c.staged) })
	if err := c.Leader.WaitDurable(ctx); err != nil {
		return err
	}
	if err := c.UpdateFile(c.source, func(entry *filestate.Entry) error { return c.cloneObjects(ctx, entry) }); err != nil {
		return err
	}
	return c.changeEmptyTarget(ctx, c.publishContent)
}

// changeEmptyTarget runs change once the target has no writer.
func (c *fileClone) changeEmptyTarget(ctx context.Context, change func(*filestate.Entry) error) error {
	return c.UpdateFile(c.target, func(entry *filestate.Entry) error {
		return c.awaitChange(ctx, entry, c.client, recovery.AttributeWaiter, func() error {
			if inode, err := c.Namespace.GetInode(c.target); err != nil {
				return err
			} else if inode.Size > 0 {
				return recovery.ErrCloneFailed
			}
			if err := layoutstate.AdmitAttributeChange(entry.File, c.client); err != nil {
				return err
			}
			return change(entry)
		})
	})
}

func (c *fileClone) awaitPlan(ctx context.Context, source *filestate.Entry) error {
	return c.retryUntilAvailable(ctx, source, func() (err error) {
		if c.sourceInode, err = c.Namespace.GetInode(c.source); err == nil {
			// The temporary holes of a flush through the metadata server would be a torn append.
			c.sourceInode.SetSize(min(source.HiddenTail.LimitSize(c.client, c.sourceInode.Size), c.maxSize), 0)
			c.plan, err = source.File.PlanClone(c.sourceInode.Size)
		}
		return err
	}, nil)
}

// cloneObjects keeps the source locked during its calls. No truncate, revocation or commit can thus come
// between the size and the blocks, and the clone is a state that a power loss of the writer could leave.
func (c *fileClone) cloneObjects(ctx context.Context, source *filestate.Entry) error {
	if _, err := c.refreshInode(ctx, source, c.client); err != nil {
		return err
	}
	if err := c.awaitPlan(ctx, source); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, holdTimeout+time.Duration(c.sourceInode.GetSpaceUsed()/clonedBytesPerSecond)*time.Second)
	defer cancel()
	if c.onClone != nil {
		c.onClone(source)
	}
	c.fences = c.plan.ListFences(c.staged)
	c.results = c.Registry.FenceUntilDone(ctx, c.fences)
	return nil
}

func (c *fileClone) publishContent(target *filestate.Entry) (err error) {
	c.outcome, err = target.File.EvaluateClone(c.plan, c.fences, c.results, c.minCopyCount)
	if err != nil {
		return err
	}
	if c.outcome.MinimumSize > c.sourceInode.Size {
		c.sourceInode.RaiseDataEnd(c.outcome.MinimumSize)
	}
	_, err = c.Files.UpdateInode(target, c.hook, func(inode *namespace.Inode) error {
		if err := c.change(inode); err != nil {
			return err
		}
		inode.CopySize(&c.sourceInode)
		target.File.CompleteClone(c.outcome)
		return nil
	})
	return err
}
