package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

type backendWithoutFiles struct{ fakeBackend }

func (backendWithoutFiles) FindUnreadableFile(context.Context, StopScan) (StopScanPage, error) {
	return StopScanPage{}, nil
}

func TestBlockedLinkDoesNotExcuseTheStopOfANeededWitness(t *testing.T) {
	status := Status{
		Members: []Member{{ID: 1, State: MemberLeader}},
		DataServers: []DataServer{
			{Name: "ds0", Store: 1, FailureDomain: "a", State: ServerActive, IsOnline: true},
			{Name: "ds1", Store: 2, FailureDomain: "b", State: ServerActive, IsOnline: true},
			{Name: "ds2", Store: 3, FailureDomain: "b", State: ServerActive, IsOnline: true, LinkFault: LinkBlocked},
		},
		WitnessDomainCount: 2,
		Witnesses: []Witness{
			{Store: 1, FailureDomain: "a", IsSelected: true, IsOnline: true},
			{Store: 2, FailureDomain: "b", IsSelected: true, IsOnline: true},
		},
	}
	client, _ := startMembers(t, backendWithoutFiles{fakeBackend{getStatus: func() (Status, error) { return status, nil }}})
	verdict, err := client.CheckStop(t.Context(), []string{"ds1"})
	require.NoError(t, err)
	require.True(t, verdict.BlocksWrites)
	require.Len(t, verdict.Reasons, 1)
	require.Contains(t, verdict.Reasons[0], "too few witnesses would remain")
}
