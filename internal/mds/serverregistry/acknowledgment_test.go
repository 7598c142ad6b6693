package serverregistry

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func waitForRole(t *testing.T, registry *Registry, store object.StoreID, role witnessRole) {
	t.Helper()
	require.Eventually(t, func() bool { return registry.GetView(store).witnessRole == role }, time.Minute, time.Millisecond)
}

func acknowledgeChange(t *testing.T, registry *Registry, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	records.Delete(registry.config.Leader, []byte("key"))
	return registry.AwaitAcknowledgeable(ctx)
}

func TestChangeIsAcknowledgedOnlyWithWitnessesInTwoDomains(t *testing.T) {
	registry, first := startFakeDataServer(t)
	announceFakeDataServer(t, registry, 2, "a")
	waitForRole(t, registry, 2, roleWitness)
	other := announceFakeDataServer(t, registry, 3, "b")
	waitForRole(t, registry, 3, roleWitness)

	first.isDiskFailing.Store(true)
	previousIndex := registry.config.Leader.GetCommittedIndex()
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
	require.Greater(t, other.Identify().History.Index, previousIndex)

	first.isDiskFailing.Store(false)
	other.isDiskFailing.Store(true)
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded, "one domain")
	// A prefix of the log does not name the new server, and the failing one alone confirms that prefix.
	announceFakeDataServer(t, registry, 4, "c")
	waitForRole(t, registry, 4, roleJoining)
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded, "joining server")

	other.isDiskFailing.Store(false)
	waitForRole(t, registry, 4, roleWitness)
	other.isDiskFailing.Store(true)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

func TestHungWitnessIsReplacedByAnother(t *testing.T) {
	registry, first := startFakeDataServer(t)
	fakes := []*fakeDataServer{first, announceFakeDataServer(t, registry, 2, "b"), announceFakeDataServer(t, registry, 3, "c")}
	waitForRole(t, registry, 2, roleWitness)
	waitForRole(t, registry, 3, roleWitness)
	for _, fake := range fakes {
		fake.diskMutex.Lock()
		err := acknowledgeChange(t, registry, time.Minute)
		fake.diskMutex.Unlock()
		require.NoError(t, err)
	}
}

func TestServerInMaintenanceStopsBeingAWitnessOnlyOnceItKnows(t *testing.T) {
	registry, first := startFakeDataServer(t)
	leaving := announceFakeDataServer(t, registry, 2, "b")
	waitForRole(t, registry, 2, roleWitness)
	leaving.isDiskFailing.Store(true)
	require.NoError(t, registry.SetPolicy("ds2", PolicyMaintenance))
	waitForRole(t, registry, 2, roleLeaving)
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded)

	leaving.isDiskFailing.Store(false)
	waitForRole(t, registry, 2, roleOptional)
	leaving.isDiskFailing.Store(true)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))

	require.NoError(t, registry.SetPolicy("ds1", PolicyMaintenance))
	waitForRole(t, registry, 1, roleOptional)
	first.isDiskFailing.Store(true)
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded)
	leaving.isDiskFailing.Store(false)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

func TestChangeNeedsTwoServersBesideDomainInMaintenance(t *testing.T) {
	registry, first := startFakeDataServer(t)
	announceFakeDataServer(t, registry, 2, "a")
	waitForRole(t, registry, 2, roleWitness)
	optional := announceFakeDataServer(t, registry, 3, "b")
	waitForRole(t, registry, 3, roleWitness)
	require.NoError(t, registry.SetPolicy("ds3", PolicyMaintenance))
	waitForRole(t, registry, 3, roleOptional)
	first.isDiskFailing.Store(true)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
	optional.isDiskFailing.Store(true)
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded)
	first.isDiskFailing.Store(false)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

// startMaintenance returns ds1 and ds2 in domain a, and ds3 and ds4 in domain b. The given stores have roleOptional.
func startMaintenance(t *testing.T, stores ...object.StoreID) (*Registry, []*fakeDataServer) {
	t.Helper()
	registry, first := startFakeDataServer(t)
	fakes := []*fakeDataServer{first}
	for index, domain := range []string{"a", "b", "b"} {
		store := object.StoreID(index + 2)
		fakes = append(fakes, announceFakeDataServer(t, registry, store, domain))
		waitForRole(t, registry, store, roleWitness)
	}
	for _, store := range stores {
		require.NoError(t, registry.SetPolicy(registry.GetView(store).Name, PolicyMaintenance))
	}
	for _, store := range stores {
		waitForRole(t, registry, store, roleOptional)
	}
	return registry, fakes
}

