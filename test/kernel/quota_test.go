package kernel

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestQuotaErrorsReachApplications(t *testing.T) {
	runOnVersions(t, addRelayedVersions(clientVersions), func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{})
		m.runScript("mkdir -p project/run")
		_, err := m.cluster.RunCommand("quota", "set", "/project", "--bytes", "1MiB")
		require.NoError(t, err)
		const writeScript = "dd if=/dev/urandom of=project/run/reads bs=64k count=1000 oflag=sync 2>&1 || true"
		require.Contains(t, m.runScript(writeScript), "Disk quota exceeded")
		require.Contains(t, m.runScript("dd if=/dev/urandom of=project/more bs=4k count=1 2>&1 || true"), "Disk quota exceeded")

		// The rename gives EXDEV, so mv copies the directory and then removes it.
		require.Equal(t, m.runScript("md5sum <project/run/reads"), m.runScript("mv project/run run && md5sum <run/reads"))
		// The file is a new one, because Linux can repeat the old error of project/more to its next writer.
		require.Equal(t, "saved", m.runScript("echo saved >project/new && cat project/new"))
		m.verifyAllFiles()
	})
}

// Without periodic writeback, a writer that calls only fdatasync sends no LAYOUTCOMMIT.
func TestQuotaStopsWriterThatNeverCommits(t *testing.T) {
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		g.suspendWriteBack(t)
		m := g.mountNewCluster(t, clustertest.Options{})
		_, err := m.cluster.RunCommand("quota", "set", "/", "--bytes", "1MiB")
		require.NoError(t, err)
		file, block := m.openFile("reads", unix.O_WRONLY|unix.O_CREAT), generateBytes(1, 64*kibibyte)
		offset := 0
		savedLength := 0
		// A data server can only cause EIO. The recall follows, and the next layout is refused.
		waitUntil(t, "a write fails at the metadata server", func() bool {
			if err = file.Write(offset, block); err == nil {
				err = file.SyncData()
			}
			offset += len(block)
			if err == nil {
				require.Equal(t, savedLength+len(block), offset, "a write succeeded after a failed one")
				savedLength = offset
			}
			return err != nil && (g.version.isRelayed || !errors.Is(err, unix.EIO))
		})
		require.ErrorContains(t, err, unix.EDQUOT.Error())
		t.Log("bytes written:", savedLength)
		_ = file.Close() // Linux can repeat the error.
		requireEqualBytes(t, bytes.Repeat(block, savedLength/len(block)), m.readMirrors("reads")[:savedLength], "saved part of reads")
		m.verifyAllFiles()
	})
}
