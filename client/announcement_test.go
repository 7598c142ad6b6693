package client_test

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// announcedKernel is an fsclient.KernelCache that records the announcements, and keeps them pending while isBusy is set.
type announcedKernel struct {
	pushHandler
	isBusy, hasAnnouncement atomic.Bool
}

func (k *announcedKernel) HandlePush(_ context.Context, version coherence.FileVersion) bool {
	if version.Kind != coherence.PushAnnouncement {
		return false
	}
	k.hasAnnouncement.Store(true)
	return k.isBusy.Load()
}

func TestTruncateIsAnnouncedToMountThatOpensDuringIt(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	truncater := cluster.NewClient(client.Options{})
	writer := createFile(t, truncater, "file")
	writeAt(t, writer, []byte("truncated data"), 0)
	require.NoError(t, writer.Close())
	newMount := func(kernel *announcedKernel) *client.Client {
		files := cluster.NewClient(client.Options{CachesDirectories: true})
		(*fsclient.Client)(files).SetKernelCache(kernel)
		return files
	}
	var earlyKernel, lateKernel announcedKernel
	earlyKernel.isBusy.Store(true)
	openFile(t, newMount(&earlyKernel), "file", os.O_RDONLY)
	lateMount := newMount(&lateKernel)

	var truncate errgroup.Group
	truncate.Go(func() error { return truncater.Truncate(t.Context(), "file", 0) })
	require.Eventually(t, earlyKernel.hasAnnouncement.Load, waitTimeout, pollInterval)
	// An open that does not wait returns before this.
	defer time.AfterFunc(coherence.PushTimeout/2, func() { earlyKernel.isBusy.Store(false) }).Stop()
	sizeAtOpen := (*fsclient.File)(openFile(t, lateMount, "file", os.O_RDONLY)).AttributesAtOpen().Size
	earlyKernel.isBusy.Store(false)
	require.NoError(t, truncate.Wait())
	require.True(t, sizeAtOpen == 0 || lateKernel.hasAnnouncement.Load(), "the mount has opened %d bytes, which were truncated without an announcement", sizeAtOpen)
}
