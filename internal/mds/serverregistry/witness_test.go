package serverregistry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestWitnessesAreReachableAndInDifferentFailureDomains(t *testing.T) {
	var views []*View
	addServers := func(count int, domain string, state recovery.ServerState) {
		for range count {
			views = append(views, &View{Store: object.StoreID(len(views) + 1), Server: recovery.Server{FailureDomain: domain, State: state}})
		}
	}
	addServers(1, "a", recovery.ServerDead)
	addServers(1, "a", recovery.ServerDown)
	addServers(2, "a", recovery.ServerUp)
	require.Equal(t, []metastore.Witness{{ID: 2, FailureDomain: "a"}, {ID: 3, FailureDomain: "a"}, {ID: 4, FailureDomain: "a"}}, selectWitnesses(views))

	addServers(maxWitnessCount, "a", recovery.ServerUp)
	addServers(1, "b", recovery.ServerUp)
	selected := selectWitnesses(views)
	require.Len(t, selected, maxWitnessCount)
	require.NotContains(t, selected, metastore.Witness{ID: 2, FailureDomain: "a"})
	require.Contains(t, selected, metastore.Witness{ID: uint64(len(views)), FailureDomain: "b"})

	addServers(1, "c", recovery.ServerConnecting)
	require.Empty(t, selectWitnesses(views))
}
