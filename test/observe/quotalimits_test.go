package observe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestQuotaSetKeepsTheOmittedLimit(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	setLimit := func(flag, value string) admin.QuotaAmount {
		runCommand(t, cluster, "quota", "set", "/", flag, value)
		quotas, err := cluster.Admin().ListQuotas(harness.NewContext(t))
		require.NoError(t, err)
		return quotas[0].Limit
	}
	require.Equal(t, admin.QuotaAmount{FileCount: 10}, setLimit("--files", "10"))
	require.Equal(t, admin.QuotaAmount{Bytes: 1024, FileCount: 10}, setLimit("--bytes", "1KiB"))
	require.Equal(t, admin.QuotaAmount{Bytes: 1024}, setLimit("--files", "0"))
}
