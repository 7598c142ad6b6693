package serverregistry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestMetadataWithoutWitnessesNeedsAllButOneDomain(t *testing.T) {
	isConfirmed := func(votes []confirmationVote) bool { return hasConfirmationQuorum(votes, quorum.Set{}) }
	// makeVotes has a server for each state, in the domain with the same index. Upper case means that it has answered.
	// The states are r for a witness, l for excluded, m for optional, j for joining, v for leaving,
	// d for declared dead, o for an old disk and n for a new store.
	makeVotes := func(states, domains string) (votes []confirmationVote) {
		for index, state := range states {
			record := serverRecord{Name: fmt.Sprint(index), FailureDomain: domains[index:][:1], Boot: 1}
			switch state {
			case 'l', 'L':
				record.Role = roleExcluded
			case 'm', 'M':
				record.Role = roleOptional
			case 'j':
				record.Role = 2
			case 'v', 'V':
				record.Role = 3
			case 'd':
				record.Policy = PolicyDead
			case 'N':
				record.Boot = 0
			}
			vote := confirmationVote{record: record}
			if state < 'a' {
				vote.contact = &contact{name: record.Name, hasOldDisk: state == 'O'}
			}
			votes = append(votes, vote)
		}
		return votes
	}
	for states, expected := range map[string]bool{
		"": true, "N": true, "r": false, "Rr": true, "rL": false, "dL": true, "rO": false, "rN": false, "Rrr": false, "RRr": true,
		"rrL": false, "Rll": true, "rLL": false, "Rdd": true, "RRrr": false, "Rrrr": false, "RRrl": true, "RRrj": false, "RRj": true,
	} {
		require.Equal(t, expected, isConfirmed(makeVotes(states, "abcd")), states)
	}
	require.True(t, isConfirmed(makeVotes("Rrrr", "abbb")), "one host of two is lost")
	require.False(t, isConfirmed(makeVotes("RRrr", "aabc")), "one host of three has answered")
	require.False(t, isConfirmed(makeVotes("Rrrr", "aabb")), "one disk of four has answered")
	require.False(t, isConfirmed(makeVotes("RrRr", "aabb")), "each host has lost one disk of two")

	for states, expected := range map[string]bool{
		"mmRR": true, "MmRr": false, "MMrr": false, "MMr": false, "mmR": true, "MMM": true, "MMm": false, "MmMm": false, "MMmm": false,
		"MMRr": false, "MMMm": false, "MMMj": false, "MMOm": false, "VMMM": true, "vMMM": false, "VvMM": false,
		"VmMM": false, "VMVm": false, "VmMm": false, "VMm": false, "VOMm": false,
	} {
		require.Equal(t, expected, isConfirmed(makeVotes(states, "aabb")), states)
	}
	require.False(t, isConfirmed(makeVotes("VMmMM", "aaabb")), "a leaving server beside two pairs")

	untried := makeVotes("RRr", "abc")
	untried[2].isConnecting = true
	require.False(t, isConfirmed(untried), "a witness may still answer")
	require.False(t, hasConfirmationQuorum(untried, quorum.Set{DomainCount: 2}), "a server beside the witnesses may still answer")
	require.True(t, hasConfirmationQuorum(makeVotes("Rrrr", "abcd"), quorum.Set{DomainCount: 2}), "the election has had its quorum")

	replaced := makeVotes("rLN", "aba")
	replaced[2].contact.name = replaced[0].record.Name
	require.True(t, isConfirmed(replaced), "the witness has a new disk")
}

func TestServersThatRestoreHasSkippedNeedNotConfirm(t *testing.T) {
	records := []serverRecord{{History: control.HistoryPosition{Term: 9}}, {}}
	excludeSkippedServers(records, 9)
	require.Equal(t, roleRequired, records[0].Role)
	require.Equal(t, roleExcluded, records[1].Role)
}

func TestOnlyServersWithMirrorsMustConfirmAfterAnUpgrade(t *testing.T) {
	leader := metastoretest.NewLeader(t)
	var batch metastore.Batch
	for _, record := range []serverRecord{{Store: 1}, {Store: 2}} {
		batch.Set(records.MakeKey(records.PrefixServer, uint64(record.Store)), xdr.Marshal(xdr.Func(func(c *xdr.Codec) {
			records.CodeVersion(c, witnessesVersion)
			record.CodeXDR(c)
		})))
	}
	batch.Set(records.MakeKey(records.PrefixStoreMirror, 1, 100), nil)
	leader.Submit(&batch)
	loaded, err := loadServerRecords(leader)
	require.NoError(t, err)
	require.Equal(t, []confirmationRole{roleRequired, roleExcluded}, []confirmationRole{loaded[0].Role, loaded[1].Role})
}

func TestMetadataWithFewerServersThanAnotherClusterStops(t *testing.T) {
	var failure error
	registry, err := Start(t.Context(), Config{Leader: metastoretest.NewLeader(t), Fail: func(err error) { failure = err }})
	require.NoError(t, err)
	t.Cleanup(registry.Wait)
	registry.servers.Store(&serverSet{list: []*server{
		newServer(registry, serverRecord{Boot: 1, FailureDomain: "a"}), newServer(registry, serverRecord{Boot: 1, FailureDomain: "b"}),
	}})
	for _, name := range []string{"c", "c", "d", "e"} {
		require.NoError(t, failure)
		require.Error(t, registry.checkCluster(control.Identity{ClusterID: 2, Name: name, FailureDomain: name}))
	}
	require.ErrorIs(t, failure, metastore.ErrOutdated)
}
