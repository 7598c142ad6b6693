package serverregistry

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newRestartedRegistry has the stores 0 to serverCount-1. Each began its run 3 at sequence number 10.
func newRestartedRegistry(t testing.TB, serverCount object.StoreID) *Registry {
	registry := &Registry{config: Config{Leader: metastoretest.NewLeader(t)}, ctx: t.Context()}
	registry.changed.Store(new(make(chan struct{})))
	set := &serverSet{byStore: map[object.StoreID]*server{}}
	registry.servers.Store(set)
	for store := range serverCount {
		set.byStore[store] = newServer(registry, serverRecord{
			Store: store, Name: "ds00", NFSAddress: "192.0.2.1:2050", ControlAddress: "192.0.2.1:7402",
			Boot: 3, PreviousBoot: 2, BootSequence: 10, Sequence: 12,
		})
	}
	return registry
}

func TestReceiptIsStoredOrComparedWithBootSequence(t *testing.T) {
	registry := newRestartedRegistry(t, 1)
	for _, receipt := range []struct {
		boot        object.BootID
		sequence    uint64
		isConfirmed bool
	}{{3, 20, true}, {3, 15, true}, {2, 10, true}, {2, 11, false}, {2, 30, false}, {1, 5, false}} {
		require.Equal(t, receipt.isConfirmed, registry.RecordReceipt(0, receipt.boot, receipt.sequence), "%+v", receipt)
	}
	require.EqualValues(t, 20, registry.findServer(0).receiptSequence.GetValue())
}

func TestRecordedSequenceCoversConfirmedReceiptBeforeFirstProbe(t *testing.T) {
	registry := newRestartedRegistry(t, 1)
	restarted := registry.findServer(0)
	require.NoError(t, restarted.updateRecordWithReceipts(func(record *serverRecord) { record.beginRun(4, 28) }))
	require.True(t, registry.RecordReceipt(0, 3, 28))
	stored, err := loadServerRecords(registry.config.Leader)
	require.NoError(t, err)
	require.EqualValues(t, 28, stored[0].Sequence)
}

func TestReceiptOfEarlierRunIsConfirmedUpToTheLowestLaterBootSequence(t *testing.T) {
	registry := newRestartedRegistry(t, 1)
	beginRun := func(boot object.BootID, bootSequence uint64) {
		require.NoError(t, registry.findServer(0).updateRecordWithReceipts(func(record *serverRecord) { record.beginRun(boot, bootSequence) }))
		stored, err := loadServerRecords(registry.config.Leader)
		require.NoError(t, err)
		require.Equal(t, registry.findServer(0).record, stored[0])
	}
	for boot := object.BootID(4); boot < 4+maxEarlierRunCount; boot++ {
		beginRun(boot, 10*uint64(boot))
	}
	require.True(t, registry.RecordReceipt(0, 2, 10))
	require.False(t, registry.RecordReceipt(0, 2, 11), "the next run has used that number again")
	require.True(t, registry.RecordReceipt(0, 3, 40))
	beginRun(100, 35)
	beginRun(101, 500)
	require.True(t, registry.RecordReceipt(0, 5, 35))
	require.False(t, registry.RecordReceipt(0, 5, 36), "a rollback has lost that write")
}

// BenchmarkRecordReceipt includes the log and the database, with one log entry for 90 receipts.
func BenchmarkRecordReceipt(b *testing.B) {
	const serverCount = 90
	registry := newRestartedRegistry(b, serverCount)
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for sequence := uint64(20); b.Loop(); sequence++ {
		registry.RecordReceipt(object.StoreID(sequence%serverCount), 3, sequence)
		if sequence%serverCount == 0 {
			registry.findServer(0).submitRecord()
			require.NoError(b, registry.config.Leader.WaitDurable(b.Context()))
		}
	}
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
}
