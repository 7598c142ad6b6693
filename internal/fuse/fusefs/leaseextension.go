package fusefs

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/cacheguard"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// keepLeaseExtension tells the server how much longer than usual the guard would need to revoke the open files.
func (fs *fileSystem) keepLeaseExtension(ctx context.Context) {
	var declared time.Duration
	var declaredRecoveryCount uint64
	var searchTimer cacheguard.SearchTimer
	for contexttime.Sleep(ctx, renewalAge) {
		cachedBytesByNode := make(map[uint64]uint64)
		var needsSearch bool
		for _, value := range fs.openByID.Range {
			if open, isFile := value.(*openFile); isFile && open.isReadable && !open.isExecution {
				cachedBytesByNode[open.node.id] = open.node.pages.getMaxCachedBytes()
				needsSearch = needsSearch || open.canDirtyPages() && !open.mayHaveHiddenMapping
			}
		}
		extension := cacheguard.EstimateLeaseExtension(fs.device, cachedBytesByNode, searchTimer.EstimateDuration(fs.device, needsSearch))
		recoveryCount := fs.client.CountRecoveries()
		// A client whose lease has expired has lost its extension too.
		if extension == declared && (extension == 0 || recoveryCount == declaredRecoveryCount) {
			continue
		}
		if err := fs.client.ExtendPushLease(ctx, extension); err == nil {
			declared, declaredRecoveryCount = extension, recoveryCount
			fs.logger.Info("the server has extended the push lease", "extension", extension)
		} else if ctx.Err() == nil {
			fs.logger.Debug("the server has not extended the push lease", "extension", extension, "error", err)
		}
	}
}

// getMaxCachedBytes counts a page again at each fill, because the kernel does not report its evictions.
func (p *pageContents) getMaxCachedBytes() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(p.filledBytes, p.sizes.observed)
}
