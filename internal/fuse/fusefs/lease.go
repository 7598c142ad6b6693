package fusefs

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/cacheguard"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// The server stops waiting for a push when the mount's lease has ended. By then package cacheguard has revoked the open
// files: it has dropped their pages and raised their sizes, so that each transfer and page fault sends a READ. That waits for restoreFile.

const (
	renewalAge         = coherence.PushLeaseDuration / 5
	leaseCheckInterval = renewalAge / 4
	// outageAge is the age of the lease from which the server counts as unreachable.
	outageAge = 2 * renewalAge
)

// leaseGuard is a cacheguard.Guard, except in tests.
type leaseGuard interface {
	ExtendLease(leaseAge time.Duration)
	GetLeaseAge() time.Duration
	HasLease() bool
	CountRevocations() uint64
	AddFile(nodeID, validSize uint64, scope cacheguard.Scope) (*cacheguard.File, error)
	Close()
	IsClosed() bool
}

// ExtendLease implements fsclient.KernelCache.
func (fs *fileSystem) ExtendLease(leaseAge time.Duration) { fs.guard.ExtendLease(leaseAge) }

// keepLease renews the lease while a file is open.
func (fs *fileSystem) keepLease(ctx context.Context) {
	for contexttime.Sleep(ctx, leaseCheckInterval) {
		if fs.readableCount.Load() > 0 && fs.guard.GetLeaseAge() > renewalAge {
			_ = fs.client.RenewLease(ctx) // Without a renewal, the guard revokes the files.
		}
	}
}

// watchOutages returns a function that reports whether the server is unreachable, or has lost the session since its previous call.
func (fs *fileSystem) watchOutages() (checkOutage func() bool) {
	recoveryCount := fs.client.CountRecoveries()
	return func() bool {
		previousCount := recoveryCount
		recoveryCount = fs.client.CountRecoveries()
		return recoveryCount != previousCount || fs.readableCount.Load() > 0 && fs.guard.GetLeaseAge() > outageAge
	}
}

// startStallTimer calls handleStall after coherence.PushLeaseDuration without an outage. An outage delays a push
// that reads its file, and its writer must go on waiting afterwards. stop has the result of time.Timer.Stop.
func startStallTimer(checkOutage func() bool, handleStall func()) (stop func() bool) {
	var hasEnded atomic.Bool
	startTime := time.Now()
	timer := time.AfterFunc(leaseCheckInterval, func() {
		for ; !hasEnded.Load(); time.Sleep(leaseCheckInterval) {
			if checkOutage() {
				startTime = time.Now()
			}
			if time.Since(startTime) >= coherence.PushLeaseDuration && !hasEnded.Swap(true) {
				handleStall()
			}
		}
	})
	return func() bool {
		timer.Stop()
		return !hasEnded.Swap(true)
	}
}

// chooseGuardScope requires opensMutex. The size of a file with a writer is not raised, because it is the offset of an append.
// A drop loses the data of a direct read into a mapping.
func (n *node) chooseGuardScope() cacheguard.Scope {
	switch {
	case slices.ContainsFunc(n.opens, func(open *openFile) bool { return open.mayHaveHiddenMapping }):
		return cacheguard.ScopeFence
	case slices.ContainsFunc(n.opens, (*openFile).canDirtyPages):
		return cacheguard.ScopeCleanPages
	case slices.ContainsFunc(n.opens, func(open *openFile) bool { return open.isWritable }):
		return cacheguard.ScopePages
	}
	return cacheguard.ScopePagesAndSize
}

// updateGuard follows each change of n.opens. A running program needs no guard, because it excludes the writers.
func (fs *fileSystem) updateGuard(n *node) (err error) {
	n.opensMutex.Lock()
	defer n.opensMutex.Unlock()
	needsGuard, scope := slices.ContainsFunc(n.opens, func(open *openFile) bool { return open.isReadable && !open.isExecution }), n.chooseGuardScope()
	p := &n.pages
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.guarded != nil {
		p.guarded.SetScope(scope)
	}
	if p.guarded != nil && (!needsGuard || scope != p.guardScope && p.isRevoked()) {
		// Without a lease, the new scope gets a revocation of its own.
		p.mayHaveMissedPush = p.mayHaveMissedPush || p.isRevoked()
		p.recordRevocation(p.guarded.Release())
		p.guarded = nil
	}
	if p.guarded == nil && needsGuard {
		p.guarded, err = fs.guard.AddFile(n.id, p.sizes.valid, scope)
	}
	p.guardScope = scope
	return err
}

