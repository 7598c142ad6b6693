package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestRecallDeferralDelaysOtherWriterForOneSecond(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	holder := openFile(t, files, "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	other := openFile(t, cluster.NewClient(client.Options{}), "log", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	toCoreFile(holder).SetRecallDeferral(true)
	_, err := holder.Write([]byte("holder,"))
	require.NoError(t, err)

	start := time.Now()
	_, err = other.Write([]byte("other,"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), time.Second)
	require.NoError(t, holder.Close())
	requireContents(t, files, "log", []byte("holder,other,"))
}
