package trash

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// ExpiredOpens keeps the removed files that a client with an expired lease may still have open.
type ExpiredOpens interface {
	HasKeptFiles() bool
	// ReleaseKeptFiles deletes them.
	ReleaseKeptFiles()
}

// mayFreeKeptFiles reports whether a writer that lacks space must wait for freeKeptFiles.
func (c *Collector) mayFreeKeptFiles() bool {
	return c.ExpiredOpens.HasKeptFiles() || c.isFreeingKeptFiles.Load()
}

// freeKeptFiles deletes the files of ExpiredOpens if space is short, and waits until the servers have reported that.
func (c *Collector) freeKeptFiles(ctx context.Context) {
	if isRequested := c.needsKeptFiles.Swap(false); !c.ExpiredOpens.HasKeptFiles() || !isRequested && len(c.findDeficits(ctx, nil)) == 0 {
		return
	}
	c.isFreeingKeptFiles.Store(true)
	defer c.isFreeingKeptFiles.Store(false)
	c.ExpiredOpens.ReleaseKeptFiles()
	contexttime.Sleep(ctx, reportDelay)
}
