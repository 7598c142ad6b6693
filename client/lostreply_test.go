package client_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const lostReplyClientName = "interrupted"

// lostReplyFixture has a client that can lose a reply to a restart, and a second client that acts meanwhile.
type lostReplyFixture struct {
	t           *testing.T
	cluster     *clustertest.Cluster
	network     *faultyNetwork
	files, peer *client.Client
	// restartMutex keeps a restart from outliving the test, whose last call can succeed before StartNode returns.
	restartMutex sync.RWMutex
	hasEnded     bool
}

func newLostReplyFixture(t *testing.T) *lostReplyFixture {
	t.Parallel()
	f := &lostReplyFixture{t: t, cluster: clustertest.Start(t, clustertest.Options{}), network: newFaultyNetwork()}
	f.files, f.peer = f.cluster.NewClient(client.Options{Name: lostReplyClientName, DialContext: f.network.dial}), f.cluster.NewClient(client.Options{})
	t.Cleanup(func() {
		f.restartMutex.Lock()
		defer f.restartMutex.Unlock()
		f.hasEnded = true
	})
	return f
}

// loseReply runs meanwhile after the next request that contains trigger has been executed, then restarts the server.
func (f *lostReplyFixture) loseReply(trigger string, meanwhile func() error) {
	f.network.getConnection(f.cluster.MDSAddresses()[0]).loseReplyTo(trigger, sync.OnceFunc(func() {
		f.restartMutex.RLock()
		defer f.restartMutex.RUnlock()
		if f.hasEnded {
			return
		}
		// On a busy machine, the client would otherwise replace the silent connection and get the reply.
		f.network.setBlocked(true, f.cluster.MDSAddresses()...)
		defer f.network.setBlocked(false, f.cluster.MDSAddresses()...)
		assert.NoError(f.t, meanwhile())
		assert.NoError(f.t, f.cluster.KillNode("mds0"))
		assert.NoError(f.t, f.cluster.StartNode("mds0"))
	}))
}

func TestInterruptedCreationOfRemovedNameIsNotRepeated(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	require.NoError(t, f.files.WriteFile(ctx, "original", nil, 0o644))
	for name, create := range map[string]func(string) error{
		"marker-file": func(name string) error {
			file, err := f.files.OpenFile(ctx, name, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o444)
			if err != nil {
				return err
			}
			writeAt(t, file, []byte("data"), 0)
			return file.Close()
		},
		"marker-directory": func(name string) error { return f.files.Mkdir(ctx, name, 0o755) },
		"marker-link":      func(name string) error { return f.files.Link(ctx, "original", name) },
	} {
		f.loseReply(name, func() error { return f.peer.Remove(ctx, name) })
		require.NoError(t, create(name), name)
		_, err := f.files.Stat(ctx, name)
		require.ErrorIs(t, err, fs.ErrNotExist, name)
	}
}

func TestInterruptedCreationIsNotRepeatedAfterLossOfLease(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	f.network.getConnection(f.cluster.MDSAddresses()[0]).loseReplyTo("marker", sync.OnceFunc(func() {
		assert.NoError(t, f.peer.Rename(ctx, "marker", "renamed"))
		assert.NoError(t, f.cluster.Admin().EvictClient(ctx, lostReplyClientName))
	}))
	file := openFile(t, f.files, "marker", os.O_CREATE|os.O_EXCL|os.O_WRONLY)
	writeAt(t, file, []byte("data"), 0)
	require.NoError(t, file.Close())
	_, err := f.files.Stat(ctx, "marker")
	require.ErrorIs(t, err, fs.ErrNotExist)
	requireContents(t, f.peer, "renamed", []byte("data"))
}

