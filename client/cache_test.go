package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func createAt(t *testing.T, files *client.Client, parent client.Handle, name string) error {
	file, err := files.OpenAt(t.Context(), parent, name, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return file.Close()
}

func warmCache(t testing.TB, files *client.Client, name string) client.Attributes {
	t.Helper()
	attributes, err := files.Lookup(t.Context(), files.Root(), name)
	require.NoError(t, err)
	return attributes
}

// cachingHost is a client with a cache, beside a client without one.
type cachingHost struct {
	*client.Client
	t       *testing.T
	cluster *clustertest.Cluster
	network *faultyNetwork
	other   *client.Client
}

func startCachingHost(t *testing.T) *cachingHost {
	h := &cachingHost{t: t, cluster: clustertest.Start(t, clustertest.Options{}), network: newFaultyNetwork()}
	h.Client = h.cluster.NewClient(client.Options{CachesDirectories: true, DialContext: h.network.dial})
	h.other = h.cluster.NewClient(client.Options{})
	return h
}

func (h *cachingHost) setCutOff(isCutOff bool) {
	h.network.setBlocked(isCutOff, h.cluster.MDSAddresses()...)
}

// waitRecorder is a context that records whether a call has waited, as each request does.
type waitRecorder struct {
	context.Context
	hasWaited atomic.Bool
}

func (r *waitRecorder) Done() <-chan struct{} {
	r.hasWaited.Store(true)
	return r.Context.Done()
}

func (h *cachingHost) isAnsweredFromCache(call func(context.Context)) bool {
	recorder := &waitRecorder{Context: h.t.Context()}
	call(recorder)
	return !recorder.hasWaited.Load()
}

// repeatUntilCached repeats prepare and call, because a slow machine can let the lease expire between them.
func (h *cachingHost) repeatUntilCached(prepare func(), call func(context.Context)) {
	h.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for prepare(); !h.isAnsweredFromCache(call); prepare() {
		require.True(h.t, time.Now().Before(deadline), "every call has sent a request")
	}
}

func TestCachedLookupsEqualUncachedOnesAfterEachChange(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, plain := t.Context(), cluster.NewClient(client.Options{})
	writers := []*client.Client{cluster.NewClient(client.Options{CachesDirectories: true}), plain}
	cached, names := writers[0], []string{"a", "b", "c"}
	runSeed := func(seed uint64) error {
		random, top := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint(seed)
		directory, err := cached.MkdirAt(ctx, cached.Root(), top, 0o755)
		if err != nil {
			return err
		}
		parent := directory.Handle
		for step := range 16 {
			writer, name, otherName := writers[random.IntN(len(writers))], names[random.IntN(len(names))], names[random.IntN(len(names))]
			// A change may fail, as for a missing name.
			switch random.IntN(13) {
			case 0, 1:
				_ = createAt(t, writer, parent, name)
			case 2:
				_, _ = writer.MkdirAt(ctx, parent, name, 0o755)
			case 3:
				_ = writer.RemoveAt(ctx, parent, name)
			case 4:
				_ = writer.RenameAt(ctx, parent, name, parent, otherName)
			case 5:
				_ = writer.Chmod(ctx, top+"/"+name, fs.FileMode(0o700+step))
			case 6:
				_ = writer.Mkdir(ctx, top+"/"+name, 0o755)
			case 7:
				_ = writer.RmdirAt(ctx, parent, name)
			case 8:
				_ = writer.Symlink(ctx, "target", top+"/"+name+"/"+otherName)
			case 9:
				_ = writer.WriteFile(ctx, top+"/"+name, make([]byte, step), 0o644)
			case 10:
				_ = writer.Link(ctx, top+"/"+name, top+"/"+otherName)
			case 11:
				_ = writer.Truncate(ctx, top+"/"+name, int64(step))
			case 12:
				_ = writer.Rename(ctx, top+"/"+name, top+"/"+otherName+"/"+name)
			}
			if random.IntN(2) == 0 {
				actual, _, actualErr := cached.ReadDirPage(ctx, parent, 0)
				expected, _, expectedErr := plain.ReadDirPage(ctx, parent, 0)
				if err := errors.Join(actualErr, expectedErr); err != nil || !slices.Equal(actual, expected) {
					return fmt.Errorf("cached lookup differs for seed %d, step %d: listing %+v, expected %+v: %w", seed, step, actual, expected, err)
				}
			}
			for index := range 3 * (len(names) + 1) {
				lookupParent, lookupName := cached.Root(), top
				if index/3 < len(names) {
					lookupParent, lookupName = parent, names[index/3]
				}
				actual, actualErr := cached.Lookup(ctx, lookupParent, lookupName)
				expected, expectedErr := plain.Lookup(ctx, lookupParent, lookupName)
				if !errors.Is(actualErr, expectedErr) || actual != expected {
					return fmt.Errorf("cached lookup differs for seed %d, step %d, name %s: %+v, %w; expected %+v, %w",
						seed, step, lookupName, actual, actualErr, expected, expectedErr)
				}
			}
		}
		return nil
	}
	var seeds errgroup.Group
	seeds.SetLimit(2)
	for seed := range uint64(48) {
		seeds.Go(func() error { return runSeed(seed) })
	}
	require.NoError(t, seeds.Wait())
}

func TestOwnChangesLeaveTheirDirectoryCached(t *testing.T) {
	h := startCachingHost(t)
	var directory client.Attributes
	var name string
	h.repeatUntilCached(func() {
		var err error
		name = fmt.Sprint(directory.FileID)
		directory, err = h.MkdirAt(t.Context(), h.Root(), name, 0o755)
		require.NoError(t, err)
		_, err = h.SymlinkAt(t.Context(), directory.Handle, "link", "target")
		require.NoError(t, err)
		require.NoError(t, h.RenameAt(t.Context(), directory.Handle, "link", directory.Handle, "renamed"))
	}, func(ctx context.Context) {
		_, err := h.Lookup(ctx, h.Root(), name)
		require.NoError(t, err)
		_, err = h.Lookup(ctx, directory.Handle, "renamed")
		require.NoError(t, err)
		_, err = h.Lookup(ctx, directory.Handle, "missing")
		require.ErrorIs(t, err, syscall.ENOENT)
	})
}

func TestOneRenewalRestoresListingAndItsEntries(t *testing.T) {
	h := startCachingHost(t)
	require.NoError(t, h.other.WriteFile(t.Context(), "file", []byte("data"), 0o644))
	_, _, err := h.ReadDirPage(t.Context(), h.Root(), 0)
	require.NoError(t, err)
	h.repeatUntilCached(func() {
		time.Sleep(coherence.LeaseDuration)
		_, err := h.StatFS(t.Context())
		require.NoError(t, err)
	}, func(ctx context.Context) {
		attributes, err := h.Lookup(ctx, h.Root(), "file")
		require.NoError(t, err)
		entries, _, err := h.ReadDirPage(ctx, h.Root(), 0)
		require.NoError(t, err)
		require.Equal(t, attributes, entries[0].Attributes)
	})
}

// A Linux host can change such a file without a request to the metadata server.
func TestAttributesOfFileWithWriterAreNotCached(t *testing.T) {
	h := startCachingHost(t)
	require.NoError(t, h.other.WriteFile(t.Context(), "file", nil, 0o644))
	handle := warmCache(t, h.Client, "file").Handle
	openFile(t, h.other, "file", os.O_RDWR)
	for range 10 {
		require.False(t, h.isAnsweredFromCache(func(ctx context.Context) {
			_, err := h.GetAttributes(ctx, handle)
			require.NoError(t, err)
		}), "answered from the cache")
	}
}

func TestCutOffClientStopsUsingCacheBeforeChangeIsRevealed(t *testing.T) {
	h := startCachingHost(t)
	ctx, observer := t.Context(), h.cluster.NewClient(client.Options{})
	var removals errgroup.Group
	remove := func() error { return h.other.Remove(ctx, "directory") }
	for description, revealRemoval := range map[string]func(){
		"reply": func() { require.NoError(t, remove()) },
		"reply after a restart": func() {
			h.cluster.RestartNode("mds0")
			require.NoError(t, remove())
		},
		"lookup of a third client": func() {
			removals.Go(remove)
			var err error
			for err == nil {
				_, err = observer.Stat(ctx, "directory")
			}
			require.ErrorIs(t, err, syscall.ENOENT)
		},
	} {
		require.NoError(t, h.other.Mkdir(ctx, "directory", 0o755))
		warmCache(t, h.Client, "directory")
		h.setCutOff(true)
		revealRemoval()
		lookupCtx, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
		_, err := h.Lookup(lookupCtx, h.Root(), "directory")
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded, "stale lookup after the %s", description)
		h.setCutOff(false)
		_, err = h.Lookup(ctx, h.Root(), "directory")
		require.ErrorIs(t, err, syscall.ENOENT)
		require.NoError(t, removals.Wait())
	}
}

