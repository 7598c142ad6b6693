package serverregistry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func waitUntilWitnessesAreSelected(t *testing.T, registry *Registry) {
	t.Helper()
	require.Eventually(t, func() bool { return !registry.surveyWitnesses().isChangeDue() }, time.Minute, time.Millisecond)
}

// startMaintenance returns ds1 and ds2 in domain a, and ds3 and ds4 in domain b. The named servers are in maintenance.
func startMaintenance(t *testing.T, names ...string) (*Registry, []*fakeDataServer) {
	t.Parallel()
	registry, fakes := startWitnesses(t, "a", "b", "b")
	for _, name := range names {
		require.NoError(t, registry.SetPolicy(name, PolicyMaintenance))
		waitUntilWitnessesAreSelected(t, registry)
	}
	return registry, fakes
}

func failDisks(fakes []*fakeDataServer) {
	for _, fake := range fakes {
		fake.isDiskFailing.Store(true)
	}
}

func requireRefusal(t *testing.T, registry *Registry, description string) {
	t.Helper()
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded, description)
}

func TestRemovalBesideDomainInMaintenanceNeedsSecondServer(t *testing.T) {
	// Each case starts while only ds1 stores entries. The others confirm the log prefix of that moment.
	for name, test := range map[string]struct {
		deadNames     []string
		isReactivated bool
		secondStore   int
	}{
		"optional server returns":        {deadNames: []string{"ds2"}, secondStore: 3},
		"dead server returns":            {deadNames: []string{"ds2"}, secondStore: 2},
		"dead server is reactivated":     {deadNames: []string{"ds2"}, isReactivated: true, secondStore: 2},
		"optional servers are dead":      {deadNames: []string{"ds3", "ds4"}, secondStore: 2},
		"one of each domain is dead":     {deadNames: []string{"ds3", "ds2"}, secondStore: 4},
		"sibling is declared dead first": {deadNames: []string{"ds2", "ds3"}, secondStore: 4},
	} {
		t.Run(name, func(t *testing.T) {
			registry, fakes := startMaintenance(t, "ds3", "ds4")
			failDisks(fakes[1:])
			for _, name := range test.deadNames {
				require.NoError(t, registry.SetPolicy(name, PolicyDead))
				requireRefusal(t, registry, name)
			}
			if test.isReactivated {
				require.NoError(t, registry.SetPolicy("ds2", PolicyActive))
				requireRefusal(t, registry, "reactivated")
			}
			fakes[test.secondStore-1].isDiskFailing.Store(false)
			require.NoError(t, acknowledgeChange(t, registry, time.Minute), "two servers")
			if test.isReactivated {
				waitUntilWitnessesAreSelected(t, registry)
				require.True(t, registry.GetWitnesses().Contains(2))
				return
			}
			waitUntilWitnessesAreSelected(t, registry)
			fakes[test.secondStore-1].isDiskFailing.Store(true)
			require.NoError(t, acknowledgeChange(t, registry, time.Minute), "store %d has the removal", test.secondStore)
		})
	}
}

func TestLastServerBesideDomainInMaintenanceTakesChanges(t *testing.T) {
	registry, fakes := startMaintenance(t, "ds3", "ds4")
	failDisks(fakes[1:])
	for _, name := range []string{"ds2", "ds3", "ds4"} {
		require.NoError(t, registry.SetPolicy(name, PolicyDead))
	}
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

func TestChangeNeedsTwoServersAfterDeathInFullMaintenance(t *testing.T) {
	registry, fakes := startMaintenance(t, "ds1", "ds2", "ds3", "ds4")
	failDisks(fakes[1:])
	for _, name := range []string{"ds4", "ds3"} {
		require.NoError(t, registry.SetPolicy(name, PolicyDead))
		requireRefusal(t, registry, name)
	}
	fakes[1].isDiskFailing.Store(false)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute), "two servers")
	fakes[1].isDiskFailing.Store(true)
	require.NoError(t, registry.SetPolicy("ds2", PolicyDead))
	require.NoError(t, acknowledgeChange(t, registry, time.Minute), "only one server is left")
}

func TestChangeNeedsTwoServersUntilFullMaintenanceHasEnded(t *testing.T) {
	registry, fakes := startMaintenance(t, "ds1", "ds2", "ds3", "ds4")
	failDisks(fakes[2:])
	require.NoError(t, acknowledgeChange(t, registry, time.Minute), "one domain")
	fakes[1].isDiskFailing.Store(true)
	requireRefusal(t, registry, "one server")
	require.NoError(t, registry.SetPolicy("ds1", PolicyActive))
	requireRefusal(t, registry, "the others confirm the log prefix")

	require.NoError(t, registry.SetPolicy("ds2", PolicyActive))
	fakes[1].isDiskFailing.Store(false)
	waitUntilWitnessesAreSelected(t, registry)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}
