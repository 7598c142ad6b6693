package fusefs

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/pathcall"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// splice, sendfile, copy_file_range, mappings and the offset of an append use the kernel's size and pages without a request.
// The server therefore pushes each change of an open file, and confirms it to its writer only after HandlePush.

const (
	// firstWriteCheckDelay lets a push that needs no lock end before the first check for a local change of its file.
	firstWriteCheckDelay = time.Millisecond
	// writeCheckInterval repeats that check for the unsaved writes that change no inodeActivity, as those of a direct read.
	writeCheckInterval = 20 * time.Millisecond
	// fetchTimeout is the time after which a push without attributes revokes its file. Their GETATTR can be waiting for the push.
	fetchTimeout = 20 * time.Millisecond
)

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

// pendingPushes holds the pushes of a file that a transfer or a mapping can still miss. The zero value is ready for use.
type pendingPushes struct {
	mutex        sync.Mutex
	latestChange uint64
	// previousChanges holds, for each such push, the change that it follows.
	previousChanges []uint64
	// truncateOffsets holds the start of the changed bytes for those of them that end an announced truncate.
	truncateOffsets []uint64
	// isStalled means that a revocation has replaced a push that outlasted the lease, as behind a fill during an outage. It applies the later ones too.
	isStalled atomic.Bool
}

// addPush returns an idempotent function that removes the push.
func (p *pendingPushes) addPush(change uint64) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.latestChange
	if change != 0 && change <= previous {
		previous = 0 // After a restart, it can stand for any earlier change.
	}
	p.previousChanges, p.latestChange = append(p.previousChanges, previous), max(p.latestChange, change)
	return sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		index := slices.Index(p.previousChanges, previous)
		p.previousChanges = slices.Delete(p.previousChanges, index, index+1)
	})
}

// addVersion is addPush that also maintains truncateOffsets.
func (p *pendingPushes) addVersion(version coherence.FileVersion) (remove func()) {
	removePush := p.addPush(version.Change)
	if version.TruncateID == 0 {
		return removePush
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.truncateOffsets = append(p.truncateOffsets, version.StartOffset)
	return sync.OnceFunc(func() {
		removePush()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		index := slices.Index(p.truncateOffsets, version.StartOffset)
		p.truncateOffsets = slices.Delete(p.truncateOffsets, index, index+1)
	})
}

// findTruncateOffset returns the smallest of truncateOffsets.
func (p *pendingPushes) findTruncateOffset() (offset uint64, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.truncateOffsets) == 0 {
		return 0, false
	}
	return slices.Min(p.truncateOffsets), true
}

func (p *pendingPushes) isPending(change uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.previousChanges) > 0 && slices.Min(p.previousChanges) < change
}

// HandlePush implements fsclient.KernelCache.
func (fs *fileSystem) HandlePush(ctx context.Context, version coherence.FileVersion) (isPending bool) {
	if version.Kind == coherence.PushChange {
		// The record precedes the search, so each open is found here or finds the record.
		fs.pushes.recordPush(uint64(version.File))
	}
	n := fs.nodes.get(uint64(version.File))
	switch {
	case n == nil:
		return false
	case version.Kind == coherence.PushAnnouncement:
		return fs.handleAnnouncement(n, version.TruncateID)
	case version.Kind == coherence.PushLockQuery:
		return n.savingWriteCount.Load() == 0
	case version.Kind == coherence.PushResizeConfirmation && n.mayAwaitOtherResize():
		return fs.dropPagesOfPendingTruncate(ctx, n)
	case version.Kind == coherence.PushGrantConfirmation && n.hasLocalChange():
		return false
	case version.Kind != coherence.PushChange:
		// A local truncate blocks raises and write-backs, and can be waiting for the lock that the other host's fsync holds.
		isBlocked := version.Kind != coherence.PushStrictConfirmation && n.readWriterCount.Load() > 0 && n.isTruncating.Load()
		return !isBlocked && n.pushes.isPending(version.Change)
	}
	// The other files share the mount's one callback.
	ctx, cancel := context.WithTimeout(ctx, coherence.PushTimeout/2)
	defer cancel()
	if n.readerCount.Load() > 0 && !fs.guard.HasLease() {
		// The file is revoked, so a fill can hold its page until the next renewal. Until this answer, the
		// server refuses that renewal, and confirms the changes of the mount's other files without a push.
		cancel()
	}
	removePush := n.pushes.addVersion(version)
	n.runBesideLocalChanges(ctx, version.TruncateID, func() {
		fs.applyPush(n, version, removePush, func() {
			removePush()
			cancel()
		})
	})
	return n.pushes.isPending(math.MaxUint64)
}

