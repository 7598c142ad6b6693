package ds

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func TestSavedLogPositionSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := startServer(t, Config{FileSystem: disk})
	expected := s.sendProbe().History
	expected.Index += 100
	require.NoError(t, s.control.SavePosition(t.Context(), control.PositionRequest{Header: s.getHeader(), History: expected}))
	restarted := startUnadmittedServer(t, Config{FileSystem: disk.CrashClone(vfs.CrashCloneCfg{}), Directory: s.config.Directory})
	require.Equal(t, expected, restarted.identity.History)
}
