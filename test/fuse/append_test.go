package fuse_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestAppendsOfHostsStayAtomicAcrossServerKills(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{DataServerCount: 5, MountCount: writerCount})
	stopPath := t.TempDir() + "/stop"
	writeFile(t, cluster.getPath(0, "file"), "")
	const script = `count=0
		until [ -e "$1" ]; do echo "$2 $count"; count=$((count + 1)); done >>"$0"
		echo "$count"`
	var writers [writerCount]*program
	for index := range writers {
		writers[index] = startProgram(t, "bash", "-ec", script, cluster.getPath(index, "file"), stopPath, fmt.Sprint(index))
	}
	waitForAppends := func() {
		size := statFile(t, cluster.getPath(0, "file")).Size
		waitUntil(t, "the file has grown", func() bool { return statFile(t, cluster.getPath(0, "file")).Size > size+500 })
	}
	for range 2 {
		waitForAppends()
		cluster.RestartNode("mds0")
		waitForAppends()
		require.NoError(t, cluster.KillNode(cluster.getFirstMirrorServer("/file")))
	}
	waitForAppends()
	require.NoError(t, os.WriteFile(stopPath, nil, 0o644))
	var expectedCounts, actualCounts [writerCount]int
	for index, writer := range writers {
		writer.output.Scan()
		require.NoError(t, writer.waitForExit())
		_, err := fmt.Sscan(writer.output.Text(), &expectedCounts[index])
		require.NoError(t, err)
	}
	for line := range strings.Lines(readFile(t, cluster.getPath(0, "file"))) {
		index := int(line[0] - '0')
		require.Less(t, index, writerCount, "line %q", line)
		require.Equal(t, fmt.Sprintln(index, actualCounts[index]), line)
		actualCounts[index]++
	}
	require.Equal(t, expectedCounts, actualCounts)
}