func TestCachedEntryIsNotServedToAnotherUser(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, files := t.Context(), cluster.NewClient(client.Options{CachesDirectories: true})
	require.NoError(t, files.MkdirAll(ctx, "private/nested", 0o700))
	private := warmCache(t, files, "private").Handle
	require.NoError(t, createAt(t, files, private, "file"))
	otherUser := client.WithCredentials(ctx, client.Credentials{UID: 54321, GID: 54321})
	for _, name := range []string{"nested", "nested", "nested", "missing"} {
		_, _ = files.Lookup(ctx, private, name)
		_, err := files.Lookup(otherUser, private, name)
		require.ErrorIs(t, err, syscall.EACCES, name)
	}
}

func TestChangeOfPermissionsEndsCachedLookups(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, cached := t.Context(), cluster.NewClient(client.Options{CachesDirectories: true})
	user := client.WithCredentials(ctx, client.Credentials{UID: 54321, GID: 54321})
	for name, writer := range map[string]*client.Client{"own": cached, "other": cluster.NewClient(client.Options{})} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, writer.MkdirAll(ctx, name+"/nested", 0o755))
			parent := warmCache(t, cached, name).Handle
			for range 2 {
				_, err := cached.Lookup(user, parent, "nested")
				require.NoError(t, err)
			}
			require.NoError(t, writer.Chmod(ctx, name, 0o700))
			_, err := cached.Lookup(user, parent, "nested")
			require.ErrorIs(t, err, syscall.EACCES)
		})
	}
}

