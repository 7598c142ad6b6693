package ds

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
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

func TestWitnessCallOnNewConnectionAdvancesThePositionOnlyAfterAProbe(t *testing.T) {
	s := startServer(t, Config{})
	initial := s.sendProbe().History
	connection := s.dialControl()
	committed := witness.Position{Term: initial.Term, Index: initial.Index + 100}
	for _, expectedIndex := range []uint64{initial.Index, committed.Index} {
		_, err := connection.MergeWitnessRecord(t.Context(), control.WitnessRequest{Store: s.identity.Store, Record: witness.Record{LineageID: 1, Committed: committed}})
		require.NoError(t, err)
		identity, err := connection.Identify(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedIndex, identity.History.Index)
		s.sendProbe()
	}
}
