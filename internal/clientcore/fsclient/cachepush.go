package fsclient

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// KernelCache is another cache of the client's open files, which its users read without a call of the client.
type KernelCache interface {
	// HandlePush updates it after another client's change, and passes the version to File.ApplyPush. That client waits
	// until it returns or ctx ends. coherence.PushKind defines isPending.
	HandlePush(ctx context.Context, version coherence.FileVersion) (isPending bool)
	// ExtendLease tells that the server has accepted a renewal that was sent leaseAge ago. It must not call the client.
	ExtendLease(leaseAge time.Duration)
	// HandleLostState tells that the server has refused the reclaim of an open or a lock, so pushes of file may be missing.
	// It must not block, and must not call the client.
	HandleLostState(file object.FileID)
}

type pushState struct {
	kernel        atomic.Pointer[KernelCache]
	recoveryCount atomic.Uint64
}

// SetKernelCache makes all later opens ask for pushes. It requires Options.CachesDirectories.
func (c *Client) SetKernelCache(kernel KernelCache) { c.pushes.kernel.Store(&kernel) }

// getKernelCache returns nil before SetKernelCache.
func (c *Client) getKernelCache() KernelCache {
	if kernel := c.pushes.kernel.Load(); kernel != nil {
		return *kernel
	}
	return nil
}

// reportLostState requires the mutex, so the kernel's cache finds the errors that its caller sets.
func (s *fileState) reportLostState() {
	if kernel := s.client.getKernelCache(); kernel != nil {
		kernel.HandleLostState(s.handle.getFileID())
	}
}

// RenewLease asks for a call of KernelCache.ExtendLease. The server refuses it without an error while it repeats a failed push.
func (c *Client) RenewLease(ctx context.Context) error {
	return translateError(c.cache.renewLease(ctx))
}

// ExtendPushLease makes other clients' changes wait for extension beyond coherence.PushLeaseDuration if this client falls silent.
func (c *Client) ExtendPushLease(ctx context.Context, extension time.Duration) error {
	return c.call(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&nfs4.ExtendPushLeaseArgs{Extension: extension}, nil)
	})
}

// CountRecoveries returns the number of lost sessions. The server repeats a push only within one session.
func (c *Client) CountRecoveries() uint64 { return c.pushes.recoveryCount.Load() }

// handlePushes answers CB_PUSH_VERSIONS.
func (c *Client) handlePushes(versions []coherence.FileVersion) coherence.PendingSet {
	ctx, cancel := context.WithTimeout(c.lifetime, coherence.PushTimeout)
	defer cancel()
	var pending atomic.Uint64
	kernel := c.getKernelCache()
	// The other kinds refer to the changes, and so must follow them.
	for _, isChange := range []bool{true, false} {
		var updates sync.WaitGroup
		for index, version := range versions {
			switch {
			case (version.Kind == coherence.PushChange) != isChange:
			case version.Kind == coherence.PushReminder:
				c.recordReminder(version)
			case kernel != nil:
				updates.Go(func() {
					if kernel.HandlePush(ctx, version) {
						pending.Or(1 << index)
					}
				})
			}
		}
		updates.Wait()
	}
	return coherence.PendingSet(pending.Load())
}

func (c *Client) recordReminder(version coherence.FileVersion) {
	for _, s := range c.files.list() {
		if s.handle.getFileID() == version.File && s.remindedChange.Swap(max(s.remindedChange.Load(), version.Change)) == 0 {
			s.pushRecoveryCount.Store(c.CountRecoveries())
		}
	}
}

// requireRepeatedPush makes the next awaitPushes push the file again, and wait for the versions up to change.
func (s *fileState) requireRepeatedPush(change uint64) {
	s.remindedChange.Store(max(s.remindedChange.Load(), change))
	s.pushRecoveryCount.Store(math.MaxUint64)
}

// repeatResizePush returns once the other hosts' kernels have this client's truncate. The mutex must not be held.
func (s *fileState) repeatResizePush(ctx context.Context) error {
	err := s.client.call(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&s.putFH, nil)
		compound.Add(&nfs4.AwaitPushesArgs{RepeatsPush: true, IsResize: true}, nil)
	})
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// awaitPushes returns once the other hosts' kernels have this client's saved changes. The mutex must not be held.
func (s *fileState) awaitPushes(ctx context.Context) error {
	change := s.remindedChange.Load()
	if change == 0 {
		return nil
	}
	var recoveryCount uint64
	args := &nfs4.AwaitPushesArgs{Change: change}
	err := s.client.call(ctx, func(compound *nfs4client.Compound) {
		recoveryCount = s.client.CountRecoveries()
		args.RepeatsPush = recoveryCount != s.pushRecoveryCount.Load()
		compound.Add(&s.putFH, nil)
		compound.Add(args, nil)
	})
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return err
	}
	if err == nil && args.RepeatsPush {
		// That push can be pending too.
		s.pushRecoveryCount.Store(recoveryCount)
		return s.awaitPushes(ctx)
	}
	s.remindedChange.CompareAndSwap(change, 0)
	return nil
}

// SaveWrites is SyncContext without its wait for pending pushes. It is for a caller for which another host's push can wait.
func (f *File) SaveWrites(ctx context.Context) error {
	f.state.releaseTail() // The rest of that append can be waiting for the caller too.
	return f.wrapError("sync", f.saveWrites(ctx))
}

// ApplyPush makes GetKnownSize and GetRemoteChange at least as new as pushed. Only an unknown version needs a request.
func (f *File) ApplyPush(ctx context.Context, pushed coherence.FileVersion) error {
	s := f.state
	if pushed.Change == 0 {
		_, err := s.client.fetchAttributes(ctx, s.handle)
		return err
	}
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if pushed.Change > s.version.change {
		// A push can be of any age, so it does not replace a revalidation.
		validatedAt := s.validatedAt
		s.applyVersion(fileVersion{pushed.Change, pushed.Size, time.Unix(0, pushed.ModifyTime), time.Unix(0, pushed.ChangeTime)})
		s.validatedAt = validatedAt
	}
	return nil
}

// AwaitValidSize returns once GetKnownSize counts no unsaved write that another client's change may have superseded.
func (f *File) AwaitValidSize(ctx context.Context) error {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.awaitValidLog(ctx)
}

// HasUnsavedWrites reports whether this client has writes to the file that need a grant or a commit. It sends no request.
func (f *File) HasUnsavedWrites() bool {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.writes.log.GetRecordCount() > 0 || f.state.layouts.getFetch(nfs4.IOModeReadWrite).isActive
}
