package delegation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

const (
	writerKey clientstate.Key = iota
	responsiveKey
	unreachableKey
	silentKey
)

const recallLatency = time.Millisecond

var testSubject = Subject{Directory: 7, Name: "name"}

func recallByKey(ctx context.Context, client clientstate.Key, _ Subject) error {
	switch client {
	case unreachableKey:
		return errors.New("no connection")
	case silentKey:
		<-ctx.Done()
		return ctx.Err()
	}
	time.Sleep(recallLatency)
	return nil
}

// runWithTable runs test on a fake clock, after the delegations of earlier terms have expired.
func runWithTable(t *testing.T, test func(*testing.T, *Table)) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(recallByKey)
		time.Sleep(Duration)
		test(t, table)
	})
}

func measureChangeDelay(table *Table, subject Subject) time.Duration {
	start := time.Now()
	table.BeginChange(writerKey, subject)
	table.EndChange(subject)
	return time.Since(start)
}

func TestChangeWaitsForDelegationsOfEarlierTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(recallByKey)
		require.Equal(t, Duration, measureChangeDelay(table, testSubject))
		require.Zero(t, measureChangeDelay(table, testSubject))
	})
}

func TestConcurrentChangesWaitForReturnOrExpiry(t *testing.T) {
	for client, expected := range map[clientstate.Key]time.Duration{
		writerKey: 0, responsiveKey: recallLatency, unreachableKey: Duration, silentKey: Duration,
	} {
		runWithTable(t, func(t *testing.T, table *Table) {
			require.True(t, table.Grant(client, testSubject))
			table.RemoveExpired()
			require.Zero(t, measureChangeDelay(table, Subject{Directory: testSubject.Directory}))
			var delays [2]time.Duration
			var changes sync.WaitGroup
			for index := range delays {
				changes.Go(func() { delays[index] = measureChangeDelay(table, testSubject) })
			}
			changes.Wait()
			require.Equal(t, [2]time.Duration{expected, expected}, delays, "client %d", client)
		})
	}
}

func TestNothingIsGrantedDuringChangeOrSoonAfterRecall(t *testing.T) {
	runWithTable(t, func(t *testing.T, table *Table) {
		table.BeginChange(writerKey, testSubject)
		table.RemoveExpired()
		require.False(t, table.Grant(responsiveKey, testSubject))
		table.EndChange(testSubject)
		require.True(t, table.Grant(responsiveKey, testSubject))
		measureChangeDelay(table, testSubject)
		table.RemoveExpired()
		require.False(t, table.Grant(responsiveKey, testSubject))
		time.Sleep(refusalPeriod)
		require.True(t, table.Grant(responsiveKey, testSubject))
	})
}

func TestFullTableRefusesUntilDelegationsExpire(t *testing.T) {
	runWithTable(t, func(t *testing.T, table *Table) {
		for client := range clientstate.Key(maxHolderCount) {
			require.True(t, table.Grant(client, testSubject))
		}
		require.False(t, table.Grant(maxHolderCount, testSubject))
		for index := 1; index < maxSubjectsPerShard; index++ {
			require.True(t, table.Grant(responsiveKey, Subject{testSubject.Directory, fmt.Sprint(index)}))
		}
		further := Subject{Directory: testSubject.Directory}
		require.False(t, table.Grant(responsiveKey, further))
		time.Sleep(SweepInterval)
		table.RemoveExpired()
		require.True(t, table.Grant(responsiveKey, further))
		require.True(t, table.Grant(maxHolderCount, testSubject))
	})
}