func TestInterruptedCreationOpensTheRenamedFile(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	f.loseReply("marker", func() error { return f.peer.Rename(ctx, "marker", "renamed") })
	require.NoError(t, f.files.WriteFile(ctx, "marker", []byte("data"), 0o644))
	requireContents(t, f.peer, "renamed", []byte("data"))
	_, err := f.files.Stat(ctx, "marker")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestInterruptedCreationOpensAReadOnlyFileForWriting(t *testing.T) {
	f := newLostReplyFixture(t)
	require.NoError(t, f.files.Chmod(t.Context(), ".", 0o777))
	user := client.WithCredentials(t.Context(), client.Credentials{UID: 1000, GID: 1000})
	f.loseReply("marker", func() error { return nil })
	require.NoError(t, f.files.WriteFile(user, "marker", []byte("data"), 0o444))
	requireContents(t, f.peer, "marker", []byte("data"))
}

func TestInterruptedRmdirIsNotRepeated(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	require.NoError(t, f.files.Mkdir(ctx, "marker", 0o755))
	f.loseReply("marker", func() error { return f.peer.WriteFile(ctx, "marker", []byte("saved"), 0o644) })
	require.NoError(t, f.files.RmdirAt(ctx, f.files.Root(), "marker"))
	require.ErrorIs(t, f.files.RmdirAt(ctx, f.files.Root(), "marker"), syscall.ENOTDIR)
	requireContents(t, f.peer, "marker", []byte("saved"))
}

func TestInterruptedTruncateSparesLaterWrites(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	file := createFile(t, f.files, "file")
	require.NoError(t, file.Truncate(100))
	f.loseReply("", func() error { return f.peer.WriteFile(ctx, "file", []byte("saved"), 0o644) })
	require.NoError(t, file.Truncate(0))
	requireContents(t, f.peer, "file", []byte("saved"))
}

func TestInterruptedAllocationIsNotRepeated(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	file := createFile(t, f.files, "file")
	require.NoError(t, file.Truncate(1))
	f.loseReply("", func() error { return f.peer.WriteFile(ctx, "file", []byte("saved"), 0o644) })
	require.NoError(t, file.Allocate(ctx, 0, 100))
	requireContents(t, f.peer, "file", []byte("saved"))
}

func TestInterruptedCommitSparesLaterWrites(t *testing.T) {
	for name, flag := range map[string]int{"write": 0, "append": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newLostReplyFixture(t), t.Context()
			file := openFile(t, f.files, "file", os.O_CREATE|os.O_WRONLY|flag)
			_, err := file.Write([]byte("the first "))
			require.NoError(t, errors.Join(err, file.Sync()))
			_, err = file.Write([]byte("content"))
			require.NoError(t, err)
			f.loseReply("", func() error { return f.peer.WriteFile(ctx, "file", []byte("saved"), 0o644) })
			require.NoError(t, file.Close())
			requireContents(t, f.peer, "file", []byte("saved"))
			requireContents(t, f.files, "file", []byte("saved"))
		})
	}
}

func TestInterruptedReleaseDoesNotReclaimTheLock(t *testing.T) {
	exclusive, shared := client.Lock{Type: client.WriteLock}, client.Lock{Type: client.ReadLock}
	for name, release := range map[string]func(*client.File) error{
		"unlock":    func(file *client.File) error { return file.Unlock(t.Context(), exclusive) },
		"downgrade": func(file *client.File) error { return file.TryLock(t.Context(), shared) },
		"close":     (*client.File).Close,
	} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newLostReplyFixture(t), t.Context()
			file, next := createFile(t, f.files, "file"), openFile(t, f.peer, "file", os.O_RDONLY)
			require.NoError(t, file.TryLock(ctx, exclusive))
			f.loseReply("", func() error { return next.TryLock(ctx, shared) })
			require.NoError(t, release(file))

			third := openFile(t, f.cluster.NewClient(client.Options{}), "file", os.O_RDWR)
			require.NoError(t, next.TryLock(ctx, shared))
			require.ErrorIs(t, third.TryLock(ctx, exclusive), syscall.EAGAIN)
		})
	}
}

func TestUnlockSurvivesTwoLostReplies(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	loseNextReply := func() { f.loseReply("", func() error { return nil }) }
	files := f.cluster.NewClient(client.Options{DialContext: f.network.dial, Trace: client.Trace{RecoveryFinished: sync.OnceFunc(loseNextReply)}})
	file, lock := createFile(t, files, "file"), client.Lock{Type: client.WriteLock}
	require.NoError(t, file.TryLock(ctx, lock))
	loseNextReply()
	require.NoError(t, file.Unlock(ctx, lock))
	require.NoError(t, openFile(t, f.peer, "file", os.O_RDWR).TryLock(ctx, lock))
}

