package fusefs

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/cacheguard"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Some calls use the kernel's size or pages without a request. So after a fault, the mount corrects both without waiting for one.

// maxConcurrentRestoreCount bounds the children that lower the revoked sizes.
const maxConcurrentRestoreCount = 8

// restoreIdleFiles undoes each revocation once the mount has a lease.
func (fs *fileSystem) restoreIdleFiles(ctx context.Context) {
	for restoredCount := uint64(0); contexttime.Sleep(ctx, leaseCheckInterval); {
		count := fs.guard.CountRevocations()
		if count == restoredCount || !fs.guard.HasLease() {
			continue
		}
		var restores errgroup.Group
		restores.SetLimit(maxConcurrentRestoreCount)
		for _, value := range fs.openByID.Range {
			if open, isFile := value.(*openFile); isFile && open.node.pages.needsRestore() {
				restores.Go(func() error { return fs.restoreSize(ctx, open.node) })
			}
		}
		if restores.Wait() == nil {
			restoredCount = count
		}
	}
}

func (p *pageContents) needsRestore() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.mayHaveMissedPush || p.isRevoked() || p.sizes.max >= cacheguard.RevokedSize
}

func (p *pageContents) setMissedPush(mayHaveMissedPush bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mayHaveMissedPush = mayHaveMissedPush
}

// restoreSize returns an error only after a timeout, which keeps a file with a silent writer from blocking the others.
// The next call on the file gets any other error itself.
func (fs *fileSystem) restoreSize(ctx context.Context, n *node) error {
	ctx, cancel := context.WithTimeout(withCallerKind(ctx, lacksInodeLock), renewalAge)
	defer cancel()
	if _, err := fs.restoreFile(ctx, n); err == nil {
		n.pages.setMissedPush(false)
		// The revocation can have kept the pages and the size, and the lowering reply omits the bytes that were appended meanwhile.
		if _, err := fs.client.GetAttributes(ctx, n.handle); err == nil && fs.undoRevokedSize(ctx, n) == nil {
			_ = errors.Join(fs.revalidate(ctx, n), fs.publishTruncate(ctx, n))
		}
	}
	if ctx.Err() != nil {
		n.pages.setMissedPush(true)
	}
	return ctx.Err()
}

func (f *openFile) hasKeptLocks() bool { return !f.file.HasLostLock() }

// HandleLostState implements fsclient.KernelCache.
func (fs *fileSystem) HandleLostState(file object.FileID) {
	if n := fs.nodes.get(uint64(file)); n != nil && n.readerCount.Load() > 0 {
		go fs.replaceMissedPushes(n)
	}
}

// replaceMissedPushes drops the pages if the file has changed. After a lost lock it always does, so that the fills report that loss.
func (fs *fileSystem) replaceMissedPushes(n *node) {
	ctx, opens := withCallerKind(context.Background(), lacksInodeLock), n.listOpens()
	if len(opens) == 0 {
		return
	}
	var err error
	if slices.ContainsFunc(opens, func(open *openFile) bool { return open.file.HasLostLock() }) {
		// This drop comes first, because the GETATTR can wait for the lock's new holder.
		n.isStale.Store(true)
		err = fs.revalidate(ctx, n)
	}
	err = errors.Join(err, opens[0].file.ApplyPush(ctx, coherence.FileVersion{}), fs.revalidate(ctx, n), fs.publishTruncate(ctx, n))
	if err != nil && n.isOpen() {
		fs.logger.Warn("updating a file after the loss of its open or lock failed", "file", n.id, "error", err)
	}
}
