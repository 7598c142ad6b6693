package kernel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/localcluster/clustertest"
)

func TestQuotaErrorsReachApplications(t *testing.T) {
	runOnVersions(t, clientVersions, func(t *testing.T, g *guest) {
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

func TestQuotaStopsWriterThatNeverSyncs(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{})
		_, err := m.cluster.RunCommand("quota", "set", "/", "--bytes", "1MiB")
		require.NoError(t, err)
		require.Contains(t, m.runScript("dd if=/dev/zero of=reads bs=1M count=200 2>&1 || true"), "Disk quota exceeded")
		t.Log("size of the file:", m.runScript("stat -c %s reads"))
		m.verifyAllFiles()
	})
}
