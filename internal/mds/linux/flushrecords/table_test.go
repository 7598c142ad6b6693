package flushrecords

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestLoadRemovesOnlyTheRecordsOfDeletedFiles(t *testing.T) {
	const existingFile, deletedFile object.FileID = 10, 11
	const writer clientstate.Key = 7
	expectedCheckpoint := flushbarrier.Checkpoint{Remaining: 3 * time.Second, HasDelayedFlush: true}
	leader := metastoretest.NewLeader(t)
	logger := slog.New(slog.DiscardHandler)
	table := NewTable(leader, logger)
	for _, file := range []object.FileID{existingFile, deletedFile} {
		table.StoreMark(file, writer, expectedCheckpoint)
		table.RecordLoss(file)
	}

	// The second load accepts every file, so it shows what the first one has left in the store.
	for _, errorByFile := range []map[object.FileID]error{{deletedFile: syscall.ESTALE}, nil} {
		checkFile := func(file object.FileID) error { return errorByFile[file] }
		table = NewTable(leader, logger)
		require.NoError(t, table.Load(checkFile, func(file object.FileID, client clientstate.Key, checkpoint flushbarrier.Checkpoint) error {
			require.Equal(t, writer, client)
			require.Equal(t, expectedCheckpoint, checkpoint)
			return checkFile(file)
		}))
		pending, lost := table.ListFiles()
		require.Equal(t, []object.FileID{existingFile}, pending)
		require.Equal(t, []object.FileID{existingFile}, lost)
	}
}
