package fuse_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// No open keeps these files alive between the LOOKUP and the GETATTR of a repeated walk.
func TestStatSucceedsWhileALinkOrFIFOIsReplaced(t *testing.T) {
	const replacementCount, readerCount = 150, 4
	cluster := startCluster(t, clustertest.Options{})
	for name, createFile := range map[string]func(path string) error{
		"link": func(path string) error { return os.Symlink("target", path) },
		"fifo": func(path string) error { return unix.Mkfifo(path, 0o644) },
	} {
		require.NoError(t, createFile(cluster.getPath(0, name)))
		var isStopped atomic.Bool
		var readers errgroup.Group
		for range readerCount {
			readers.Go(func() (err error) {
				for err == nil && !isStopped.Load() {
					_, err = os.Lstat(cluster.getPath(1, name))
				}
				return err
			})
		}
		var err error
		for index := 0; index < replacementCount && err == nil; index++ {
			err = errors.Join(createFile(cluster.getPath(0, "next")), os.Rename(cluster.getPath(0, "next"), cluster.getPath(0, name)))
		}
		isStopped.Store(true)
		require.NoError(t, errors.Join(err, readers.Wait()))
	}
}
