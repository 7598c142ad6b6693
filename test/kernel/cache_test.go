package kernel

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestCachingClientSeesEachChangeOfLinuxHost(t *testing.T) {
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		m := g.mountWithoutOptions(t, clustertest.Options{})
		files := m.cluster.NewClient(client.Options{CachesDirectories: true})
		_, err := files.Lookup(t.Context(), files.Root(), outputName)
		require.ErrorIs(t, err, unix.ENOENT)
		for size := kibibyte; size <= 20*kibibyte; size += kibibyte {
			expected := generateBytes(byte(size/kibibyte), size)
			written := m.openFile(outputName, unix.O_WRONLY|unix.O_CREAT)
			require.NoError(t, written.Write(0, expected))
			require.NoError(t, written.Close())
			// The later passes fill the cache, once Linux has sent its CLOSE.
			for range 10 {
				attributes, err := files.Lookup(t.Context(), files.Root(), outputName)
				require.NoError(t, err)
				require.EqualValues(t, size, attributes.Size)
				file, err := files.OpenHandle(t.Context(), attributes.Handle, os.O_RDONLY)
				require.NoError(t, err)
				actual, err := io.ReadAll(file)
				require.NoError(t, err)
				requireEqualBytes(t, expected, actual, outputName)
				require.NoError(t, file.Close())
			}
		}
	})
}