// recordRevocation requires the mutex. The child that lowers the size again must not give the kernel the old one.
func (p *pageContents) recordRevocation(wasRaised bool) {
	if wasRaised {
		p.raiseMaxSize(cacheguard.RevokedSize)
		p.sizes.announced = max(p.sizes.announced, p.sizes.observed)
	}
}

// setValidSize requires the mutex.
func (p *pageContents) setValidSize(size uint64) {
	if p.sizes.valid = size; p.guarded != nil {
		p.guarded.SetValidSize(size)
	}
}

// isRevoked requires the mutex.
func (p *pageContents) isRevoked() bool { return p.guarded != nil && p.guarded.GetFence() == nil }

// getFence returns nil unless the file is guarded and not revoked.
func (p *pageContents) getFence() (fence *atomic.Uint32, revocationCount uint64, isRevoked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.guarded != nil {
		fence = p.guarded.GetFence()
	}
	return fence, p.revocationCount, p.guarded != nil && fence == nil
}

// rearmGuard does nothing if revokeFile is running, or has run since getFence returned revocationCount.
func (p *pageContents) rearmGuard(revocationCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRevoked() && p.revocationCount == revocationCount && p.activeRevocationCount == 0 {
		p.mayHaveMissedPush = true
		p.recordRevocation(p.guarded.Rearm())
	}
}

// revokeFile replaces a push that takes too long. It reports whether the guard has dropped the pages.
func (p *pageContents) revokeFile(ctx context.Context) bool {
	p.mutex.Lock()
	if p.guarded == nil {
		p.mutex.Unlock()
		return false
	}
	p.revocationCount++
	p.activeRevocationCount++
	awaitEnd := p.guarded.StartRevocation()
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.activeRevocationCount--
	}()
	return awaitEnd(ctx)
}

// restoreFile returns once the file is not revoked. The kernel's size can then be too large, as after a truncate.
func (fs *fileSystem) restoreFile(ctx context.Context, n *node) (*atomic.Uint32, error) {
	for delay := time.Duration(0); ; delay = min(2*delay+time.Millisecond, leaseCheckInterval) {
		fence, revocationCount, isRevoked := n.pages.getFence()
		if !isRevoked {
			return fence, nil
		}
		if fs.guard.IsClosed() {
			return nil, syscall.ENOTCONN
		}
		if !contexttime.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
		if err := fs.client.RenewLease(ctx); err != nil {
			return nil, err
		}
		if _, err := fs.client.GetAttributes(ctx, n.handle); err != nil {
			return nil, err
		}
		if n.observeSize(); fs.guard.HasLease() {
			n.pages.rearmGuard(revocationCount)
		}
	}
}

// restoreBeforeReply precedes a reply with attributes, whose size would undo a revocation while the server waits for no push of this mount.
func (fs *fileSystem) restoreBeforeReply(ctx context.Context, n *node) {
	_, _ = fs.restoreFile(ctx, n) // After an error, recordReply voids the reply if it can.
}

// fenceReply starts a request whose reply would be wrong after a revocation: a fill, or the GETATTR of a read or of SEEK_END.
func (fs *fileSystem) fenceReply(ctx context.Context, n *node, requestID uint64) error {
	fence, err := fs.restoreFile(ctx, n)
	if fence != nil {
		fs.connection.FenceReply(requestID, fence)
	}
	return err
}

// undoRevokedSize precedes the reply to a writable open, whose appends would start at that size.
func (fs *fileSystem) undoRevokedSize(ctx context.Context, n *node) error {
	if n.pages.getSizes().max < cacheguard.RevokedSize {
		return nil
	}
	return fs.lowerKernelSize(ctx, n)
}
