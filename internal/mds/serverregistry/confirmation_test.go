package serverregistry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func TestOnlyEnoughRecentServersConfirmMetadata(t *testing.T) {
	// makeVotes has a server for each state, in the domain with the same index. Upper case means that it has answered.
	// The states are r for recent, l for lagging, d for declared dead, o for an old disk and n for a new store.
	makeVotes := func(states, domains string) (votes []confirmationVote) {
		for index, state := range states {
			record := serverRecord{Name: fmt.Sprint(index), FailureDomain: domains[index:][:1], Boot: 1, IsLagging: state == 'l' || state == 'L'}
			switch state {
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
		"": true, "N": true, "r": false, "Rr": true, "rL": false, "dL": true, "rO": false, "rN": false,
		"Rrr": false, "RRr": true, "rrL": false, "Rll": true, "rLL": true, "Rdd": true, "RRrr": true, "Rrrr": false,
	} {
		require.Equal(t, expected, hasConfirmationQuorum(makeVotes(states, "abcd"), 0), states)
	}
	require.True(t, hasConfirmationQuorum(makeVotes("Rrrr", "abbb"), 0), "one host of two is lost")
	require.False(t, hasConfirmationQuorum(makeVotes("RRrr", "aabc"), 0), "one host of three has answered")

	require.False(t, hasConfirmationQuorum(makeVotes("Rrrr", "aabb"), 0), "one disk of four has answered")
	require.True(t, hasConfirmationQuorum(makeVotes("RrRr", "aabb"), 0), "each host has lost one disk of two")

	replaced := makeVotes("rLN", "aba")
	replaced[2].contact.name = replaced[0].record.Name
	require.True(t, hasConfirmationQuorum(replaced, 0), "the recent server has a new disk")
	restored := makeVotes("Rrr", "abc")
	restored[0].record.History.Term = 9
	require.True(t, hasConfirmationQuorum(restored, 9), "a restore has skipped the others")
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