// runBesideLocalChanges returns when work has ended, or leaves it running if ctx ends or the file has a local change. Such a change
// can hold a lock of the kernel that work needs, and wait for the write grant of the host that waits for the caller.
// The same applies to a truncateGate, whose end needs the next callback. work itself ends the announcements up to truncateID.
func (n *node) runBesideLocalChanges(ctx context.Context, truncateID uint64, work func()) (ended <-chan struct{}) {
	workEnd := make(chan struct{})
	go func() {
		defer close(workEnd)
		work()
	}()
	var changed <-chan struct{}
	for delay := firstWriteCheckDelay; ; delay = writeCheckInterval {
		select {
		case <-time.After(delay):
		case <-changed:
		case <-workEnd:
			return workEnd
		case <-ctx.Done():
			return workEnd
		}
		if _, changed = n.inodeLock.watchActivity(); n.hasLocalChange() || n.truncateGate.outlastsTruncate(truncateID) {
			return workEnd
		}
	}
}

// mayAwaitOtherResize reports whether a local resize can be waiting for the host whose resize waits for this one.
// An allocation waits for no truncate, because the truncating host confirms it at once.
func (n *node) mayAwaitOtherResize() bool {
	activity, _ := n.inodeLock.watchActivity()
	_, hasTruncate := n.pushes.findTruncateOffset()
	return activity.holder == settingHolder || activity.holder == resizingHolder && !hasTruncate
}

// mayBlockOtherHost belongs to a WRITE. It reports whether a push or an announcement can be waiting for that request's lock of the inode or of a page.
func (n *node) mayBlockOtherHost() bool {
	return n.inodeLock.hasWaitingLoan() || n.pushes.isPending(math.MaxUint64) && (n.pages.isDropping() || n.mayHaveExcessSize())
}

func (n *node) hasLocalChange() bool {
	activity, _ := n.inodeLock.watchActivity()
	opens := n.listOpens()
	return activity.writeBackCount > 0 || !slices.Contains([]lockHolder{unknownHolder, childHolder, gatingHolder}, activity.holder) ||
		len(opens) > 0 && opens[0].file.HasUnsavedWrites()
}

// applyPush gives the client and the kernel a version. It calls markVisible once no transfer or mapping can miss it, or markAbandoned
// once a revocation has replaced it. After an error, which the next call on the file gets too, it drops the pages.
func (fs *fileSystem) applyPush(n *node, version coherence.FileVersion, markVisible, markAbandoned func()) {
	defer markVisible()
	ctx, cancel := context.WithCancel(withCallerKind(context.Background(), lacksInodeLock))
	defer cancel()
	stalled := make(chan struct{})
	var isAdopted, isReplaced atomic.Bool
	stopStallTimer := startStallTimer(fs.watchOutages(), func() {
		defer close(stalled)
		fs.logger.Warn("a push has timed out, so its file is revoked", "file", n.id)
		// The GETATTR for an unknown version can be waiting for the host that waits for this push.
		if n.replacePush(ctx) || version.Change == 0 && !isAdopted.Load() {
			isReplaced.Store(true)
			n.pushes.isStalled.Store(true)
			markAbandoned()
		}
	})
	err := fs.adoptVersion(ctx, n, version, markAbandoned)
	isAdopted.Store(true)
	if err == nil && n.isOpen() && (!n.pushes.isStalled.Load() || !n.replacePush(ctx)) {
		err = fs.publishVersion(ctx, n, byteRange{version.StartOffset, version.EndOffset}, markVisible)
	}
	if err != nil && n.isOpen() {
		fs.logger.Warn("applying another host's change failed, so the pages are dropped", "file", n.id, "error", errors.Join(err, fs.dropMappedPages(ctx, n)))
	}
	if !stopStallTimer() {
		<-stalled
		if isReplaced.Load() && n.pushes.isStalled.Swap(false) {
			go fs.applyPush(n, coherence.FileVersion{EndOffset: math.MaxInt64}, func() {}, func() {})
		}
	}
}

// replacePush revokes the file, and reports whether that keeps transfers and mappings from missing the version that the client knows.
func (n *node) replacePush(ctx context.Context) bool {
	if n.readerCount.Load() == 0 {
		return true
	}
	// Beside a writer, only the inode's lock permits a raise.
	sizes, _ := n.observeSize()
	return (n.writerCount.Load() == 0 || sizes.observed <= sizes.valid) && n.pages.revokeFile(ctx)
}

// adoptVersion gives the client a version. It calls markRevoked if it has revoked the file meanwhile.
func (fs *fileSystem) adoptVersion(ctx context.Context, n *node, version coherence.FileVersion, markRevoked func()) error {
	defer fs.endAnnouncement(n, version.TruncateID)
	opens := n.listOpens()
	if len(opens) == 0 {
		return nil
	}
	if version.Change == 0 {
		defer time.AfterFunc(fetchTimeout, func() {
			// Beside a writer, a revocation keeps the size.
			if version.StartOffset >= version.EndOffset || n.writerCount.Load() == 0 && n.pages.revokeFile(ctx) || n.pushes.isStalled.Load() || n.readerCount.Load() == 0 {
				markRevoked()
			}
		}).Stop()
	}
	if err := opens[0].file.ApplyPush(ctx, version); err != nil || version.TruncateID == 0 {
		return err
	}
	// The push can overtake the reply to this host's last commit, whose bytes count in the size until then.
	return opens[0].file.AwaitValidSize(ctx)
}

