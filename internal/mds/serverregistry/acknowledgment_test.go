package serverregistry

import (
	"context"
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

// startFullMaintenance returns ds1 and ds2 in domain a, and ds3 and ds4 in domain b, all with roleOptional.
func startFullMaintenance(t *testing.T) (*Registry, []*fakeDataServer) {
	t.Helper()
	registry, first := startFakeDataServer(t)
	fakes := []*fakeDataServer{first}
	for index, domain := range []string{"a", "b", "b"} {
		store := object.StoreID(index + 2)
		fakes = append(fakes, announceFakeDataServer(t, registry, store, domain))
		waitForRole(t, registry, store, roleWitness)
	}
	for _, name := range []string{"ds1", "ds2", "ds3", "ds4"} {
		require.NoError(t, registry.SetPolicy(name, PolicyMaintenance))
	}
	for index := range fakes {
		waitForRole(t, registry, object.StoreID(index+1), roleOptional)
	}
	return registry, fakes
}

func TestChangeNeedsTwoServersAfterDeathInFullMaintenance(t *testing.T) {
	registry, fakes := startFullMaintenance(t)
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
	registry, fakes := startFullMaintenance(t)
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
