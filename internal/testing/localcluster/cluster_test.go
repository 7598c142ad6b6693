package localcluster

import (
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createCluster(t *testing.T, config Config) *Cluster {
	cluster, err := Create(t.TempDir(), config, Options{})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

func TestConcurrentClustersGetDisjointPortsOutsideEphemeralRange(t *testing.T) {
	const allocatorCount, blockCount = 8, 3
	results := make([]portBlocks, allocatorCount)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			blocks, markers, err := allocatePortBlocks(blockCount)
			assert.NoError(t, err)
			t.Cleanup(func() { closeFiles(markers) })
			results[index] = blocks
		})
	}
	group.Wait()
	firstEphemeralPort, lastEphemeralPort := readEphemeralPortRange()
	isAllocated := make(map[int]bool)
	for _, blocks := range results {
		for _, firstPort := range blocks {
			require.True(t, firstPort+portBlockSize <= firstEphemeralPort || firstPort > lastEphemeralPort, "block %d", firstPort)
			isAllocated[firstPort] = true
		}
	}
	require.Len(t, isAllocated, allocatorCount*blockCount)
}

func TestPortBlockStaysReservedWhileAnyHolderRemains(t *testing.T) {
	blocks, firstMarkers, err := allocatePortBlocks(1)
	require.NoError(t, err)
	secondMarkers, err := blocks.bindMarkers()
	require.NoError(t, err)
	defer closeFiles(secondMarkers)
	closeFiles(firstMarkers)
	_, err = bindMarker(blocks[0], true)
	require.ErrorContains(t, err, "address already in use")
}

func TestNewClustersAvoidPortsOfStoppedClusterUntilItsRemoval(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	stopped := createCluster(t, Config{DataServerCount: 90})
	stopped.Close()
	stoppedBlocks := stopped.description.PortBlocks
	firstEphemeralPort, lastEphemeralPort := readEphemeralPortRange()
	candidates := slices.DeleteFunc(listCandidateBlocks(), func(firstPort int) bool {
		return firstPort+portBlockSize > firstEphemeralPort && firstPort <= lastEphemeralPort
	})
	require.ElementsMatch(t, stoppedBlocks, candidates[len(candidates)-len(stoppedBlocks):])

	require.NoError(t, os.RemoveAll(stopped.Directory()))
	require.False(t, slices.ContainsFunc(stoppedBlocks, isBlockClaimed))
}

func TestAddingDataServersKeepsExistingAddresses(t *testing.T) {
	cluster := createCluster(t, Config{MDSMemberCount: 3})
	expectedNodes := cluster.Nodes()
	require.NoError(t, cluster.Reconfigure(Config{MDSMemberCount: 3, DataServerCount: 90, GracePeriod: time.Second}))

	reopened, err := Open(cluster.Directory(), Options{})
	require.NoError(t, err)
	require.Equal(t, time.Second, reopened.Config().GracePeriod)
	require.Equal(t, expectedNodes, reopened.Nodes()[:len(expectedNodes)])
	isUsed := make(map[string]bool)
	for _, node := range reopened.NodesOfKind(KindDS) {
		isUsed[node.NFSAddress], isUsed[node.ControlAddress] = true, true
	}
	require.Len(t, isUsed, 2*90)
}

func TestReconfigureRefusesChangesThatLoseData(t *testing.T) {
	cluster := createCluster(t, Config{})
	require.ErrorContains(t, cluster.Reconfigure(Config{DataServerCount: 5}), "cannot decrease from 6 to 5")
	require.ErrorContains(t, cluster.Reconfigure(Config{MDSMemberCount: 3}), "cannot change from 1 to 3")
}

func TestStoppedClusterMovesOnlyIfItsPortIsTaken(t *testing.T) {
	cluster := createCluster(t, Config{})
	originalAddresses := cluster.MDSAddresses()
	require.NoError(t, cluster.replaceOccupiedPorts())
	require.Equal(t, originalAddresses, cluster.MDSAddresses())

	listener, err := net.Listen("tcp", originalAddresses[0])
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, cluster.replaceOccupiedPorts())
	require.NotEqual(t, originalAddresses, cluster.MDSAddresses())
}

func TestCreateKeepsExistingCluster(t *testing.T) {
	cluster := createCluster(t, Config{})
	_, err := Create(cluster.Directory(), Config{}, Options{})
	require.ErrorIs(t, err, fs.ErrExist)
}

func TestOpenRefusesMissingAndNewerDescription(t *testing.T) {
	directory := t.TempDir()
	_, err := Open(directory, Options{})
	require.ErrorIs(t, err, ErrNoCluster)
	require.NoError(t, os.WriteFile(filepath.Join(directory, descriptionFileName), []byte(`{"config": 1, "version": 2}`), 0o644))
	_, err = Open(directory, Options{})
	require.ErrorContains(t, err, "format version 2 is newer")
}

func TestStartReportsLogOfNodeThatExits(t *testing.T) {
	script := filepath.Join(t.TempDir(), "failing-node")
	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\necho disk is read-only >&2\nexit 1\n"), 0o755))
	cluster, err := Create(t.TempDir(), Config{DataServerCount: 2}, Options{Executable: script})
	require.NoError(t, err)
	defer cluster.Close()
	require.ErrorContains(t, cluster.Start(t.Context()), "disk is read-only")
}
