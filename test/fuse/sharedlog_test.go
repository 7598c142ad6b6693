package fuse_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestAppendsSurviveAnotherHostsHeaderUpdates(t *testing.T) {
	c := startCluster(t, clustertest.Options{})
	writeFile(t, c.getPath(0, "log"), "00000000\n")
	header := openFile(t, c.getPath(0, "log"), os.O_WRONLY)
	firstLog := openFile(t, c.getPath(0, "log"), os.O_WRONLY|os.O_APPEND)
	secondLog := openFile(t, c.getPath(1, "log"), os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	harness.CheckSharedLog(t, header, firstLog, secondLog, func() string { return readFile(t, c.getPath(1, "log")) })
	require.NoError(t, header.Close())
}
