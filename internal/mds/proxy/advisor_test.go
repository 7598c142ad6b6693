package proxy

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
)

const leaderAddress = "192.0.2.1:2049"

var (
	clientHost  = netip.MustParseAddr("192.0.2.100")
	activeQuery = route.Query{IsActive: true}
)

func newTestAdvisor(clientCount int, dataServers ...string) *Advisor {
	return NewAdvisor(AdvisorConfig{
		LeaderAddress:   leaderAddress,
		CountClients:    func() int { return clientCount },
		ListDataServers: func() []string { return dataServers },
	})
}

func TestForwardersGrowWithTheClientsAndShareNoHost(t *testing.T) {
	dataServers := []string{"192.0.2.11:2050", "192.0.2.11:2051", "192.0.2.12:2050", "192.0.2.13:2050", "192.0.2.14:2050"}
	for clientCount, expected := range map[int][]string{
		MinClientCount - 1:      nil,
		MinClientCount:          {dataServers[0], dataServers[2], dataServers[3]},
		9 * clientsPerForwarder: {dataServers[0], dataServers[2], dataServers[3], dataServers[4]},
	} {
		advice := newTestAdvisor(clientCount, dataServers...).getAdvice(time.Now(), clientHost, route.Query{})
		require.Equal(t, expected, advice.Forwarders, "%d clients", clientCount)
		require.Equal(t, expected == nil, advice.Leader == leaderAddress, "%d clients", clientCount)
	}
}

func TestLeaderIsAdvisedOnlyWhileFewClientsAreActive(t *testing.T) {
	advisor := newTestAdvisor(1200, "192.0.2.11:2050", "192.0.2.12:2050", "192.0.2.13:2050")
	now := time.Now()
	// countDirectClients simulates one query of each active client.
	countDirectClients := func(activeCount int) (directCount int) {
		for range activeCount {
			now = now.Add(route.QueryInterval / time.Duration(activeCount))
			if advisor.getAdvice(now, clientHost, activeQuery).Leader == leaderAddress {
				directCount++
			}
		}
		return directCount
	}
	require.Equal(t, 40, countDirectClients(40))
	require.Less(t, countDirectClients(1200), 2*maxDirectClientCount)
	require.Zero(t, countDirectClients(1200))
	now = now.Add(busyPeriod)
	require.Equal(t, 1, countDirectClients(1))
}
