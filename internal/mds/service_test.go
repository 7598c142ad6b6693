package mds

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
)

// An undecodable record fails the start at the step at which the end of a term has failed it.
func TestFailedStartOfTermLeavesItsGoroutinesTheirService(t *testing.T) {
	// With one thread, those goroutines begin only after the failure.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	store, leader := metastoretest.OpenLeader(t, t.TempDir())
	var batch metastore.Batch
	batch.Set(records.MakeKey(records.PrefixReleasedReceiver, 1), []byte{0xff})
	leader.Submit(&batch)
	config := Config{Key: clusterkey.Generate(), watchMembership: store.WatchMembership}
	config.applyDefaults()
	for range 20 {
		ctx, endTerm := context.WithCancelCause(t.Context())
		_, err := startService(ctx, config, store, leader, endTerm)
		require.Error(t, err)
		runtime.Gosched()
		endTerm(err)
	}
}
