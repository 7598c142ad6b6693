package serverregistry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

func TestDeclarationAfterAnElectionIsNotKeptForTheNext(t *testing.T) {
	store, _ := metastoretest.OpenLeader(t, t.TempDir())
	leaderless := &Leaderless{Store: store}
	require.ErrorIs(t, leaderless.DeclareDead(t.Context(), "ds0"), ErrLeaderElected)
	require.Empty(t, leaderless.Reset())
}
