package fuse_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// truncateBlocker is an fsclient.KernelCache that answers each announcement of a truncate as pending until isReleased is set.
type truncateBlocker struct{ isAnnounced, isReleased atomic.Bool }

func (b *truncateBlocker) HandlePush(_ context.Context, version coherence.FileVersion) (isPending bool) {
	if version.Kind != coherence.PushAnnouncement {
		return false
	}
	b.isAnnounced.Store(true)
	return !b.isReleased.Load()
}

func (*truncateBlocker) ExtendLease(time.Duration) {}

func (*truncateBlocker) HandleLostState(object.FileID) {}

// openWithPushes opens name on a new client, whose pushes go to kernel.
func (c *mountedCluster) openWithPushes(name string, kernel fsclient.KernelCache) {
	files := c.NewClient(client.Options{CachesDirectories: true})
	(*fsclient.Client)(files).SetKernelCache(kernel)
	_, err := files.Open(c.t.Context(), name)
	require.NoError(c.t, err)
}

// The kernel must not reset its size to 0 after an append that the mount has ordered after the truncate.
func TestAppendBehindTruncatingOpenKeepsTheKernelSize(t *testing.T) {
	const firstRecord, secondRecord = "first record,", "second"
	for name, prefix := range map[string][]string{"traced": nil, "untraced": {"unshare", "--pid", "--fork", "--kill-child"}} {
		t.Run(name, func(t *testing.T) {
			if prefix != nil && exec.Command(prefix[0], append(prefix[1:], "true")...).Run() != nil {
				t.Skip("a PID namespace needs root")
			}
			c := startCluster(t, clustertest.Options{})
			writeFile(t, c.getPath(1, "log"), "")
			path := startMount(t, c, prefix) + "/log"
			reader, writer := openFile(t, path, os.O_RDONLY), openFile(t, path, os.O_WRONLY)
			appendRecord := func(record string) error {
				_, err := unix.Pwritev2(int(writer.Fd()), [][]byte{[]byte(record)}, 0, unix.RWF_APPEND)
				return errors.Join(err, writer.Sync())
			}
			blocker := new(truncateBlocker)
			c.openWithPushes("log", blocker)
			defer blocker.isReleased.Store(true)

			var calls errgroup.Group
			calls.Go(func() error { return os.WriteFile(path, nil, 0o644) })
			waitUntil(t, "the truncate is announced", blocker.isAnnounced.Load)
			threadIDs := make(chan int)
			var hasAppended atomic.Bool
			calls.Go(func() error {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				defer hasAppended.Store(true)
				threadIDs <- unix.Gettid()
				return appendRecord(firstRecord)
			})
			callPath := fmt.Sprintf("/proc/self/task/%d/syscall", <-threadIDs)
			// The MDS stops waiting for the blocker if overload delays its answers.
			waitUntil(t, "the append is blocked or has returned", func() bool {
				return hasAppended.Load() || strings.HasPrefix(readFile(t, callPath), fmt.Sprint(unix.SYS_PWRITEV2, " "))
			})
			blocker.isReleased.Store(true)
			require.NoError(t, calls.Wait())

			transferred, err := transferFile(t, reader)
			require.NoError(t, errors.Join(err, appendRecord(secondRecord)))
			require.Equal(t, firstRecord+secondRecord, readFile(t, c.getPath(1, "log")))
			require.Equal(t, firstRecord, transferred)
		})
	}
}
