package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (f *fixture) fillServers(stores ...object.StoreID) {
	for _, store := range stores {
		f.servers[store].IsFull = true
		f.setState(store, ServerUp)
	}
}

func TestOutageBesideFullServersIsNoLackOfSpace(t *testing.T) {
	for name, f := range map[string]*fixture{"new file": newFixture(t, 2), "existing file": newVerifiedFile(t, 2)} {
		f.fillServers(storeC, storeD)
		f.setState(storeB, ServerDown)
		f.AddWaiter(writer)
		f.requireNoGrant(writer)
		if len(f.Mirrors) > 0 {
			f.runToEnd(true)
			f.requireNoGrant(writer)
		}
		require.Empty(t, f.shortages, name)

		f.setState(storeB, ServerDead)
		f.runToEnd(true)
		_, err := f.requestGrant(writer)
		require.ErrorIs(t, err, ErrNoSpace, name)
	}
}

func TestShortageNamesOnlyServersThatTheWriterLacks(t *testing.T) {
	const dataBytes, freeBytes = 100 << 20, 30 << 20
	f := newVerifiedFile(t, 2)
	f.dataBytes = dataBytes
	f.servers[storeA].FailureDomain, f.servers[storeD].FailureDomain = "host", "host"
	f.servers[storeC].FreeBytes = freeBytes
	f.fillServers(storeB, storeD)
	_, err := f.requestGrant(writer)
	require.ErrorIs(t, err, ErrNoSpace)
	require.Equal(t, []Shortage{{File: f.ID, Writer: writer, GrantEpoch: f.GrantEpoch, DomainCount: 1, Deficits: []Deficit{
		{Store: storeB, Server: f.servers[storeB], Bytes: minimumDeficitBytes},
		{Store: storeC, Server: f.servers[storeC], Bytes: dataBytes*3/2 + minimumDeficitBytes - freeBytes},
	}}}, f.shortages)
}

func TestWriterContinuesWithoutFullThirdMirror(t *testing.T) {
	f := newVerifiedFile(t, 3)
	f.fillServers(storeC, storeD)
	f.requireNoGrant(writer)
	require.Equal(t, []object.StoreID{storeA, storeB}, listStores(f.resumeWriter().Mirrors))
	f.appendTo(storeA, storeB)
	f.ReturnIntent(writer)
	require.Equal(t, BlockedByNoTarget, f.runToEnd(true).Blocker.Cause)

	f.servers[storeC].IsFull = false
	f.requireRepairedOn(storeA, storeB, storeC)
}

func TestFreedSpaceResumesRepairOfOpenFile(t *testing.T) {
	f := newVerifiedFile(t, 3)
	f.statuses[storeA].DataBlockCount = 2
	f.servers[storeD].FreeBytes = object.BlockSize
	f.setState(storeC, ServerDead)
	f.resumeWriter()
	require.Equal(t, ActionNone, f.planPastWaits().Kind)

	f.servers[storeD].FreeBytes = 2 * minimumDeficitBytes
	require.Equal(t, BlockedByRecall, f.planPastWaits().Blocker.Cause)
}
