package nfsserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestSillyRenameKeepsTheNameUnlessItMayBeAnUnlink(t *testing.T) {
	for name, test := range map[string]struct {
		release                    string
		hasOtherCreator, hasLookup bool
		expected                   nfs4.Status
	}{
		"own file":                {release: "6.1.0", expected: nfs4.OK},
		"old kernel":              {release: "5.15.0", expected: nfs4.ErrNoEnt},
		"another host's file":     {release: "6.1.0", hasOtherCreator: true, expected: nfs4.ErrNoEnt},
		"lookup after the create": {release: "6.1.0", hasLookup: true, expected: nfs4.ErrNoEnt},
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestServer(t)
			other, linux := server.connect("other"), server.newClient("Linux NFSv4.2 host")
			linux.implementation = &nfs4.ImplementationID{Name: "Linux " + test.release + " #1 SMP x86_64"}
			linux.createSession()
			linux.completeReclaim()
			creator := linux
			if test.hasOtherCreator {
				creator = other
			}
			file := creator.createFile("target").file
			root, lookup := putFile(namespace.RootID), newOperation(&nfs4.LookupArgs{Name: "target"}, nil)
			linux.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead})
			if test.hasLookup {
				linux.mustCall(root, lookup)
			}
			rename := &nfs4.RenameArgs{OldName: "target", NewName: fmt.Sprintf(".nfs%016x00000001", uint64(file))}
			linux.mustCall(root, newOperation(&nfs4.SaveFHArgs{}, nil), newOperation(rename, new(nfs4.RenameResult)))
			linux.mustCall(root, newRemoveOperation(rename.NewName))
			require.Equal(t, test.expected, linux.call(root, lookup))
		})
	}
}
