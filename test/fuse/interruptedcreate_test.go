package fuse_test

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusefs"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// createObserver reads the request log of a mount. It runs afterCreate once, before the reply to the first CREATE.
type createObserver struct {
	afterCreate                        func()
	isMounted, hasCreate, hasTriggered atomic.Bool
}

func (o *createObserver) Write(line []byte) (int, error) {
	switch {
	case bytes.Contains(line, []byte("msg=mounted")):
		o.isMounted.Store(true)
	case bytes.Contains(line, []byte(" CREATE ")):
		o.hasCreate.Store(true)
	case o.hasCreate.Load() && bytes.Contains(line, []byte(`msg="tx `)) && !o.hasTriggered.Swap(true):
		o.afterCreate()
	}
	return len(line), nil
}

// The test is serial because this process serves the mount, and a child would flush its open file.
func TestCreateIsNotRepeatedAfterLeaseLossAndDeletion(t *testing.T) {
	ctx := t.Context()
	cluster := startSerialCluster(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{Name: "creator", CachesDirectories: true})
	peer := cluster.NewClient(client.Options{})
	observer := &createObserver{afterCreate: func() {
		assert.NoError(t, cluster.Admin().EvictClient(ctx, "creator"))
		assert.NoError(t, peer.Remove(ctx, "marker"))
		// This request makes the client detect the eviction.
		_, err := files.Stat(ctx, "marker")
		assert.ErrorIs(t, err, unix.ENOENT)
	}}
	mountPoint := t.TempDir()
	var server errgroup.Group
	server.Go(func() error {
		root, err := fusefs.FindRoot(ctx, (*fsclient.Client)(files), "/")
		if err != nil {
			return err
		}
		return fusefs.Serve(ctx, root, mountPoint, fusefs.Options{LogRequests: true, Logger: slog.New(slog.NewTextHandler(observer, nil))})
	})
	t.Cleanup(func() { assert.NoError(t, server.Wait()) })
	waitUntil(t, "the file system is mounted", observer.isMounted.Load)

	descriptor, err := unix.Open(filepath.Join(mountPoint, "marker"), unix.O_CREAT|unix.O_EXCL|unix.O_RDWR|unix.O_CLOEXEC, 0o644)
	require.NoError(t, err)
	_, readErr := unix.Read(descriptor, make([]byte, 1))
	_ = unix.Close(descriptor) // It reports the deletion too.

	_, err = peer.Stat(ctx, "marker")
	require.ErrorIs(t, err, unix.ENOENT, "the open created a second file")
	require.ErrorIs(t, readErr, unix.ESTALE)
}
