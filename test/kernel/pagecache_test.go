package kernel

import (
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// Linux attributes the change attribute in the reply to its own change to that change alone.
func TestOwnChangeDoesNotHideWriteOfAnotherClient(t *testing.T) {
	runOnVersions(t, addRelayedVersions([]clientVersion{linux612V42, linux61V42}), func(t *testing.T, g *guest) {
		const blockSize = 4 * kibibyte
		writeAccess := unix.O_WRONLY // It is the only access with which a single open uses layouts.
		if g.version.isRelayed {
			writeAccess = unix.O_RDWR
		}
		initial := generateBytes(1, 3*blockSize)
		foreignBlock := generateBytes(2, blockSize)
		expected := overwriteBytes(initial, 0, foreignBlock)
		// rewriteLastBlock makes a commit that leaves the content as it is.
		rewriteLastBlock := func(t *testing.T, file guestFile) {
			require.NoError(t, file.WriteAndSync(2*blockSize, initial[2*blockSize:]))
		}
		writeForeignBlock := func(t *testing.T, m *mount) {
			file, err := m.cluster.NewClient(client.Options{}).OpenFile(t.Context(), "/"+outputName, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(foreignBlock, 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		readFile := func(t *testing.T, m *mount) []byte { return g.readFile(t, path.Join(m.directory, outputName)) }

		g.runSubtest(t, "only_writer_keeps_its_cache", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{})
			g.writeFile(t, path.Join(m.directory, outputName), initial)
			readFile(t, m)
			g.clearTrace(t)
			file := m.openFile(outputName, writeAccess)
			rewriteLastBlock(t, file)
			rewriteLastBlock(t, file)
			require.NoError(t, file.Close())
			requireEqualBytes(t, initial, readFile(t, m), outputName)
			require.Empty(t, g.readTrace(t).selectEvents(`nfs4_(pnfs_)?read:`))
		})
		g.runSubtest(t, "layout_commit", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{})
			g.writeFile(t, path.Join(m.directory, outputName), initial)
			readFile(t, m)
			file := m.openFile(outputName, writeAccess)
			writeForeignBlock(t, m)
			rewriteLastBlock(t, file)
			rewriteLastBlock(t, file)
			require.NoError(t, file.Close())
			requireEqualBytes(t, expected, readFile(t, m), outputName)
		})
		g.runSubtest(t, "extended_attribute", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{})
			g.writeFile(t, path.Join(m.directory, outputName), initial)
			readFile(t, m)
			file := m.openFile(outputName, unix.O_RDONLY)
			writeForeignBlock(t, m)
			require.NoError(t, file.call("SetXattr", Request{Path: "user.state", Data: []byte("checked")}))
			require.NoError(t, file.Close())
			requireEqualBytes(t, expected, readFile(t, m), outputName)
		})
	})
}
