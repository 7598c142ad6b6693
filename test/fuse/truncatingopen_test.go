package fuse_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// Each open waits for the other host's inode lock, whose holder is a write that waits for the open on its own host.
func TestTruncatingOpensBesideWritesOnTwoHostsReturn(t *testing.T) {
	const hostCount, openCountPerHost = 2, 15
	c := startCluster(t, clustertest.Options{})
	writeFile(t, c.getPath(0, "log"), "")
	var calls errgroup.Group
	var openCount atomic.Int32
	for mountIndex := range hostCount {
		path := c.getPath(mountIndex, "log")
		appender := openFile(t, path, os.O_RDWR|os.O_APPEND)
		calls.Go(func() (err error) {
			for err == nil && openCount.Load() < hostCount*openCountPerHost {
				_, err = appender.WriteString("line\n")
			}
			return err
		})
		calls.Go(func() (err error) {
			for range openCountPerHost {
				err = errors.Join(err, os.WriteFile(path, nil, 0o644))
				openCount.Add(1)
			}
			return err
		})
	}
	for index := range int32(hostCount * openCountPerHost) {
		waitUntil(t, "the next open returns", func() bool { return openCount.Load() > index })
	}
	require.NoError(t, calls.Wait())
}
