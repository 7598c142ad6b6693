package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func createInRoot(t *testing.T, files *client.Client, name string) *client.File {
	t.Helper()
	file, err := files.OpenAt(t.Context(), files.Root(), name, os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	return file
}

// callbackCounter is a connection that counts the invalidation callbacks that it receives.
type callbackCounter struct {
	net.Conn
	count *atomic.Int32
}

func (c callbackCounter) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	opcode := binary.BigEndian.AppendUint32(nil, uint32(nfs4.OpCallbackInvalidateCache))
	c.count.Add(int32(bytes.Count(buffer[:byteCount], opcode)))
	return byteCount, err
}

func TestOwnCommitsWaitForNoCallback(t *testing.T) {
	var callbackCount atomic.Int32
	cluster := clustertest.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{CachesDirectories: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		transport, err := new(net.Dialer).DialContext(ctx, network, address)
		return callbackCounter{transport, &callbackCount}, err
	}})
	for index := range 6 {
		file := createInRoot(t, files, fmt.Sprint(index))
		for offset := range index % 3 {
			writeAt(t, file, []byte("x"), offset)
			require.NoError(t, file.Sync())
		}
		writeAt(t, file, []byte("last"), 2)
		if index%2 == 0 {
			_, err := file.SetAttributes(t.Context(), client.AttributeUpdate{ModifyTime: new(time.Unix(1, 0))})
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	require.Zero(t, callbackCount.Load(), "callbacks for the client's own changes")

	other := cluster.NewClient(client.Options{})
	require.Eventually(t, func() bool {
		_, err := files.Lookup(t.Context(), files.Root(), "0")
		return err == nil && other.Chmod(t.Context(), "0", 0o600) == nil && callbackCount.Load() > 0
	}, waitTimeout, pollInterval, "callback for another client's change")
}

func TestNewFileIsCachedBeforeAndAfterItsCommit(t *testing.T) {
	h := startCachingHost(t)
	fileCount := 0
	for _, isSynced := range []bool{false, true} {
		h.repeatUntilCached(func() {
			fileCount++
			file := createInRoot(t, h.Client, fmt.Sprint(fileCount))
			writeAt(t, file, []byte("data"), 0)
			if isSynced {
				require.NoError(t, file.Sync())
			}
		}, func(ctx context.Context) {
			attributes, err := h.Lookup(ctx, h.Root(), fmt.Sprint(fileCount))
			require.NoError(t, err)
			require.EqualValues(t, 4, attributes.Size)
		})
	}
}

func TestCommitEndsCachedSizeOfCutOffClient(t *testing.T) {
	h := startCachingHost(t)
	file := createInRoot(t, h.cluster.NewClient(client.Options{CachesDirectories: true}), "file")
	h.repeatUntilCached(func() {}, func(ctx context.Context) {
		_, err := h.GetAttributes(ctx, file.Handle())
		require.NoError(t, err)
	})
	h.setCutOff(true)
	defer h.setCutOff(false)
	writeAt(t, file, []byte("data"), 0)
	require.NoError(t, file.Sync())
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := h.GetAttributes(ctx, file.Handle())
	require.ErrorIs(t, err, context.DeadlineExceeded, "stale size")
}

func TestCachedSizeCoversEveryReturnedWrite(t *testing.T) {
	h := startCachingHost(t)
	writer := h.cluster.NewClient(client.Options{CachesDirectories: true})
	file := createInRoot(t, writer, "file")
	// The writer's own host must see a write at once, and the other one after its commit.
	var writtenSize, savedSize atomic.Uint64
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	var readers errgroup.Group
	for reader, size := range map[*client.Client]*atomic.Uint64{writer: &writtenSize, h.Client: &savedSize} {
		readers.Go(func() error {
			for ; !isStopped.Load(); time.Sleep(10 * time.Microsecond) {
				minimumSize := size.Load()
				if attributes, err := reader.Lookup(t.Context(), reader.Root(), "file"); err != nil || attributes.Size < minimumSize {
					return fmt.Errorf("size %d, expected at least %d: %w", attributes.Size, minimumSize, err)
				}
			}
			return nil
		})
	}
	for offset := range 200 {
		writeAt(t, file, []byte("x"), offset)
		writtenSize.Add(1)
		if offset%4 == 0 {
			require.NoError(t, file.Close())
			savedSize.Add(1)
			file = createInRoot(t, writer, "file")
		} else {
			require.NoError(t, file.Sync())
			savedSize.Add(1)
		}
	}
	isStopped.Store(true)
	require.NoError(t, readers.Wait())
}
