package nfsserver

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// stalledTree is /directory with the files "changed" and "unchanged" and the directory "empty", on a
// server whose log syncs block until resumeSyncs.
type stalledTree struct {
	*testServer
	client                    *testClient
	directory, changed, empty object.FileID
	resumeSyncs               func()
}

func newStalledTree(t *testing.T) *stalledTree { return newStalledTreeAfter(t, func(*stalledTree) {}) }

// newStalledTreeAfter runs prepare before the syncs block.
func newStalledTreeAfter(t *testing.T, prepare func(*stalledTree)) *stalledTree {
	var syncMutex sync.RWMutex
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "segment") {
			syncMutex.RLock()
			defer syncMutex.RUnlock()
		}
		return nil
	}))
	s := &stalledTree{testServer: &testServer{t: t, directory: "/member", fileSystem: fileSystem, access: export.Access{TrustsRoot: true}}}
	s.start()
	s.client = s.connectUser("client", 1000)
	s.directory = s.createInode(namespace.RootID, "directory", namespace.TypeDirectory, 0o777)
	s.changed = s.createInode(s.directory, "changed", namespace.TypeRegular, 0o644)
	s.empty = s.createInode(s.directory, "empty", namespace.TypeDirectory, 0o777)
	s.createInode(s.directory, "unchanged", namespace.TypeRegular, 0o644)
	prepare(s)
	syncMutex.Lock()
	s.resumeSyncs = sync.OnceFunc(syncMutex.Unlock)
	t.Cleanup(s.resumeSyncs)
	return s
}

func (s *stalledTree) submitCreate() error {
	_, _, err := s.namespace.Create(namespace.Credentials{}, s.directory, "new", namespace.CreateRequest{Type: namespace.TypeRegular}, nil)
	return err
}

func (s *stalledTree) submitRemove() error {
	_, err := s.namespace.Remove(namespace.Credentials{}, s.directory, "empty", nil)
	return err
}

func (s *stalledTree) submitChmod(file object.FileID) error {
	_, err := s.namespace.SetAttributes(namespace.Credentials{}, file, namespace.Attributes{Mode: new(uint32)}, nil)
	return err
}

// newWatchOperation returns a RENEW_CACHE that makes the server watch the later operations.
func (s *stalledTree) newWatchOperation() nfs4.Operation {
	var result nfs4.RenewCacheResult
	s.client.mustCall(newOperation(&nfs4.RenewCacheArgs{}, &result))
	return newOperation(&nfs4.RenewCacheArgs{Applied: result.Invalidations.End}, &result)
}

func lookUpName(name string) nfs4.Operation { return newOperation(&nfs4.LookupArgs{Name: name}, nil) }

func TestReplyThatRevealsPendingChangeWaitsForItsSync(t *testing.T) {
	getMode := func() nfs4.Operation {
		return newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrMode)}, new(nfs4.GetAttrResult))
	}
	for name, test := range map[string]struct {
		prepare  func(*stalledTree) ([]nfs4.Operation, error)
		expected nfs4.Status
	}{
		"created name": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{putFile(s.directory), lookUpName("new")}, s.submitCreate()
		}, nfs4.OK},
		"removed name": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{putFile(s.directory), lookUpName("empty")}, s.submitRemove()
		}, nfs4.ErrNoEnt},
		"removed directory": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{putFile(s.empty)}, s.submitRemove()
		}, nfs4.ErrStale},
		"attributes by handle": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{putFile(s.changed), getMode()}, s.submitChmod(s.changed)
		}, nfs4.OK},
		"attributes by name": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{putFile(s.directory), lookUpName("changed"), getMode()}, s.submitChmod(s.changed)
		}, nfs4.OK},
		"watched attributes of a directory": {func(s *stalledTree) ([]nfs4.Operation, error) {
			args := &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrChange)}
			return []nfs4.Operation{s.newWatchOperation(), putFile(s.directory), newOperation(args, new(nfs4.GetAttrResult))}, s.submitCreate()
		}, nfs4.OK},
		"watched permissions": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{s.newWatchOperation(), putFile(s.directory), lookUpName("unchanged")}, s.submitChmod(s.directory)
		}, nfs4.ErrAccess},
		"file count": {func(s *stalledTree) ([]nfs4.Operation, error) {
			args := &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrFilesFree)}
			return []nfs4.Operation{putFile(namespace.RootID), newOperation(args, new(nfs4.GetAttrResult))}, s.submitCreate()
		}, nfs4.OK},
		"listing": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{putFile(s.directory), newOperation(&nfs4.ReadDirArgs{MaxCount: 4096}, new(nfs4.ReadDirResult))}, s.submitCreate()
		}, nfs4.OK},
		"own change": {func(s *stalledTree) ([]nfs4.Operation, error) {
			return []nfs4.Operation{putFile(s.directory), newOperation(&nfs4.RemoveArgs{Name: "empty"}, new(nfs4.RemoveResult))}, nil
		}, nfs4.OK},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStalledTree(t)
			operations, err := test.prepare(s)
			require.NoError(t, err)
			s.requireReplyAfterSync(test.expected, func() nfs4.Status { return s.client.call(operations...) })
		})
	}
}

func (s *stalledTree) requireReplyAfterSync(expected nfs4.Status, call func() nfs4.Status) {
	replies := make(chan nfs4.Status, 1)
	go func() { replies <- call() }()
	select {
	case status := <-replies:
		s.t.Fatalf("reply with status %v precedes the sync", status)
	case <-time.After(200 * time.Millisecond):
	}
	s.resumeSyncs()
	require.Equal(s.t, expected, <-replies)
}

func TestLookupDoesNotWaitForChangesOfOtherNames(t *testing.T) {
	s := newStalledTree(t)
	require.NoError(t, s.submitCreate())
	require.NoError(t, s.submitRemove())
	require.NoError(t, s.submitChmod(s.changed))
	require.Equal(t, nfs4.ErrNoEnt, s.client.call(putFile(s.directory), lookUpName("absent")))
	s.client.mustCall(putFile(namespace.RootID), lookUpName("directory"), lookUpName("unchanged"))
}

func TestDirectoryAttributesOmitPendingChanges(t *testing.T) {
	s := newStalledTree(t)
	getAttributes := func() nfs4.Attributes {
		var result nfs4.GetAttrResult
		mask := nfs4.NewBitmap(nfs4.AttrChange, nfs4.AttrMode, nfs4.AttrTimeModify)
		s.client.mustCall(putFile(namespace.RootID), lookUpName("directory"), newOperation(&nfs4.GetAttrArgs{Mask: mask}, &result))
		return result.Attributes
	}
	durable := getAttributes()
	require.NoError(t, s.submitCreate())
	require.NoError(t, s.submitChmod(s.directory))
	require.Equal(t, durable, getAttributes())

	s.resumeSyncs()
	require.NoError(t, s.leader.WaitDurable(t.Context()))
	require.Equal(t, durable.Change+2, getAttributes().Change)
}
