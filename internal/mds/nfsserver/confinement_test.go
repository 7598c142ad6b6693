package nfsserver

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (f *fakeLayouts) HoldsLayout(clientstate.Key, object.FileID) bool { return false }

// confinedTree has the directories /root/inner and /outer, and a client that is confined to /root.
type confinedTree struct {
	*testServer
	client             *testClient
	root, inner, outer object.FileID
}

func newConfinedTree(t *testing.T) *confinedTree {
	s := &confinedTree{testServer: newTestServer(t)}
	s.root = s.createInode(namespace.RootID, "root", namespace.TypeDirectory, 0o777)
	s.inner = s.createInode(s.root, "inner", namespace.TypeDirectory, 0o777)
	s.outer = s.createInode(namespace.RootID, "outer", namespace.TypeDirectory, 0o777)
	s.access = export.Access{TrustsRoot: true, Path: "/root"}
	s.client = s.connect("confined")
	return s
}

func (s *confinedTree) moveEntry(from, to object.FileID, name string) {
	_, err := s.namespace.Rename(namespace.Credentials{}, namespace.Location{Directory: from, Name: name}, namespace.Location{Directory: to, Name: name}, nil)
	assert.NoError(s.t, err)
}

func (s *confinedTree) createRegularFile(directory object.FileID, name string) object.FileID {
	return s.createInode(directory, name, namespace.TypeRegular, 0o666)
}

func TestConfinedHostHasItsDirectoryAsRoot(t *testing.T) {
	s := newConfinedTree(t)
	for _, args := range []nfs4.Args{&nfs4.PutRootFHArgs{}, &nfs4.PutPubFHArgs{}} {
		var result nfs4.GetFHResult
		s.client.mustCall(newOperation(args, nil), newOperation(&nfs4.GetFHArgs{}, &result))
		require.EqualValues(t, testHandles.Encode(s.root), result.FileHandle)
	}
	s.client.mustCallOnFile(s.inner, &nfs4.LookupParentArgs{}, nil)
	require.Equal(t, nfs4.ErrNoEnt, s.client.callOnFile(s.root, &nfs4.LookupParentArgs{}, nil))

	s.moveEntry(namespace.RootID, s.outer, "root")
	require.Equal(t, nfs4.ErrNoEnt, s.client.call(newOperation(&nfs4.PutRootFHArgs{}, nil)))
	require.Equal(t, nfs4.ErrMoved, s.client.call(putFile(s.inner)))
	_, _, err := s.namespace.Create(namespace.Credentials{}, namespace.RootID, "root", namespace.CreateRequest{Type: namespace.TypeSymlink, SymlinkTarget: "/"}, nil)
	require.NoError(t, err)
	require.Equal(t, nfs4.ErrNotDir, s.client.call(newOperation(&nfs4.PutRootFHArgs{}, nil)))
}

func TestConfinedHostCannotUseFilehandlesFromOutside(t *testing.T) {
	s := newConfinedTree(t)
	outside, moved := s.createRegularFile(s.outer, "outside"), s.createRegularFile(s.inner, "moved")
	linked := s.createRegularFile(s.inner, "linked")
	s.client.mustCall(putFile(linked), newOperation(&nfs4.SaveFHArgs{}, nil), putFile(s.root), newOperation(&nfs4.LinkArgs{Name: "link"}, new(nfs4.LinkResult)))
	s.client.mustCall(putFile(moved))
	s.moveEntry(s.root, s.outer, "inner")
	linux := s.connect("Linux NFSv4.2 confined")
	for name, directory := range map[string]object.FileID{"root of the store": namespace.RootID, "sibling": s.outer, "moved directory": s.inner} {
		require.Equal(t, nfs4.ErrMoved, s.client.call(putFile(directory)), name)
		require.Equal(t, nfs4.ErrStale, linux.call(putFile(directory)), name)
	}
	for name, file := range map[string]object.FileID{"file": outside, "file of the moved directory": moved} {
		require.Equal(t, nfs4.ErrStale, s.client.call(putFile(file)), name)
	}
	s.client.mustCall(putFile(linked))
	s.client.mustCall(putFile(s.root), newRemoveOperation("link"))
	require.Equal(t, nfs4.ErrStale, s.client.call(putFile(linked)))
}

func TestDirectoryMovedDuringCompoundLeadsNowhere(t *testing.T) {
	s := newConfinedTree(t)
	s.fake.waitInCommit = func() { s.moveEntry(s.root, s.outer, "inner") }
	commit := &nfs4.LayoutCommitArgs{LayoutType: nfs4.LayoutTypeFlexFiles, LastWriteOffset: new(uint64)}
	require.Equal(t, nfs4.ErrMoved, s.client.call(putFile(s.inner), newOperation(&nfs4.SaveFHArgs{}, nil),
		putFile(s.createRegularFile(s.root, "file")), newOperation(commit, new(nfs4.LayoutCommitResult)),
		newOperation(&nfs4.RestoreFHArgs{}, nil), newOperation(&nfs4.LookupParentArgs{}, nil)))
}

