package serverregistry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestOnlyEnoughLogWitnessesConfirmMetadata(t *testing.T) {
	// makeVotes has a server for each state, in the domain with the same index. Upper case means that it has answered.
	// The states are r for a witness, l for excluded, m for optional, j for joining, v for leaving,
	// d for declared dead, o for an old disk and n for a new store.
	makeVotes := func(states, domains string) (votes []confirmationVote) {
		for index, state := range states {
			record := serverRecord{Name: fmt.Sprint(index), FailureDomain: domains[index:][:1], Boot: 1}
			switch state {
			case 'l', 'L':
				record.WitnessRole = roleExcluded
			case 'm', 'M':
				record.WitnessRole = roleOptional
			case 'j':
				record.WitnessRole = roleJoining
			case 'v', 'V':
				record.WitnessRole = roleLeaving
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
		require.Equal(t, expected, hasConfirmationQuorum(makeVotes(states, "abcd")), states)
	}
	require.True(t, hasConfirmationQuorum(makeVotes("Rrrr", "abbb")), "one host of two is lost")
	require.False(t, hasConfirmationQuorum(makeVotes("RRrr", "aabc")), "one host of three has answered")
	require.False(t, hasConfirmationQuorum(makeVotes("Rrrr", "aabb")), "one disk of four has answered")
	require.False(t, hasConfirmationQuorum(makeVotes("RrRr", "aabb")), "each host has lost one disk of two")

	for states, expected := range map[string]bool{
		"mmRR": true, "MMRr": true, "MmRr": false, "MMrr": false, "MMr": false, "mmR": true, "MMM": true, "MMm": false,
		"MMMm": true, "MmMm": false, "MMmm": false, "MMMj": false, "MMOm": false,
		"VMMM": true, "VmMM": false, "VMVm": false, "vMMM": false, "VvMM": false, "VmMm": false, "VMm": false, "VOMm": false,
	} {
		require.Equal(t, expected, hasConfirmationQuorum(makeVotes(states, "aabb")), states)
	}
	require.False(t, hasConfirmationQuorum(makeVotes("VMmMM", "aaabb")), "a leaving server beside two pairs")

	untried := makeVotes("RRr", "abc")
	untried[2].isConnecting = true
	require.False(t, hasConfirmationQuorum(untried), "a witness may still answer")

	replaced := makeVotes("rLN", "aba")
	replaced[2].contact.name = replaced[0].record.Name
	require.True(t, hasConfirmationQuorum(replaced), "the witness has a new disk")
}

func TestServersThatRestoreHasSkippedAreNoLogWitnesses(t *testing.T) {
	records := []serverRecord{{History: control.HistoryPosition{Term: 9}}, {}}
	excludeSkippedServers(records, 9)
	require.Equal(t, roleWitness, records[0].WitnessRole)
	require.Equal(t, roleExcluded, records[1].WitnessRole)
}

func TestOnlyServersWithMirrorsAreLogWitnessesAfterAnUpgrade(t *testing.T) {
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
	require.Equal(t, []witnessRole{roleWitness, roleExcluded}, []witnessRole{loaded[0].WitnessRole, loaded[1].WitnessRole})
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
	require.ErrorIs(t, failure, ErrOutdatedMetadata)
}
