package serverregistry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestSequenceWitnessesAreReachableSuccessorsInDistinctDomains(t *testing.T) {
	var views []*View
	for index, domain := range "aabbccdd" {
		views = append(views, &View{Store: object.StoreID(index + 1), Server: recovery.Server{FailureDomain: string(domain), State: recovery.ServerUp}})
	}
	require.Equal(t, witnessStores{3, 5, 7}, selectSequenceWitnesses(views, 1))
	require.Equal(t, witnessStores{7, 1, 3}, selectSequenceWitnesses(views, 6))
	require.Equal(t, witnessStores{3, 2, 4}, selectSequenceWitnesses(views[:4], 1))
	views[2].State = recovery.ServerDown
	views[4].State = recovery.ServerDead
	require.Equal(t, witnessStores{4, 6, 7}, selectSequenceWitnesses(views, 1))
	require.Equal(t, witnessStores{4, 2}, selectSequenceWitnesses(views[:4], 1))
}
