package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusAwaitsMissingLinkOnlyBetweenReachablePeers(t *testing.T) {
	connected, unconnected := PeerStatus{IsReachable: true, ReachesAllPeers: true}, PeerStatus{IsReachable: true}
	require.False(t, isSettling([]PeerStatus{connected, connected}))
	require.True(t, isSettling([]PeerStatus{connected, unconnected}))
	require.False(t, isSettling([]PeerStatus{unconnected, {}}))
}
