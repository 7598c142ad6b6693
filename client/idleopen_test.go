package client_test

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

const reusedContent = "content"

// startWithIdleOpen returns the handle of "file".
func startWithIdleOpen(t *testing.T) (*cachingHost, client.Handle) {
	h := startCachingHost(t)
	require.NoError(t, h.other.WriteFile(t.Context(), "file", []byte(reusedContent), 0o600))
	handle := warmCache(t, h.Client, "file").Handle
	require.NoError(t, h.openFromCache(handle).Close())
	return h, handle
}

func (h *cachingHost) openForReading(ctx context.Context, handle client.Handle) *client.File {
	_, err := h.GetAttributes(ctx, handle)
	require.NoError(h.t, err)
	file, err := h.OpenHandle(ctx, handle, os.O_RDONLY)
	require.NoError(h.t, err)
	return file
}

func (h *cachingHost) openFromCache(handle client.Handle) (file *client.File) {
	h.repeatUntilCached(func() {
		if file != nil {
			require.NoError(h.t, file.Close())
		}
	}, func(ctx context.Context) { file = h.openForReading(ctx, handle) })
	return file
}

func requireRemainingContent(t *testing.T, file *client.File, expected string) {
	t.Helper()
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestReusedOpenSurvivesRemovalAndRestart(t *testing.T) {
	h, handle := startWithIdleOpen(t)
	file := h.openFromCache(handle)
	h.setCutOff(true)
	require.NoError(t, h.other.Remove(t.Context(), "file"))
	h.cluster.RestartNode("mds0")
	h.setCutOff(false)
	requireRemainingContent(t, file, reusedContent)
}

func TestIdleOpenIsNotReusedAfterRestart(t *testing.T) {
	h, handle := startWithIdleOpen(t)
	h.cluster.RestartNode("mds0")
	_, err := h.StatFS(t.Context())
	require.NoError(t, err)
	requireRemainingContent(t, h.openForReading(t.Context(), handle), reusedContent)
}

func TestIdleClientReleasesRemovedFile(t *testing.T) {
	h, handle := startWithIdleOpen(t)
	// Without a lease the client gets no callback.
	time.Sleep(300 * time.Millisecond)
	require.NoError(t, h.other.Remove(t.Context(), "file"))
	require.Eventually(t, func() bool {
		_, err := h.other.GetAttributes(t.Context(), handle)
		return errors.Is(err, syscall.ESTALE)
	}, waitTimeout, pollInterval)
}

func TestIdleOpenIsReusedOnlyIfOpenWouldHaveSameResult(t *testing.T) {
	h, handle := startWithIdleOpen(t)
	ctx := t.Context()
	_, err := h.OpenHandle(client.WithCredentials(ctx, client.Credentials{UID: 54321, GID: 54321}), handle, os.O_RDONLY)
	require.ErrorIs(t, err, syscall.EACCES)

	oldTime := time.Now().Add(-48 * time.Hour)
	require.NoError(t, h.other.Chtimes(ctx, "file", oldTime, time.Time{}))
	reader := h.openForReading(ctx, handle)
	require.True(t, reader.AttributesAtOpen().AccessTime.After(oldTime))
	require.NoError(t, h.openFromCache(handle).Close())

	writer := openFile(t, h.other, "file", os.O_RDWR)
	require.True(t, toCoreFile(h.openForReading(ctx, handle)).IsUpdatedRemotely())
	writeAt(t, writer, []byte("new "+reusedContent), 0)
	require.NoError(t, writer.Close())
	requireRemainingContent(t, h.openFromCache(handle), "new "+reusedContent)
}

func TestCloseOfReusedOpenReleasesItsLocks(t *testing.T) {
	h, handle := startWithIdleOpen(t)
	file := h.openFromCache(handle)
	require.NoError(t, file.TryLock(t.Context(), client.Lock{Type: client.ReadLock}))
	require.NoError(t, file.Close())
	// A test needs no open for writing, which would close an idle open.
	_, hasConflict, err := openFile(t, h.other, "file", os.O_RDONLY).TestLock(t.Context(), client.Lock{Type: client.WriteLock})
	require.NoError(t, err)
	require.False(t, hasConflict)
}

func TestRemovalOfClosedFileFreesItsQuotaAtOnce(t *testing.T) {
	h := startCachingHost(t)
	ctx := t.Context()
	require.NoError(t, h.other.Mkdir(ctx, "limited", 0o755))
	require.NoError(t, h.cluster.Admin().SetQuota(ctx, "/limited", &admin.QuotaUpdate{FileCount: new(uint64(2))}))
	require.NoError(t, h.other.WriteFile(ctx, "limited/old", nil, 0o644))
	old, err := h.Lookup(ctx, warmCache(t, h.Client, "limited").Handle, "old")
	require.NoError(t, err)
	require.NoError(t, h.openForReading(ctx, old.Handle).Close())

	h.setCutOff(true)
	require.NoError(t, h.other.Remove(ctx, "limited/old"))
	require.NoError(t, h.other.WriteFile(ctx, "limited/new", nil, 0o644))
}
