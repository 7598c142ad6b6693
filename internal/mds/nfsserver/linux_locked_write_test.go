package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestLinuxLockAfterAnotherHostsAppend(t *testing.T) {
	for name, test := range map[string]struct {
		client           string
		cachedSize, size uint64
		lockType         nfs4.LockType
		expectsChange    bool
	}{
		"partial page":   {"Linux NFSv4.2 host", 8, 14, nfs4.LockWrite, false},
		"whole page":     {"Linux NFSv4.2 host", 4096, 8192, nfs4.LockWrite, true},
		"unchanged size": {"Linux NFSv4.2 host", 8, 8, nfs4.LockWrite, true},
		"shared lock":    {"Linux NFSv4.2 host", 8, 14, nfs4.LockRead, true},
		"other client":   {"client", 8, 14, nfs4.LockWrite, true},
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestServer(t)
			client := server.connect(test.client)
			opened := client.createFile("name")
			setSize := func(size uint64) {
				_, err := server.namespace.Update(opened.file, nil, func(inode *namespace.Inode) error {
					inode.Size = size
					return nil
				})
				require.NoError(t, err)
			}
			hasChange := func() bool {
				var result nfs4.GetAttrResult
				client.mustCall(putFile(opened.file), newOperation(&nfs4.GetAttrArgs{Mask: contentAttributes}, &result))
				require.True(t, result.Attributes.Mask.Has(nfs4.AttrSize))
				return result.Attributes.Mask.Has(nfs4.AttrChange)
			}
			setSize(test.cachedSize)
			require.True(t, hasChange())
			setSize(test.size)
			lock, status := client.tryLock(opened, nfs4.LockArgs{Type: test.lockType, Length: nfs4.LengthToEOF})
			require.Equal(t, nfs4.OK, status)

			require.Equal(t, test.expectsChange, hasChange())
			require.Equal(t, test.expectsChange, hasChange(), "the page stays cached")

			unlock := &nfs4.UnlockArgs{Type: test.lockType, StateID: lock.StateID, Length: nfs4.LengthToEOF}
			client.mustCall(putFile(opened.file), newOperation(unlock, new(nfs4.UnlockResult)))
			require.True(t, hasChange())
		})
	}
}