func TestFileMovedOutKeepsOnlyTheRightsOfItsOpen(t *testing.T) {
	s := newConfinedTree(t)
	file := s.createRegularFile(s.inner, "file")
	opened := s.client.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead})
	s.moveEntry(s.inner, s.outer, "file")
	s.client.mustCall(putFile(file), newReadOperation(opened.stateID, 1))
	require.Equal(t, nfs4.ErrStale, s.client.getOpenStatus(file, nfs4.ClaimFH, nfs4.ShareAccessWrite, 0))
	require.Equal(t, nfs4.ErrStale, s.client.call(putFile(file), newWriteOperation(nfs4.AnonymousStateID)))
	require.Equal(t, nfs4.ErrStale, s.client.call(putFile(file), newOperation(&nfs4.SaveFHArgs{}, nil),
		putFile(s.root), newOperation(&nfs4.LinkArgs{Name: "link"}, new(nfs4.LinkResult))))
	s.client.closeFile(opened)
	require.Equal(t, nfs4.ErrStale, s.client.call(putFile(file)))
}

func TestConfinedHostReclaimsOnlyItsOwnDeletedFiles(t *testing.T) {
	s := newConfinedTree(t)
	s.access.Path = ""
	other := s.connect("other")
	fileByDirectory := map[object.FileID]object.FileID{}
	for _, directory := range []object.FileID{s.inner, s.outer} {
		fileByDirectory[directory] = other.mustOpen(directory, newCreateArgs("file", nfs4.CreateGuarded, 0o666)).file
		other.mustCall(putFile(directory), newRemoveOperation("file"))
	}
	s.restart()
	s.access.Path = "/root"
	s.client.reconnect()
	require.Equal(t, nfs4.OK, s.client.getReclaimStatus(fileByDirectory[s.inner]))
	require.Equal(t, nfs4.ErrStale, s.client.getReclaimStatus(fileByDirectory[s.outer]))
}

// A replay record does not cover the arguments of its request.
func TestReplayAcceptsNoFilehandleFromOutside(t *testing.T) {
	s := newConfinedTree(t)
	s.client.mustCall(putFile(s.inner), newMakeDirectoryOperation("new"))
	s.restart()
	s.client.dial()
	require.Equal(t, nfs4.ErrMoved, s.client.retry(putFile(s.outer), newMakeDirectoryOperation("new")))
	require.Equal(t, nfs4.OK, s.client.retry(putFile(s.inner), newMakeDirectoryOperation("new")))
}

func TestRenamesWithinTheSubtreeNeverMakeAFileStale(t *testing.T) {
	s := newConfinedTree(t)
	file := s.createRegularFile(s.inner, "file")
	var isDone atomic.Bool
	var checks sync.WaitGroup
	checks.Go(func() {
		for !isDone.Load() {
			if isInside, err := s.namespace.IsInSubtree(file, s.root); !isInside && !assert.ErrorIs(t, err, syscall.EAGAIN) {
				return
			}
		}
	})
	defer checks.Wait()
	defer isDone.Store(true)
	directory, name := s.inner, "inner"
	for index := range 3000 {
		nextName := fmt.Sprint(index)
		next := s.createInode(s.root, nextName, namespace.TypeDirectory, 0o777)
		s.moveEntry(directory, next, "file")
		_, err := s.namespace.Remove(namespace.Credentials{}, s.root, name, nil)
		require.NoError(t, err)
		directory, name = next, nextName
	}
}

func TestRootThatAppearsDuringCompoundIsWatched(t *testing.T) {
	s := newConfinedTree(t)
	held := s.createRegularFile(s.root, "held")
	s.client.mustOpen(held, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead})
	var renewed nfs4.RenewCacheResult
	newRenewal := func() nfs4.Operation {
		return newOperation(&nfs4.RenewCacheArgs{Applied: renewed.Invalidations.End}, &renewed)
	}
	s.moveEntry(namespace.RootID, s.outer, "root")
	s.client.mustCall(newRenewal())
	s.fake.waitInCommit = func() { s.moveEntry(s.outer, namespace.RootID, "root") }
	commit := &nfs4.LayoutCommitArgs{LayoutType: nfs4.LayoutTypeFlexFiles, LastWriteOffset: new(uint64)}
	s.client.mustCall(newRenewal(), putFile(held), newOperation(commit, new(nfs4.LayoutCommitResult)), putFile(s.inner))

	applied := renewed.Invalidations.End
	s.moveEntry(s.root, s.outer, "inner")
	s.client.mustCall(newRenewal())
	require.Greater(t, renewed.Invalidations.GetStartSequence(), applied.Sequence, "only a gap discards the cached entries of the directory")
}