func TestLookupOfReplacedNameIsNeverStale(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	var clients errgroup.Group
	for range 8 {
		files := cluster.NewClient(client.Options{})
		clients.Go(func() error {
			for range 300 {
				_, statErr := files.Stat(ctx, "name/child")
				_, lookupErr := files.Stat(ctx, "name")
				for _, err := range []error{statErr, lookupErr, files.Mkdir(ctx, "name", 0o755), files.Remove(ctx, "name")} {
					if client.ToErrno(err) == syscall.ESTALE {
						return err
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
}

func TestInterruptedUnlinkIsNotRepeated(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	require.NoError(t, f.files.MkdirAll(ctx, "parent/sibling", 0o755))
	require.NoError(t, f.files.Symlink(ctx, "sibling", "parent/marker"))
	require.ErrorIs(t, f.files.Rmdir(ctx, "parent/marker"), syscall.ENOTDIR)
	f.loseReply("marker", func() error { return f.peer.Mkdir(ctx, "parent/marker", 0o755) })
	require.NoError(t, f.files.Unlink(ctx, "parent/marker"))
	require.ErrorIs(t, f.files.Unlink(ctx, "parent/marker"), syscall.EISDIR)
	require.NoError(t, f.files.Rmdir(ctx, "parent/marker"))
}

func TestInterruptedCreationOfDeletedFileKeepsItsInodeNumber(t *testing.T) {
	for name, isLeaseLost := range map[string]bool{"restart": false, "lost lease": true} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newLostReplyFixture(t), t.Context()
			seenID := make(chan uint64, 1)
			deleteFile := func() error {
				attributes, err := f.peer.Lookup(ctx, f.peer.Root(), "marker")
				seenID <- attributes.FileID
				return errors.Join(err, f.peer.Remove(ctx, "marker"))
			}
			f.loseReply("marker", func() error {
				if isLeaseLost {
					return errors.Join(f.cluster.Admin().EvictClient(ctx, lostReplyClientName), deleteFile())
				}
				return errors.Join(f.peer.WriteFile(ctx, "marker", []byte("saved"), 0o644), deleteFile(), f.peer.Close())
			})
			file := openFile(t, f.files, "marker", os.O_CREATE|os.O_EXCL|os.O_RDONLY)
			require.Equal(t, <-seenID, file.AttributesAtOpen().FileID)
			content, err := io.ReadAll(file)
			if isLeaseLost {
				require.ErrorIs(t, err, syscall.ESTALE)
			} else {
				require.NoError(t, err)
				require.Equal(t, "saved", string(content))
			}
		})
	}
}

func TestGrantWhoseReplyIsLostIsNoMissingReclaim(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	for _, flag := range []int{os.O_CREATE | os.O_EXCL, os.O_CREATE, 0} {
		f.loseReply("marker", func() error { return nil })
		file := openFile(t, f.files, "marker", os.O_WRONLY|flag)
		writeAt(t, file, []byte("data"), 0)
		require.NoError(t, file.Close())
		requireIdenticalMirrors(t, f.cluster)
		status, err := f.cluster.Admin().GetStatus(ctx)
		require.NoError(t, err)
		require.Zero(t, status.UnreclaimedIntentCount, "flag %#x", flag)
	}
}

func TestInterruptedCreationDoesNotTruncateLaterWrites(t *testing.T) {
	for name, flag := range map[string]int{"exclusive": os.O_EXCL, "unchecked": 0} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newLostReplyFixture(t), t.Context()
			f.loseReply("marker", func() error {
				file, err := f.peer.OpenFile(ctx, "marker", os.O_WRONLY, 0)
				if err != nil {
					return err
				}
				_, err = file.Write([]byte("saved"))
				return errors.Join(err, file.Close())
			})
			require.NoError(t, openFile(t, f.files, "marker", os.O_CREATE|os.O_TRUNC|os.O_WRONLY|flag).Close())
			requireContents(t, f.peer, "marker", []byte("saved"))
		})
	}
}

func TestInterruptedReadLockThatIsDeniedKeepsTheWriteLock(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	file, other := createFile(t, f.files, "file"), openFile(t, f.peer, "file", os.O_RDWR)
	require.NoError(t, file.TryLock(ctx, client.Lock{Type: client.WriteLock, Length: 10}))
	require.NoError(t, other.TryLock(ctx, client.Lock{Type: client.WriteLock, Offset: 50, Length: 10}))
	f.loseReply("", func() error { return nil })
	require.ErrorIs(t, file.TryLock(ctx, client.Lock{Type: client.ReadLock, Length: 100}), syscall.EAGAIN)
	require.ErrorIs(t, other.TryLock(ctx, client.Lock{Type: client.ReadLock, Length: 10}), syscall.EAGAIN)
}

func TestInterruptedCreationSucceedsAfterItsDirectoryIsRenamed(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	require.NoError(t, f.files.MkdirAll(ctx, "old/nested", 0o755))
	f.loseReply("marker", func() error { return f.peer.Rename(ctx, "old", "new") })
	file := openFile(t, f.files, "old/nested/marker", os.O_CREATE|os.O_EXCL|os.O_WRONLY)
	writeAt(t, file, []byte("data"), 0)
	require.NoError(t, file.Close())
	requireContents(t, f.peer, "new/nested/marker", []byte("data"))
}
