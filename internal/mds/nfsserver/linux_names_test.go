package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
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

func TestOnlyTheLinuxHostThatUnlinkedAFileReopensItForWriting(t *testing.T) {
	server := newTestServer(t)
	remover, other := server.connect("Linux NFSv4.2 remover"), server.connect("Linux NFSv4.2 other")
	file := server.connect("creator").createFile("name").file
	for _, client := range []*testClient{remover, other} {
		client.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead})
	}
	remover.mustCall(putFile(namespace.RootID), newRemoveOperation("name"))
	args := &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessWrite}
	remover.mustOpen(file, args)
	_, status := other.tryOpen(file, args)
	require.Equal(t, nfs4.ErrStale, status)
}
