package cacheguard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLeaseExtensionCoversFilesPagesAndMappings(t *testing.T) {
	const size = 512 << 20
	descriptor, err := unix.MemfdCreate("index", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(descriptor, &status))
	cachedBytesByNode := map[uint64]uint64{status.Ino: size}
	require.Zero(t, EstimateLeaseExtension(status.Dev, cachedBytesByNode, 0))

	for range 32 {
		mapping, err := unix.Mmap(descriptor, 0, size, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	}
	require.Equal(t, 4*time.Second, EstimateLeaseExtension(status.Dev, cachedBytesByNode, 0))

	for index := range uint64(20_000) {
		cachedBytesByNode[status.Ino+1+index] = 0
	}
	require.Equal(t, 16*time.Second, EstimateLeaseExtension(status.Dev, cachedBytesByNode, 0))
}
