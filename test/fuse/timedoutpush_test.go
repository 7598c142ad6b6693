package fuse_test

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// allocationBlocker keeps the push of an allocation pending until isReleased is set.
type allocationBlocker struct {
	truncateBlocker
	isBlocking atomic.Bool
}

func (b *allocationBlocker) HandlePush(_ context.Context, version coherence.FileVersion) (isPending bool) {
	if version.Kind != coherence.PushResizeConfirmation {
		return version.Kind == coherence.PushChange
	}
	b.isBlocking.Store(true)
	return !b.isReleased.Load()
}

// The push needs the inode's lock, which the fallocate holds while it waits for a third host.
func TestSaveWaitsForPushThatHasTimedOut(t *testing.T) {
	const original, appended = "original,", "appended"
	c := startCluster(t, clustertest.Options{})
	writeFile(t, c.getPath(1, "file"), original)
	file, appender := openFile(t, c.getPath(0, "file"), os.O_RDWR), openFile(t, c.getPath(1, "file"), os.O_WRONLY|os.O_APPEND)
	blocker := new(allocationBlocker)
	c.openWithPushes("file", blocker)
	defer blocker.isReleased.Store(true)
	transferContent := func() string {
		content, _ := transferFile(t, file) // An error gives no content.
		return content
	}
	require.Equal(t, original, transferContent())

	var allocation errgroup.Group
	var hasAllocated atomic.Bool
	allocation.Go(func() error {
		defer hasAllocated.Store(true)
		return unix.Fallocate(int(file.Fd()), 0, 0, 1)
	})
	waitUntil(t, "the allocation waits for its push", func() bool { return blocker.isBlocking.Load() || hasAllocated.Load() })
	// Only a save that returns too early is followed by a transfer before the release.
	defer time.AfterFunc(coherence.PushLeaseDuration+2*time.Second, func() { blocker.isReleased.Store(true) }).Stop()
	_, err := appender.WriteString(appended)
	require.NoError(t, errors.Join(err, appender.Sync()))
	transferred := transferContent()
	blocker.isReleased.Store(true)
	require.NoError(t, allocation.Wait())
	require.Equal(t, original+appended, transferred)
}
