package scenarios

import (
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// An unprivileged user's writer is cut off from the MDS with an unsaved overwrite, and another client then changes the attributes.
func TestLateCommitUndoesOnlyAttributesThatPrecedeItsWrite(t *testing.T) {
	t.Parallel()
	const plainMode, setIDMode = fs.FileMode(0o777), 0o777 | fs.ModeSetuid
	content := generateData(1, 64)
	explicitTime := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct {
		initialMode, newMode, expectedMode fs.FileMode
		isWriteBlocked, restartsMDS        bool
	}{
		"write before the change":      {initialMode: plainMode, newMode: setIDMode, expectedMode: setIDMode},
		"restart before the commit":    {initialMode: plainMode, newMode: setIDMode, expectedMode: setIDMode, restartsMDS: true},
		"write lands after the change": {initialMode: plainMode, newMode: setIDMode, expectedMode: plainMode, isWriteBlocked: true},
		// A known issue: the request equals that of a chmod which only copies the bit from an earlier stat.
		"chmod repeats the bit":        {initialMode: setIDMode, newMode: setIDMode, expectedMode: plainMode},
		"bit was set before the write": {initialMode: setIDMode, expectedMode: plainMode},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			c.saveFiles(contentByPath{"log": nil})
			require.NoError(t, c.client.Chmod(c.newContext(), "log", test.initialMode))
			// This grant to root keeps a set-ID bit, and the user's open shares it.
			writer := newLogWriter(t, c, "writer", os.O_WRONLY)
			writer.saveString("old")
			file, err := writer.client.OpenFile(client.WithCredentials(c.newContext(), client.Credentials{UID: 5001, GID: 5001}), "log", os.O_WRONLY, 0)
			require.NoError(t, err)
			require.NoError(t, writer.Close())

			addresses := c.MDSAddresses()
			if test.isWriteBlocked {
				addresses = append(addresses, c.listDataAddresses()...)
			}
			writer.Block(addresses...)
			_, err = file.WriteAt(content, 0)
			require.NoError(t, err)
			if !test.isWriteBlocked {
				waitForStoredBytes(t, c.getNode("ds0").Directory, content)
				waitForStoredBytes(t, c.getNode("ds1").Directory, content)
			}
			if test.newMode != 0 {
				require.NoError(t, c.client.Chmod(c.newContext(), "log", test.newMode))
			}
			require.NoError(t, c.client.Chtimes(c.newContext(), "log", explicitTime, explicitTime))
			if test.restartsMDS {
				c.RestartMDS()
			}
			writer.Restore(addresses...)
			require.NoError(t, file.Close())

			require.Equal(t, string(content), readLogFile(t, c))
			info, err := c.client.Stat(c.newContext(), "log")
			require.NoError(t, err)
			require.Equal(t, test.expectedMode, info.Mode())
			require.Equal(t, !test.isWriteBlocked, info.ModTime().Equal(explicitTime), "the mtime is %v", info.ModTime())
		})
	}
}

func TestCommitLayoutOfSetIDFilePermitsNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.saveFiles(contentByPath{"log": []byte("old")})
	require.NoError(t, c.client.Chmod(c.newContext(), "log", 0o777|fs.ModeSetuid))
	file := c.NewScriptedNativeClient("writer").OpenFile("log")
	file.GetCommitLayout()
	for _, mirror := range file.Mirrors {
		require.ErrorIs(t, c.TryWriteMirror(c.newContext(), mirror, 0, []byte("new")), nfs3.ErrAccess)
	}
}
