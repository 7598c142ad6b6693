package fuse_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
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

func TestHeaderIsNeverVisibleBeforeItsRecords(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const headerSize, recordSize, recordCount = 8, 400, 200
	writeFile(t, cluster.getPath(0, "file"), string(make([]byte, headerSize)))
	writer := openFile(t, cluster.getPath(0, "file"), os.O_RDWR)
	reader := openFile(t, cluster.getPath(1, "file"), os.O_RDONLY)
	records := generateData(1, recordSize*recordCount)
	var verifiedSize atomic.Int64
	repeatDuring(t, func() error {
		header := make([]byte, headerSize)
		if _, err := reader.ReadAt(header, 0); err != nil {
			return err
		}
		actual := make([]byte, binary.BigEndian.Uint64(header))
		if count, _ := reader.ReadAt(actual, headerSize); !bytes.Equal(actual[:count], records[:len(actual)]) {
			return fmt.Errorf("the header announces %d bytes; the %d bytes read differ from them", len(actual), count)
		}
		verifiedSize.Store(int64(len(actual)))
		return nil
	}, func() {
		for offset := int64(0); offset < int64(len(records)); offset += recordSize {
			_, err := writer.WriteAt(records[offset:][:recordSize], headerSize+offset)
			require.NoError(t, err)
			_, err = writer.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(offset+recordSize)), 0)
			require.NoError(t, err)
		}
		require.NoError(t, writer.Sync())
		waitUntil(t, "the reader has verified all records", func() bool { return verifiedSize.Load() == int64(len(records)) })
	})
}
