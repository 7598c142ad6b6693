package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
)

func TestRestoreKeepsNoRecordOfAClient(t *testing.T) {
	leader := metastoretest.NewLeader(t)
	for _, prefix := range []records.Prefix{
		records.PrefixClient, records.PrefixReclaimable, records.PrefixReplay, records.PrefixInterruptedCreate, records.PrefixExpiredOpens,
	} {
		key := records.MakeKey(prefix, 1)
		var batch metastore.Batch
		batch.Set(key, nil)
		leader.Submit(&batch)
		require.NoError(t, deleteClientRecords(leader))
		_, found, err := leader.Get(key)
		require.NoError(t, err)
		require.False(t, found, "record with prefix %q", prefix)
	}
}
