package usage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestReportHoldsOperationsSincePreviousReport(t *testing.T) {
	var table Table
	table.RecordOperation(Operation{Account: 9}, time.Hour)
	require.Zero(t, table.TakeReport().Interval)
	table.RecordOperation(Operation{Account: 7, BytesRead: 10}, 3*time.Second)
	table.RecordOperation(Operation{Account: 7, BytesWritten: 20}, time.Second)
	report := table.TakeReport()
	require.Positive(t, report.Interval)
	expected := Counts{OperationCount: 2, BytesRead: 10, BytesWritten: 20, TotalDuration: 4 * time.Second, MaxDuration: 3 * time.Second}
	require.Equal(t, []Entry{{7, expected}}, report.Entries)
}

func TestFullTableIsBoundedAndKeepsTotals(t *testing.T) {
	const accountCount = 3 * maxEntryCount
	var table Table
	for index := range accountCount {
		table.RecordOperation(Operation{Account: Account(index + 1)}, time.Second)
	}
	var decoded Report
	require.NoError(t, xdr.Unmarshal(xdr.Marshal(new(table.TakeReport())), &decoded))
	require.Len(t, decoded.Entries, maxEntryCount)
	var total Counts
	for _, entry := range decoded.Entries {
		total.Add(entry.Counts)
	}
	require.EqualValues(t, accountCount, total.OperationCount)
}

func BenchmarkRecordOperation(b *testing.B) {
	const clientCount = 1200
	var table Table
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			table.RecordOperation(Operation{Account: Account(rand.Uint32N(clientCount))}, time.Millisecond)
		}
	})
}
