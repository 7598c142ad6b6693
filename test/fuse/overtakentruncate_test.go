package fuse_test

import (
	"bytes"
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// truncateReplyBlocker keeps the push of the first truncate pending until isReleased is set.
type truncateReplyBlocker struct {
	truncateBlocker
	truncateChange atomic.Uint64
}

func (b *truncateReplyBlocker) HandlePush(_ context.Context, version coherence.FileVersion) (isPending bool) {
	if version.Kind != coherence.PushResizeConfirmation {
		return version.Kind == coherence.PushChange && version.TruncateID != 0
	}
	// Unlike a PushChange, a confirmation always has its change attribute.
	b.truncateChange.CompareAndSwap(0, version.Change)
	return version.Change == b.truncateChange.Load() && !b.isReleased.Load()
}

// The push of the extension reaches the mount before the reply to its own truncate, so its size of the file never falls.
func TestTruncateThatAnExtensionOvertakesDiscardsItsPages(t *testing.T) {
	const originalSize, truncatedSize = 20000, 1000
	expected := append(bytes.Repeat([]byte("o"), truncatedSize), make([]byte, originalSize-truncatedSize)...)
	c := startCluster(t, clustertest.Options{})
	for name, hasDirtyPage := range map[string]bool{"clean": false, "dirty": true} {
		writeFile(t, c.getPath(1, name), strings.Repeat("o", originalSize))
		extended, err := c.NewClient(client.Options{}).OpenFile(t.Context(), name, os.O_WRONLY, 0)
		require.NoError(t, err)
		blocker := new(truncateReplyBlocker)
		c.openWithPushes(name, blocker)
		file := openFile(t, c.getPath(0, name), os.O_RDWR)
		transferAll := func() []byte {
			descriptor, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
			require.NoError(t, err)
			copied := os.NewFile(uintptr(descriptor), "copy")
			defer copied.Close()
			content := make([]byte, originalSize)
			count, _ := unix.Sendfile(descriptor, int(file.Fd()), new(int64), originalSize) // An error gives no content.
			count, _ = copied.ReadAt(content[:max(count, 0)], 0)
			return content[:count]
		}
		require.Len(t, transferAll(), originalSize)
		if hasDirtyPage {
			mapFile(t, file, originalSize, readWriteProtection)[originalSize-1] = 's'
		}

		var truncate errgroup.Group
		truncate.Go(func() error { return file.Truncate(truncatedSize) })
		waitUntil(t, "the truncate is pushed", func() bool { return blocker.truncateChange.Load() != 0 })
		err = extended.Allocate(t.Context(), 0, originalSize)
		blocker.isReleased.Store(true)
		require.NoError(t, truncate.Wait())
		require.NoError(t, err)

		var transferred []byte
		waitUntil(t, "the kernel has the size of the extension", func() bool {
			transferred = transferAll()
			return len(transferred) == originalSize
		})
		require.True(t, bytes.Equal(expected, transferred), "%s: sendfile gives truncated bytes", name)
		require.NoError(t, file.Sync())
		require.True(t, string(expected) == readFile(t, c.getPath(1, name)), "%s: the file has truncated bytes", name)
	}
}