func TestRemovalBesideDomainInMaintenanceNeedsSecondServer(t *testing.T) {
	// Each case starts while only ds1 stores positions. The others confirm the log prefix of that moment.
	for name, test := range map[string]struct {
		deadNames     []string
		isReactivated bool
		secondStore   object.StoreID
	}{
		"optional server returns":        {deadNames: []string{"ds2"}, secondStore: 3},
		"dead server returns":            {deadNames: []string{"ds2"}, secondStore: 2},
		"dead server is reactivated":     {deadNames: []string{"ds2"}, isReactivated: true, secondStore: 2},
		"optional servers are dead":      {deadNames: []string{"ds3", "ds4"}, secondStore: 2},
		"one of each domain is dead":     {deadNames: []string{"ds3", "ds2"}, secondStore: 4},
		"sibling is declared dead first": {deadNames: []string{"ds2", "ds3"}, secondStore: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry, fakes := startMaintenance(t, 3, 4)
			for _, fake := range fakes[1:] {
				fake.isDiskFailing.Store(true)
			}
			for _, name := range test.deadNames {
				require.NoError(t, registry.SetPolicy(name, PolicyDead))
				require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded, name)
			}
			if test.isReactivated {
				require.NoError(t, registry.SetPolicy("ds2", PolicyActive))
				require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded)
			}
			fakes[test.secondStore-1].isDiskFailing.Store(false)
			require.NoError(t, acknowledgeChange(t, registry, time.Minute), "two servers")
			if test.isReactivated {
				waitForRole(t, registry, 2, roleWitness)
				return
			}
			require.Eventually(t, func() bool {
				return !slices.ContainsFunc(registry.ListViews(), func(view *View) bool { return view.recordedRole == roleJoining })
			}, time.Minute, time.Millisecond)
			fakes[test.secondStore-1].isDiskFailing.Store(true)
			require.NoError(t, acknowledgeChange(t, registry, time.Minute), "store %d has the removal", test.secondStore)
		})
	}
}

func TestLastServerBesideDomainInMaintenanceTakesChanges(t *testing.T) {
	registry, fakes := startMaintenance(t, 3, 4)
	for _, fake := range fakes[1:] {
		fake.isDiskFailing.Store(true)
	}
	for _, name := range []string{"ds2", "ds3", "ds4"} {
		require.NoError(t, registry.SetPolicy(name, PolicyDead))
	}
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

func TestChangeNeedsTwoServersAfterDeathInFullMaintenance(t *testing.T) {
	registry, fakes := startMaintenance(t, 1, 2, 3, 4)
	for _, fake := range fakes[1:] {
		fake.isDiskFailing.Store(true)
	}
	for _, name := range []string{"ds4", "ds3"} {
		require.NoError(t, registry.SetPolicy(name, PolicyDead))
		require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded, name)
	}
	fakes[1].isDiskFailing.Store(false)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute), "two servers")
	fakes[1].isDiskFailing.Store(true)
	require.NoError(t, registry.SetPolicy("ds2", PolicyDead))
	require.NoError(t, acknowledgeChange(t, registry, time.Minute), "only one server is left")
}

func TestChangeNeedsTwoServersUntilFullMaintenanceHasEnded(t *testing.T) {
	registry, fakes := startMaintenance(t, 1, 2, 3, 4)
	fakes[2].isDiskFailing.Store(true)
	fakes[3].isDiskFailing.Store(true)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute), "one domain")
	fakes[1].isDiskFailing.Store(true)
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded, "one server")
	require.NoError(t, registry.SetPolicy("ds1", PolicyActive))
	waitForRole(t, registry, 1, roleLeaving)
	require.ErrorIs(t, acknowledgeChange(t, registry, 2*probeInterval), context.DeadlineExceeded, "the others confirm the log prefix")

	require.NoError(t, registry.SetPolicy("ds2", PolicyActive))
	fakes[1].isDiskFailing.Store(false)
	waitForRole(t, registry, 1, roleWitness)
	waitForRole(t, registry, 2, roleWitness)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

func TestChangeReachesThreeOfFourDomains(t *testing.T) {
	registry, first := startFakeDataServer(t)
	fakes := []*fakeDataServer{first}
	for index, domain := range []string{"b", "c", "d"} {
		store := object.StoreID(index + 2)
		fakes = append(fakes, announceFakeDataServer(t, registry, store, domain))
		waitForRole(t, registry, store, roleWitness)
	}
	for _, hung := range fakes {
		previousIndex := registry.config.Leader.GetCommittedIndex()
		hung.diskMutex.Lock()
		err := acknowledgeChange(t, registry, time.Minute)
		hung.diskMutex.Unlock()
		require.NoError(t, err)
		for _, fake := range fakes {
			require.True(t, fake == hung || fake.Identify().History.Index > previousIndex)
		}
	}
	fakes[0].isDiskFailing.Store(true)
	fakes[1].isDiskFailing.Store(true)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute), "two domains remain")
}
