package accounting

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

// formerClients names every client, and gives none a lease.
type formerClients struct{}

func (formerClients) HasClient(clientstate.Key) bool             { return false }
func (formerClients) GetOwnerID(key clientstate.Key) string      { return fmt.Sprintf("host-%d", key) }
func (c formerClients) GetClientName(key clientstate.Key) string { return c.GetOwnerID(key) }

func TestLedgerIsBoundedAndForgetsFormerClients(t *testing.T) {
	ledger := NewLedger(formerClients{})
	for uid := range uint32(maxClientAccountCount) {
		require.Equal(t, usage.ComputeAccount("host-1", uid), ledger.GetClient(1).GetAccount(uid))
	}
	require.Equal(t, usage.Unattributed, ledger.GetClient(1).GetAccount(maxClientAccountCount))
	ledger.RemoveFormerClients()
	require.Len(t, ledger.listOwners(), maxClientAccountCount)
	ledger.RemoveFormerClients()
	require.Empty(t, ledger.listOwners())
	require.Zero(t, ledger.accountCount.Load())
}

func TestHashCollisionHasNoOwner(t *testing.T) {
	ledger := NewLedger(formerClients{})
	keyByAccount := map[usage.Account]clientstate.Key{}
	for key := clientstate.Key(1); ; key++ {
		account := usage.ComputeAccount(formerClients{}.GetOwnerID(key), 0)
		if other, found := keyByAccount[account]; found {
			require.Equal(t, ledger.GetClient(other).GetAccount(0), ledger.GetClient(key).GetAccount(0))
			break
		}
		keyByAccount[account] = key
	}
	require.Empty(t, ledger.listOwners())
}

func TestSampleOmitsOldRequestsAndCountsMissingServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := NewLedger(formerClients{})
		account := ledger.GetClient(1).GetAccount(1000)
		ledger.RecordOperation(usage.Operation{Account: account}, time.Second)
		entries := []usage.Entry{{Account: account, Counts: usage.Counts{BytesRead: 100}}, {Account: account + 1, Counts: usage.Counts{BytesRead: 8}}}
		sampler := Sampler{Ledger: ledger, TakeServerReports: func(context.Context) []usage.Report {
			return []usage.Report{{Interval: 2 * time.Second, Entries: entries}, {Interval: time.Hour, Entries: entries}, {}}
		}}
		sample := sampler.TakeSample()
		require.Equal(t, map[Owner]*Load{{"host-1", 1000}: {Data: Rates{BytesRead: 50}}}, sample.LoadByOwner)
		require.Equal(t, Load{Data: Rates{BytesRead: 4}}, sample.Unattributed)
		require.Equal(t, 2, sample.MissingServerCount)
	})
}
