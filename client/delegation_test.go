package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func createAt(t *testing.T, files *client.Client, parent client.Handle, name string) error {
	file, err := files.OpenAt(t.Context(), parent, name, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return file.Close()
}

// warmCache looks a subdirectory up until the client has asked for its delegations.
func warmCache(t *testing.T, files *client.Client, name string) (attributes client.Attributes) {
	t.Helper()
	for range 2 {
		var err error
		attributes, err = files.Lookup(t.Context(), files.Root(), name)
		require.NoError(t, err)
	}
	return attributes
}

func TestCachedLookupsEqualUncachedOnesAfterEachChange(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, plain := t.Context(), cluster.NewClient(client.Options{})
	writers := []*client.Client{cluster.NewClient(client.Options{CachesDirectories: true}), plain}
	cached, names := writers[0], []string{"a", "b", "c"}
	// Each seed has new directories, because the server grants nothing for a while after a recall.
	runSeed := func(seed uint64) error {
		random, top := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint(seed)
		directory, err := cached.MkdirAt(ctx, cached.Root(), top, 0o755)
		if err != nil {
			return err
		}
		parent := directory.Handle
		for step := range 16 {
			writer, name, otherName := writers[random.IntN(5)/4], names[random.IntN(len(names))], names[random.IntN(len(names))]
			// A change may fail, as for a missing name.
			switch random.IntN(9) {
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
			}
			for index := range 3 * (len(names) + 1) {
				lookupParent, lookupName := cached.Root(), top
				if index/3 < len(names) {
					lookupParent, lookupName = parent, names[index/3]
				}
				actual, actualErr := cached.Lookup(ctx, lookupParent, lookupName)
				expected, expectedErr := plain.Lookup(ctx, lookupParent, lookupName)
				if !errors.Is(actualErr, expectedErr) || actual.Handle != expected.Handle || (actual.IsDir() && actual != expected) {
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

func TestDelegationsSaveLookups(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	network := newFaultyNetwork()
	ctx, files := t.Context(), cluster.NewClient(client.Options{CachesDirectories: true, DialContext: network.dial})
	require.NoError(t, files.Mkdir(ctx, "directory", 0o755))
	// A slow machine lets a delegation expire before its use, so one round suffices.
	round := 0
	require.Eventually(t, func() bool {
		round++
		directory := warmCache(t, files, "directory")
		require.NoError(t, createAt(t, files, directory.Handle, fmt.Sprint(round)))
		requestCount := network.countRequests(cluster.MDSAddresses()...)
		warmCache(t, files, "directory")
		_, err := files.Lookup(ctx, directory.Handle, "missing")
		require.ErrorIs(t, err, syscall.ENOENT)
		return network.countRequests(cluster.MDSAddresses()...) == requestCount
	}, waitTimeout, pollInterval)
}

func TestCutOffClientStopsUsingDelegationBeforeChange(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	network := newFaultyNetwork()
	ctx, writer := t.Context(), cluster.NewClient(client.Options{})
	cached := cluster.NewClient(client.Options{CachesDirectories: true, DialContext: network.dial})
	require.NoError(t, writer.Mkdir(ctx, "directory", 0o755))
	warmCache(t, cached, "directory")
	network.setBlocked(true, cluster.MDSAddresses()...)
	require.NoError(t, writer.Remove(ctx, "directory"))
	network.setBlocked(false, cluster.MDSAddresses()...)
	_, err := cached.Lookup(ctx, cached.Root(), "directory")
	require.ErrorIs(t, err, syscall.ENOENT)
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

// The server recalls nothing from the client that makes a change.
func TestAbandonedChangeSuspendsCachedLookupsUntilItsReply(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	network := newFaultyNetwork()
	ctx, files := t.Context(), cluster.NewClient(client.Options{CachesDirectories: true, DialContext: network.dial})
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

	lookupCtx, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	_, err := files.Lookup(lookupCtx, files.Root(), "marker")
	require.Error(t, err, "the server has removed the directory")
	releaseReply()
	_, err = files.Lookup(ctx, files.Root(), "marker")
	require.ErrorIs(t, err, syscall.ENOENT)
}