// publishVersion gives the kernel the version that the client knows. A size that is too large only makes a transfer send a READ,
// so markVisible does not wait for the inode's lock. Its holder can be an fsync that waits for the other host's push.
func (fs *fileSystem) publishVersion(ctx context.Context, n *node, changed byteRange, markVisible func()) error {
	// Only the end of ctx fails publishTruncate.
	lowered := n.runBesideLocalChanges(ctx, 0, func() { _ = fs.publishTruncate(ctx, n) })
	err := fs.publishChange(ctx, n, changed)
	if err != nil {
		return err
	}
	markVisible()
	<-lowered
	return fs.confirmAppendOffset(ctx, n)
}

// catchUpKernel is publishVersion without a push.
func (fs *fileSystem) catchUpKernel(n *node) {
	ctx, cancel := context.WithTimeout(withCallerKind(context.Background(), lacksInodeLock), maxRefusalDuration)
	defer cancel()
	_ = fs.publishVersion(ctx, n, byteRange{}, func() {}) // The write that needs it is refused again.
}

// publishTruncate leaves the size of a file that may only be mapped to the next call on it. A smaller size makes
// the kernel drop all pages, even one that a direct read has pinned. publishChange drops the truncated ones, and a short fill then lowers the size.
func (fs *fileSystem) publishTruncate(ctx context.Context, n *node) error {
	if n.mayOnlyBeMapped() {
		hasExcessSize := n.mayHaveExcessSize()
		n.hasSkippedTruncate.Store(hasExcessSize)
		// Without a child, that call would void its own reply when it tries one.
		if !hasExcessSize || !fs.lacksPath(ctx) {
			return nil
		}
	}
	defer n.hasSkippedTruncate.Store(false)
	return fs.lowerKernelSize(ctx, n)
}

// mayOnlyBeMapped reports whether the file can have a writable mapping, and no open has written to it or resized it.
func (n *node) mayOnlyBeMapped() bool {
	return n.mayHaveDirtyPages() && !n.isWriteExpected.Load() && !slices.ContainsFunc(n.listOpens(), func(open *openFile) bool { return open.hasCalledWrite.Load() })
}

// publishChange is revalidate, but beside a writable mapping it drops only the changed pages.
func (fs *fileSystem) publishChange(ctx context.Context, n *node, changed byteRange) error {
	if !n.mayHaveDirtyPages() || n.hasUnloweredSize.Load() {
		return fs.revalidate(ctx, n)
	}
	// The raise deals with the appended bytes, and a later fill reads the new data.
	previous := n.pages.getSizes()
	if changed = changed.intersect(byteRange{0, previous.max}); changed.start >= changed.end || !n.pages.mayBeFilled(changed) {
		changed = byteRange{}
	}
	// See errDropNeedsInodeLock. A page that ends before the kernel's size gets no padding.
	mayDropLastPage := changed.expandToPages().end > previous.min || n.mayHaveExcessSize()
	if mayDropLastPage && fs.connection.ReadersSleepWithPages() && !n.mayOnlyBeMapped() && n.hasCachedWriter(nil) {
		_, release, err := fs.excludeCachedAppends(ctx, n, nil, true)
		if err != nil {
			return err
		}
		defer release()
		ctx = withCallerKind(ctx, holdsInodeLock)
	}
	if err := fs.updateKernelCache(ctx, n, nil, ignoreChanges); err != nil {
		return err
	}
	mayHaveStores := n.hasStoringOpen()
	if changed.start < changed.end && !mayHaveStores && n.pages.mayBeFilled(changed) {
		// Only a write-back reveals a store. No child may be able to open the file.
		err := errors.Join(fs.pathCalls.RunCall(ctx, pathcall.WriteBack, fs.getPrivatePath(n)), fs.connection.AwaitWriteBacks(n.id))
		if mayHaveStores = err != nil || n.hasStoringOpen(); !mayHaveStores {
			if err := fs.dropPages(n, changed); err != nil {
				return err
			}
		}
	}
	if changed.start < changed.end && mayHaveStores {
		if err := fs.dropChangedPages(ctx, n, changed); err != nil {
			return err
		}
	}
	if sizes, _ := n.observeSize(); sizes.max > sizes.observed {
		if err := fs.dropPages(n, newOpenRange(sizes.observed)); err != nil {
			return err
		}
	}
	return n.saveDroppedPages(ctx)
}

func ignoreChanges() (isChanged, isStale bool) { return false, false }

func (n *node) hasStoringOpen() bool {
	return slices.ContainsFunc(n.listOpens(), func(open *openFile) bool { return open.hasWrittenBack.Load() })
}
