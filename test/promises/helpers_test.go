package promises

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	blockSize = object.BlockSize
	// shortPeriod is a lease or grace period whose expiry a test waits for.
	shortPeriod = 4 * time.Second
	// longPeriod never expires during a test.
	longPeriod = 10 * time.Minute
	// observationPeriod is how long a test watches for an event that must not occur.
	observationPeriod = 2 * time.Second
)

// savedContent is the saved data of the files that scripted clients write.
var savedContent = harness.GenerateData(1, 16*blockSize+100)

// divergeMirror appends unsaved data to one mirror of a file that holds
// savedContent, as a writer does whose other writes fail. It returns that
// mirror's content.
func divergeMirror(cluster *harness.Cluster, mirror harness.Mirror) []byte {
	unsaved := harness.GenerateData(2, blockSize)
	cluster.WriteMirrors([]harness.Mirror{mirror}, uint64(len(savedContent)), unsaved)
	return slices.Concat(savedContent, unsaved)
}

// requireRepaired requires that the data servers saw a repair of file in the
// right order, and that its mirrors are identical and start with saved.
func requireRepaired(t *testing.T, cluster *harness.Cluster, file object.FileID, saved []byte) {
	t.Helper()
	events := cluster.ReadEvents().SelectFile(file)
	require.NotEmpty(t, events.SelectKind(eventlog.KindRepairFence), "file %d was not repaired", file)
	require.NoError(t, events.CheckRepairOrder())
	require.True(t, bytes.HasPrefix(cluster.ReadIdenticalMirrors(file), saved), "file %d lost saved data", file)
}

// requireLeftAlone requires that no data server saw a repair fence or a copy for file.
func requireLeftAlone(t *testing.T, events harness.Events, file object.FileID) {
	t.Helper()
	require.Empty(t, events.SelectFile(file), "clean file %d was not left alone", file)
}

// requireFenced requires that every mirror refuses a write with its filehandle.
func requireFenced(t *testing.T, cluster *harness.Cluster, mirrors []harness.Mirror) {
	t.Helper()
	for _, mirror := range mirrors {
		err := cluster.TryWriteMirror(harness.NewContext(t), mirror, 0, []byte("stale write"))
		require.True(t, isRefusal(err), "old filehandle is not fenced on %s: write result %v", mirror.Address, err)
	}
}

// isRefusal reports whether a data server rejected a filehandle as fenced or expired.
func isRefusal(err error) bool {
	return errors.Is(err, nfs3.ErrAccess) || errors.Is(err, nfs3.ErrStale)
}
