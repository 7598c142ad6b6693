package fuse_test

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// HDF5 in SWMR mode reads like this: it takes no lock, and never opens the file again.
func TestReaderOfUpdatedFileKeepsNoOldData(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writer := openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_RDWR|os.O_SYNC)
	reader := openFile(t, cluster.getPath(1, "file"), os.O_RDONLY)
	const blockSize = 5000
	for round := range coherenceRoundCount {
		// The file grows in every second round.
		expected := generateData(uint64(round), (4+round/2)*blockSize)
		_, err := writer.WriteAt(expected, 0)
		require.NoError(t, err)
		actual := make([]byte, len(expected))
		for offset := 0; offset < len(actual); offset += blockSize {
			_, err = reader.ReadAt(actual[offset:][:blockSize], int64(offset))
			require.NoError(t, err, "round %d, offset %d", round, offset)
		}
		require.True(t, bytes.Equal(expected, actual), "round %d", round)
	}
}

func TestNewModifyTimeImpliesNewData(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writeFile(t, cluster.getPath(0, "file"), "old")
	mapping := mapFile(t, openFile(t, cluster.getPath(1, "file"), os.O_RDONLY), 3, syscall.PROT_READ)
	require.Equal(t, "old", string(mapping))
	writeFile(t, cluster.getPath(0, "file"), "new")
	statFile(t, cluster.getPath(1, "file"))
	require.Equal(t, "new", string(mapping))
}