// The reply to a change carries its invalidations, but another client must not rely on that reply.
func TestOwnChangeWithLostReplyIsInvalidatedBeforeOthersSeeIt(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	network := newFaultyNetwork()
	ctx, files := t.Context(), cluster.NewClient(client.Options{CachesDirectories: true, DialContext: network.dial})
	observer := cluster.NewClient(client.Options{})
	require.NoError(t, files.Mkdir(ctx, "marker", 0o755))
	warmCache(t, files, "marker")
	removeCtx, abandonRemove := context.WithCancel(ctx)
	replyCtx, releaseReply := context.WithCancel(ctx)
	defer releaseReply()
	network.getConnection(cluster.MDSAddresses()[0]).loseReplyTo("marker", sync.OnceFunc(func() {
		abandonRemove()
		<-replyCtx.Done()
	}))
	require.ErrorIs(t, files.RmdirAt(removeCtx, files.Root(), "marker"), context.Canceled)
	_, err := observer.Stat(ctx, "marker")
	require.ErrorIs(t, err, syscall.ENOENT)

	lookupCtx, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	_, err = files.Lookup(lookupCtx, files.Root(), "marker")
	require.Error(t, err, "the server has removed the directory")
	releaseReply()
	_, err = files.Lookup(ctx, files.Root(), "marker")
	require.ErrorIs(t, err, syscall.ENOENT)
}
