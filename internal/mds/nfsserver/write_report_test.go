package nfsserver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (f *fakeLayouts) AnnounceAppend(_ clientstate.Key, _ object.FileID, args *nfs4.AnnounceAppendArgs, _ func() error) error {
	f.recordCall(layoutCall{method: "AnnounceAppend", report: new(*args)})
	return nil
}

func (f *fakeLayouts) CommitSuperseded(_ clientstate.Key, _ object.FileID, args *nfs4.CommitSupersededArgs, _ func() error) error {
	report := *args
	report.Body = slices.Clone(args.Body)
	f.recordCall(layoutCall{method: "CommitSuperseded", report: &report})
	return nil
}

func TestWriteReportsOfBothReleasesReachTheSameMethod(t *testing.T) {
	body := []byte{1, 2, 3, 4}
	newCommit := func(offset, length uint64) *nfs4.LayoutCommitArgs {
		return &nfs4.LayoutCommitArgs{Offset: offset, Length: length, StateID: fakeLayoutStateID, LayoutType: nfs4.LayoutTypeFlexFiles, Body: body}
	}
	announcement := &nfs4.AnnounceAppendArgs{StateID: fakeLayoutStateID, Offset: 5, Length: 7}
	superseded := &nfs4.CommitSupersededArgs{StateID: fakeLayoutStateID, Epoch: 9, Body: body}
	for name, test := range map[string]struct {
		implementation *nfs4.ImplementationID
		sent           nfs4.Operation
		expectedMethod string
		expected       nfs4.Args
	}{
		"ANNOUNCE_APPEND":                   {nil, newOperation(announcement, nil), "AnnounceAppend", announcement},
		"COMMIT_SUPERSEDED":                 {nil, newOperation(superseded, nil), "CommitSuperseded", superseded},
		"announcement of the third release": {nil, newOperation(newCommit(5, 7), new(nfs4.LayoutCommitResult)), "AnnounceAppend", announcement},
		"empty commit of the third release": {nil, newOperation(newCommit(9, 0), new(nfs4.LayoutCommitResult)), "CommitSuperseded", superseded},
		"empty commit of a standard client": {&nfs4.ImplementationID{Name: "other"}, newOperation(newCommit(9, 0), new(nfs4.LayoutCommitResult)), "CommitLayout", &nfs4.LayoutCommitArgs{}},
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestServer(t)
			client := server.newClient("client")
			client.implementation = test.implementation
			client.createSession()
			client.completeReclaim()
			client.mustCall(putFile(namespace.RootID), newOperation(newCreateArgs("file", nfs4.CreateGuarded, 0o644), new(nfs4.OpenResult)),
				test.sent, newOperation(&nfs4.GetFHArgs{}, new(nfs4.GetFHResult)))
			calls := server.fake.getCalls(test.expectedMethod)
			require.Len(t, calls, 1)
			require.Equal(t, test.expected, calls[0].report)
		})
	}
}
