package nfsserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestAllocationWithoutOpenIsAuditedUnderEveryName(t *testing.T) {
	s := newTestServer(t)
	client := s.connect("client")
	file := client.createFile("first").file
	require.NoError(t, s.namespace.SetAuditRoot(namespace.RootID, true))
	countWrites := func(path string) (count int) {
		page, err := s.auditLog.ReadPage(auditlog.Query{Path: []byte(path)})
		require.NoError(t, err)
		for _, entry := range page.Entries {
			if entry.Operation == auditlog.Write {
				count++
			}
		}
		return count
	}
	for index := range auditlog.MaxOtherPathCount + 2 {
		name := fmt.Sprint("link", index)
		_, err := s.namespace.Link(namespace.Credentials{}, file, namespace.RootID, name, nil)
		require.NoError(t, err)
		previousCount := countWrites("/" + name)
		client.mustCall(putFile(file), newOperation(&nfs4.AllocateArgs{StateID: nfs4.AnonymousStateID, Length: 1}, nil))
		require.Equal(t, index+1, countWrites("/first"))
		require.Equal(t, previousCount+1, countWrites("/"+name))
	}
	require.Equal(t, 3, countWrites("/unrelated"), "only the entries that cannot list all names concern every path")
}

func TestCloneWithoutOpenIsAuditedForBothFiles(t *testing.T) {
	s := newTestServer(t)
	s.fake.acceptsCopies = true
	client := s.connect("client")
	source, target := client.createFile("source").file, client.createFile("target").file
	require.NoError(t, s.namespace.SetAuditRoot(namespace.RootID, true))
	client.mustCall(putFile(source), newOperation(&nfs4.SaveFHArgs{}, nil), putFile(target),
		newOperation(&nfs4.CloneArgs{SourceStateID: nfs4.AnonymousStateID, TargetStateID: nfs4.AnonymousStateID}, nil))
	for path, expected := range map[string]auditlog.Operation{"/source": auditlog.Read, "/target": auditlog.Write} {
		page, err := s.auditLog.ReadPage(auditlog.Query{Path: []byte(path)})
		require.NoError(t, err)
		require.Len(t, page.Entries, 1, path)
		require.Equal(t, expected, page.Entries[0].Operation, path)
	}
}
