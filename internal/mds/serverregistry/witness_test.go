package serverregistry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// refusalTimeout is how long a test observes a change that must not be acknowledged.
const refusalTimeout = 300 * time.Millisecond

// startWitnesses has a server in the failure domain "a", and one in each of otherDomains.
func startWitnesses(t *testing.T, otherDomains ...string) (*Registry, []*fakeDataServer) {
	registry, first := startFakeDataServer(t)
	fakes := []*fakeDataServer{first}
	for _, domain := range otherDomains {
		fakes = append(fakes, announceFakeDataServer(t, registry, object.StoreID(len(fakes)+1), domain))
	}
	waitForWitnessCount(t, registry, len(fakes))
	return registry, fakes
}

func waitForWitnessCount(t *testing.T, registry *Registry, expected int) {
	require.Eventually(t, func() bool {
		config := registry.config.Leader.GetWitnessConfig()
		return config.Next == nil && len(config.Current.Witnesses) == expected
	}, time.Minute, time.Millisecond)
}

func acknowledgeChange(t *testing.T, registry *Registry, timeout time.Duration) error {
	var batch metastore.Batch
	batch.Set([]byte("key"), nil)
	registry.config.Leader.Submit(&batch)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return registry.AwaitAcknowledgeable(ctx)
}

func TestChangeIsAcknowledgedOnlyWithWitnessesInTwoDomains(t *testing.T) {
	registry, fakes := startWitnesses(t, "a", "b")
	fakes[2].isDiskFailing.Store(true)
	require.ErrorIs(t, acknowledgeChange(t, registry, refusalTimeout), context.DeadlineExceeded)
	fakes[0].isDiskFailing.Store(true)
	fakes[2].isDiskFailing.Store(false)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

// A prefix of the log does not name the new server, and the failing one alone confirms that prefix.
func TestNewDomainReplacesNoWitnessThatLacksItsEntry(t *testing.T) {
	registry, fakes := startWitnesses(t, "b")
	fakes[1].isDiskFailing.Store(true)
	announceFakeDataServer(t, registry, 3, "c")
	requireRefusal(t, registry, "joining server")

	fakes[1].isDiskFailing.Store(false)
	waitForWitnessCount(t, registry, 3)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
	fakes[1].isDiskFailing.Store(true)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

func TestMinorityOfHungWitnessesBlocksNoChange(t *testing.T) {
	registry, fakes := startWitnesses(t, "b", "c", "d", "e")
	for _, fake := range fakes[:2] {
		fake.diskMutex.Lock()
		t.Cleanup(fake.diskMutex.Unlock)
	}
	for range 10 {
		require.NoError(t, acknowledgeChange(t, registry, time.Minute))
	}
	fakes[2].isDiskFailing.Store(true)
	require.ErrorIs(t, acknowledgeChange(t, registry, refusalTimeout), context.DeadlineExceeded)
}

func TestServerInMaintenanceStopsBeingAWitnessOnlyOnceItKnows(t *testing.T) {
	registry, fakes := startWitnesses(t, "b")
	fakes[1].isDiskFailing.Store(true)
	require.NoError(t, registry.SetPolicy("ds2", PolicyMaintenance))
	require.ErrorIs(t, acknowledgeChange(t, registry, refusalTimeout), context.DeadlineExceeded)
	fakes[1].isDiskFailing.Store(false)
	waitForWitnessCount(t, registry, 1)
	fakes[1].isDiskFailing.Store(true)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))

	require.NoError(t, registry.SetPolicy("ds1", PolicyMaintenance))
	waitUntilWitnessesAreSelected(t, registry)
	fakes[0].isDiskFailing.Store(true)
	requireRefusal(t, registry, "no server stores the change")
	fakes[1].isDiskFailing.Store(false)
	require.NoError(t, acknowledgeChange(t, registry, time.Minute))
}

func TestChangeNeedsTwoServersBesideDomainInMaintenance(t *testing.T) {
	registry, fakes := startWitnesses(t, "a", "b", "b")
	require.NoError(t, registry.SetPolicy("ds3", PolicyMaintenance))
	require.NoError(t, registry.SetPolicy("ds4", PolicyMaintenance))
	require.Eventually(t, registry.HasSpareDomain, time.Minute, time.Millisecond)
	for _, fake := range fakes[1:] {
		fake.isDiskFailing.Store(true)
	}
	require.ErrorIs(t, acknowledgeChange(t, registry, refusalTimeout), context.DeadlineExceeded)
	for _, fake := range fakes[1:] {
		fake.isDiskFailing.Store(false)
		require.NoError(t, acknowledgeChange(t, registry, time.Minute))
		fake.isDiskFailing.Store(true)
	}
}

func TestChangeReachesAllDomainsButAHungOne(t *testing.T) {
	for _, otherDomains := range [][]string{{"b", "c"}, {"b", "c", "d"}} {
		registry, fakes := startWitnesses(t, otherDomains...)
		for _, hung := range fakes {
			previousIndex := registry.config.Leader.GetCommittedIndex()
			countHolders := func() (count int) {
				for _, fake := range fakes {
					if fake != hung {
						fake.diskMutex.Lock()
						if fake.witnessRecord.Tail.GetLast().Index > previousIndex {
							count++
						}
						fake.diskMutex.Unlock()
					}
				}
				return count
			}
			func() {
				hung.diskMutex.Lock()
				defer hung.diskMutex.Unlock()
				require.NoError(t, acknowledgeChange(t, registry, time.Minute))
				require.GreaterOrEqual(t, countHolders(), 2)
				require.Eventually(t, func() bool { return countHolders() == len(otherDomains) }, time.Minute, time.Millisecond)
			}()
		}
		failDisks(fakes[2:])
		require.NoError(t, acknowledgeChange(t, registry, time.Minute), "two domains remain")
		failDisks(fakes[1:])
		requireRefusal(t, registry, "one domain remains")
	}
}
