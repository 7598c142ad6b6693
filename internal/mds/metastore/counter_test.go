package metastore

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCounterMatchesTheBatchesThatSurvivePowerLoss(t *testing.T) {
	const writerCount, batchCount = 8, 500
	disk := vfs.NewCrashableMem()
	_, leader := openTestLeader(t, buildTestConfig(disk))
	counter, err := leader.LoadCounter([]byte("count"))
	require.NoError(t, err)
	var writers sync.WaitGroup
	crashedDisks := make([]vfs.FS, writerCount)
	for writer := range writerCount {
		writers.Go(func() {
			for index := range batchCount {
				var batch Batch
				batch.Set(fmt.Appendf(nil, "k%d-%d", writer, index), nil)
				leader.SubmitWithDelta(&batch, counter, 1)
				if index == (writer+1)*batchCount/(writerCount+1) && leader.WaitDurable(t.Context()) == nil {
					crashedDisks[writer] = disk.CrashClone(vfs.CrashCloneCfg{})
				}
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, writerCount*batchCount, counter.GetValue())
	for _, crashed := range crashedDisks {
		_, leader := openTestLeader(t, buildTestConfig(crashed))
		var keyCount int64
		require.NoError(t, leader.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { keyCount++; return true }))
		counter, err := leader.LoadCounter([]byte("count"))
		require.NoError(t, err)
		require.Positive(t, keyCount)
		require.Equal(t, keyCount, counter.GetValue())
	}
}
