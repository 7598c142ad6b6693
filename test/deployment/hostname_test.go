package deployment

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestClusterRunsWithHostNameOfMember(t *testing.T) {
	t.Parallel()
	clustertest.AcquireSlot(t)
	s := &site{t: t, executable: clustertest.GetExecutable(t), directory: t.TempDir(), host: createNetworkNamespace(t)}
	for _, invalid := range []string{"localhost:2049", "192.0.2", "0.0.0.0", "a b", "a,a,b"} {
		output, err := s.host.newCommand(s.executable, "init", s.directory, "--mds", invalid).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "expected the name or IP address")
	}
	s.startMembers(1, "init", s.directory, "--state-directory", s.directory, "--mds", "localhost")
	s.startTwoDataServers()
	s.mustRunCommand("cp", filepath.Join(s.directory, "mirrorfs.toml"), "mirrorfs:/file")
	s.mustRunCommand("verify", "/file")
}
