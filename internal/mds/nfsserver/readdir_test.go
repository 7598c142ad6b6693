package nfsserver

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestReadDirListsEveryEntryWithinMaxCount(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	expected := map[string]uint64{}
	for i := range 300 {
		name := fmt.Sprint(i, strings.Repeat("\xff", i%250))
		expected[name] = uint64(server.createInode(namespace.RootID, name, namespace.TypeRegular, 0o644))
	}
	for _, mask := range []nfs4.Bitmap{entryAttributes, nfs4.NewBitmap(nfs4.AttrFileID, nfs4.AttrSize, nfs4.AttrOwner)} {
		for _, maxCount := range []uint32{400, 4096, ^uint32(0)} {
			actual, args := map[string]uint64{}, nfs4.ReadDirArgs{MaxCount: maxCount, Mask: mask}
			for page := new(nfs4.ReadDirResult); !page.EOF; {
				client.mustCallOnFile(namespace.RootID, &args, page)
				require.LessOrEqual(t, uint32(len(xdr.Marshal(page))), maxCount)
				for _, entry := range page.Entries {
					require.Greater(t, entry.Cookie, args.Cookie)
					require.Equal(t, mask, entry.Attributes.Mask)
					actual[entry.Name], args.Cookie = entry.Attributes.FileID, entry.Cookie
				}
			}
			require.Equal(t, expected, actual)
		}
	}
}

func TestReadDirWithoutSearchPermissionRevealsOnlyNames(t *testing.T) {
	server := newTestServer(t)
	client := server.connectUser("client", 1000)
	directory := server.createInode(namespace.RootID, "directory", namespace.TypeDirectory, 0o744)
	server.createInode(directory, "file", namespace.TypeRegular, 0o644)
	args := nfs4.ReadDirArgs{MaxCount: 4096, Mask: nfs4.NewBitmap(nfs4.AttrFileHandle)}
	require.Equal(t, nfs4.ErrAccess, client.callOnFile(directory, &args, nil))

	args.Mask.Set(nfs4.AttrReadDirError)
	var page nfs4.ReadDirResult
	client.mustCallOnFile(directory, &args, &page)
	require.Len(t, page.Entries, 1)
	require.Equal(t, "file", page.Entries[0].Name)
	expected := nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrReadDirError), ReadDirError: nfs4.ErrAccess}
	require.Equal(t, expected, page.Entries[0].Attributes)
}

// finishingLayouts ends the unfinished writes of a file in the first call that asks for them.
type finishingLayouts struct {
	Layouts
	finishWrites func()
}

func (l finishingLayouts) HasUnfinishedWrites(object.FileID) bool {
	l.finishWrites()
	return false
}

func TestReadDirNeverListsAnOutdatedSizeAsFinal(t *testing.T) {
	server := newTestServer(t)
	file := server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	server.layouts = finishingLayouts{server.layouts, sync.OnceFunc(func() {
		_, err := server.namespace.Update(file, nil, func(inode *namespace.Inode) error {
			inode.SetSize(8, 8)
			return nil
		})
		assert.NoError(t, err)
	})}
	var page nfs4.ReadDirResult
	args := nfs4.ReadDirArgs{MaxCount: 4096, Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrHasUnfinishedWrites)}
	server.connect("client").mustCallOnFile(namespace.RootID, &args, &page)
	listed := page.Entries[0].Attributes
	require.True(t, listed.Size == 8 || listed.HasUnfinishedWrites, "the size %d is listed as final", listed.Size)
}
