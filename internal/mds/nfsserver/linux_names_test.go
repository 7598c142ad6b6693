package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestLinuxLooksUpANameWithANewTypeBeforeItsRemoval(t *testing.T) {
	server := newTestServer(t)
	linux, other := server.connect("Linux NFSv4.2 host"), server.connect("other")
	root, remove := putFile(namespace.RootID), newRemoveOperation("name")
	createDirectory := func() { other.mustCall(root, newMakeDirectoryOperation("name")) }
	createFile := func() { other.createFile("name") }
	for _, creates := range [][2]func(){{createDirectory, createFile}, {createFile, createDirectory}} {
		creates[0]()
		other.mustCall(root, remove)
		creates[1]()
		for range 2 {
			require.Equal(t, nfs4.ErrStale, linux.call(root, remove))
		}
		linux.mustCall(root, newOperation(&nfs4.LookupArgs{Name: "name"}, nil))
		linux.mustCall(root, remove)
	}
}

func TestLinuxLooksUpANameFromAnEarlierTermBeforeItsRemoval(t *testing.T) {
	server := newTestServer(t)
	linux, other := server.connect("Linux NFSv4.2 host"), server.connect("other")
	root := putFile(namespace.RootID)
	other.createFile("name")
	other.createFile(".nfs0001")
	linux.mustCall(root, newRemoveOperation(".nfs0001"))
	require.Equal(t, nfs4.ErrStale, linux.call(root, newRemoveOperation("name")))
	linux.mustCall(root, newOperation(&nfs4.LookupArgs{Name: "name"}, nil))
	linux.mustCall(root, newRemoveOperation("name"))
}

func TestOnlyTheLinuxHostThatUnlinkedAFileReopensItForWriting(t *testing.T) {
	server := newTestServer(t)
	remover, other := server.connect("Linux NFSv4.2 remover"), server.connect("Linux NFSv4.2 other")
	file := server.connect("creator").createFile("name").file
	for _, client := range []*testClient{remover, other} {
		client.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead})
	}
	remover.mustCall(putFile(namespace.RootID), newOperation(&nfs4.LookupArgs{Name: "name"}, nil))
	remover.mustCall(putFile(namespace.RootID), newRemoveOperation("name"))
	args := &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessWrite}
	remover.mustOpen(file, args)
	_, status := other.tryOpen(file, args)
	require.Equal(t, nfs4.ErrStale, status)
}

// tryOpenForCall sends the OPEN of a Linux system call. current is the file or, for a name, its directory.
func (c *testClient) tryOpenForCall(current object.FileID, name string, access nfs4.ShareAccess) (nfs4.StateID, nfs4.Status) {
	args := &nfs4.OpenArgs{Name: name, ShareAccess: access}
	if name == "" {
		args.Claim = nfs4.ClaimFH
	}
	var result nfs4.OpenResult
	getAttributes := newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrMDSThreshold)}, new(nfs4.GetAttrResult))
	status := c.call(putFile(current), newOperation(args, &result), getAttributes)
	return result.StateID, status
}

func TestRepeatedOpenForWritingIsAcceptedBesideANewReader(t *testing.T) {
	server := newTestServer(t)
	linux := server.connect("Linux NFSv4.2 host")
	file := server.connect("other").createFile("log").file
	for _, expected := range []nfs4.Status{nfs4.ErrStale, nfs4.OK} {
		reader, status := linux.tryOpenForCall(namespace.RootID, "log", nfs4.ShareAccessRead)
		require.Equal(t, nfs4.OK, status)
		_, status = linux.tryOpenForCall(file, "", nfs4.ShareAccessWrite)
		if require.Equal(t, expected, status); status == nfs4.ErrStale {
			linux.closeFile(testOpen{file: file, stateID: reader})
		}
	}
}

func TestFinalAttemptOfAnOpenIsMadeToOpenByName(t *testing.T) {
	server := newTestServer(t)
	linux, other := server.connect("Linux NFSv4.2 host"), server.connect("other")
	root := putFile(namespace.RootID)
	file := other.createFile("staged").file
	other.mustCall(root, newOperation(&nfs4.SaveFHArgs{}, nil), newOperation(&nfs4.RenameArgs{OldName: "staged", NewName: "log"}, new(nfs4.RenameResult)))
	// After each refusal of one call, a concurrent call caches the name again.
	for _, expectedLookupStatus := range []nfs4.Status{nfs4.OK, nfs4.ErrStale} {
		_, status := linux.tryOpenForCall(file, "", nfs4.ShareAccessWrite)
		require.Equal(t, nfs4.ErrStale, status)
		_, status = linux.tryOpenForCall(namespace.RootID, "log", nfs4.ShareAccessWrite)
		require.Equal(t, nfs4.OK, status)
		require.Equal(t, expectedLookupStatus, linux.call(root, newOperation(&nfs4.LookupArgs{Name: "log"}, nil)))
	}
}

func TestOneLookupIsRefusedAfterTheRefusalOfAPath(t *testing.T) {
	server := newTestServer(t)
	linux, other := server.connect("Linux NFSv4.2 host"), server.connect("other")
	root, directory := putFile(namespace.RootID), newOperation(&nfs4.LookupArgs{Name: "run"}, nil)
	save := newOperation(&nfs4.SaveFHArgs{}, nil)
	other.createFile("log")
	other.mustCall(root, newMakeDirectoryOperation("temporary"))
	other.mustCall(root, save, newOperation(&nfs4.RenameArgs{OldName: "temporary", NewName: "run"}, new(nfs4.RenameResult)))
	other.mustCall(root, save, directory, newOperation(&nfs4.RenameArgs{OldName: "log", NewName: "log"}, new(nfs4.RenameResult)))
	var handle nfs4.GetFHResult
	linux.mustCall(root, directory, newOperation(&nfs4.GetFHArgs{}, &handle))
	cached := newOperation(&nfs4.PutFHArgs{FileHandle: handle.FileHandle}, nil)
	open := newOperation(&nfs4.OpenArgs{Name: "log", ShareAccess: nfs4.ShareAccessWrite}, new(nfs4.OpenResult))
	require.Equal(t, nfs4.ErrStale, linux.call(cached, open))
	for _, expected := range []nfs4.Status{nfs4.ErrStale, nfs4.OK} {
		require.Equal(t, expected, linux.call(cached, newOperation(&nfs4.LookupArgs{Name: "log"}, nil)))
	}
	linux.mustCall(cached, open)
}
