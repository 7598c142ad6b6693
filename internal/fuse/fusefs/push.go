package fusefs

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/pathcall"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// splice, sendfile, copy_file_range, mappings and the offset of an append use the kernel's size and pages without a request.
// The server therefore pushes each change of an open file, and confirms it to its writer only after handlePush.

// writeCheckInterval is how often a push that waits checks for unsaved writes of its file.
const writeCheckInterval = time.Millisecond

// pushHistory shows an open in progress whether it has missed a push. The zero value is ready for use.
type pushHistory struct {
	clock atomic.Uint64
	// clockByShard holds the clock of the latest push to any file of a shard.
	clockByShard [1024]atomic.Uint64
}

func (h *pushHistory) getShard(nodeID uint64) *atomic.Uint64 {
	return &h.clockByShard[nodeID%uint64(len(h.clockByShard))]
}

func (h *pushHistory) recordPush(nodeID uint64) {
	shard, clock := h.getShard(nodeID), h.clock.Add(1)
	for previous := shard.Load(); previous < clock && !shard.CompareAndSwap(previous, clock); {
		previous = shard.Load()
	}
}

// pushStep is a part of handlePush. A local change of the file can hold a lock of the kernel and wait for the other
// host, which waits for the push. A step that may be behind such a change therefore continues in the background.
type pushStep struct {
	run         func(context.Context, *node) error
	mayDeadlock func(inodeActivity) bool
}

func isWritingBack(activity inodeActivity) bool { return activity.writeBackCount > 0 }

func isChanging(activity inodeActivity) bool {
	return isWritingBack(activity) || activity.holder != unknownHolder && activity.holder != childHolder
}

// handlePush is an fsclient.PushHandler.
func (fs *fileSystem) handlePush(ctx context.Context, version coherence.FileVersion) error {
	// The record precedes the search, so each open is found here or finds the record.
	fs.pushes.recordPush(uint64(version.File))
	n := fs.nodes.get(uint64(version.File))
	if n == nil {
		return nil
	}
	opens := n.listOpens()
	if len(opens) == 0 {
		return nil
	}
	if version.AnnouncesTruncate {
		fs.beginTruncate(ctx, n)
		return nil
	}
	// A slow fetch must not end the loan for a later truncate.
	truncateLoan := n.truncateLoan.Load()
	applyVersion := func(ctx context.Context, n *node) error {
		defer n.returnTruncateLoan(truncateLoan)
		if err := opens[0].file.ApplyPush(ctx, version); err != nil || truncateLoan == nil {
			return err
		}
		// The push can overtake the reply to this host's last commit, whose bytes count in the size until then.
		return opens[0].file.AwaitValidSize(ctx)
	}
	fs.runPushStep(ctx, n, pushStep{applyVersion, func(activity inodeActivity) bool { return version.Change == 0 && isChanging(activity) }})
	fs.applyKnownVersion(ctx, n)
	return nil
}

// applyKnownVersion gives the kernel the version that the client knows.
func (fs *fileSystem) applyKnownVersion(ctx context.Context, n *node) {
	for _, step := range []pushStep{
		{fs.publishTruncate, isChanging},
		{fs.publishChange, func(activity inodeActivity) bool {
			return isWritingBack(activity) || (activity.holder == copyingHolder || activity.holder == resizingHolder) && n.readWriterCount.Load() > 0
		}},
		{fs.confirmAppendOffset, isChanging},
	} {
		if !n.isPushStalled.Load() {
			fs.runPushStep(ctx, n, step)
		}
	}
}

// catchUpKernel is applyKnownVersion without a push.
func (fs *fileSystem) catchUpKernel(n *node) {
	ctx, cancel := context.WithTimeout(context.Background(), coherence.PushTimeout)
	defer cancel()
	fs.applyKnownVersion(ctx, n)
}

// runPushStep only logs an error of the step, which the next call on the file gets too.
//
// If ctx ends, the file is stalled, as by a fill during an outage. Until that step has ended, its pushes
// delay neither its writers nor the other files, which share the mount's one callback.
func (fs *fileSystem) runPushStep(ctx context.Context, n *node, step pushStep) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := step.run(withCallerKind(context.Background(), lacksInodeLock), n); err != nil && n.isOpen() {
			fs.logger.Warn("applying another host's change failed", "file", n.id, "error", err)
		}
	}()
	for checks := time.Tick(writeCheckInterval); ; {
		activity, changed := n.inodeLock.watchActivity()
		if step.mayDeadlock(activity) {
			return
		}
		select {
		case <-changed:
		case <-checks:
			// Any request can be waiting for this truncate or these writes with a lock of the kernel, and they for the other host.
			if opens := n.listOpens(); activity.holder == resizingHolder || len(opens) > 0 && opens[0].file.HasUnsavedWrites() {
				return
			}
		case <-ended:
			return
		case <-ctx.Done():
			if n.isPushStalled.CompareAndSwap(false, true) {
				fs.logger.Warn("a push has timed out, so transfers and mappings can miss another host's change", "file", n.id)
				go func() {
					<-ended
					n.isPushStalled.Store(false)
					fs.catchUpKernel(n)
				}()
			}
			return
		}
	}
}

// publishTruncate leaves the size of a file that may only be mapped to the next call on it. A smaller size makes
// the kernel drop all pages, even one that a direct read has pinned. publishChange evicts the others, and a short fill then lowers the size.
func (fs *fileSystem) publishTruncate(ctx context.Context, n *node) error {
	if n.mayOnlyBeMapped() {
		n.hasSkippedTruncate.Store(n.mayHaveExcessSize())
		return nil
	}
	defer n.hasSkippedTruncate.Store(false)
	return fs.lowerKernelSize(ctx, n)
}

// mayOnlyBeMapped reports whether the file can have a writable mapping, and no open has called write.
func (n *node) mayOnlyBeMapped() bool {
	return n.mayHaveDirtyPages() && !slices.ContainsFunc(n.listOpens(), func(open *openFile) bool { return open.hasCalledWrite.Load() })
}

// publishChange is revalidate, but keeps the pages of writable mappings. A direct read can have pinned one of them, and would lose its data.
func (fs *fileSystem) publishChange(ctx context.Context, n *node) error {
	if !n.mayHaveDirtyPages() {
		return fs.revalidate(ctx, n)
	}
	// The eviction starts a write-back, so two hosts that store through mappings would keep pushing to each other.
	if err := fs.updateKernelCache(ctx, n, nil, ignoreChanges); err != nil || n.hasStoringOpen() {
		return err
	}
	return fs.pathCalls.RunCall(ctx, pathcall.EvictUnusedPages, fs.getPrivatePath(n))
}

func ignoreChanges() (isChanged, isStale bool) { return false, false }

func (n *node) hasStoringOpen() bool {
	return slices.ContainsFunc(n.listOpens(), func(open *openFile) bool { return open.hasWrittenBack.Load() })
}
