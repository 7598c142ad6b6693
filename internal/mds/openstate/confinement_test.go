package openstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

func TestConfinedOpenIsReclaimableOnlyWithinItsFormerSubtree(t *testing.T) {
	leader := metastoretest.NewLeader(t)
	table := loadTable(t, leader, fakeEnvironment{})
	_, err := table.Open(OpenRequest{Client: holderKey, File: testFile, Access: ShareRead, SubtreePath: "/lab/instrument"})
	require.NoError(t, err)
	require.Equal(t, 1, countRecords(t, leader))

	restarted := loadTable(t, leader, fakeEnvironment{})
	for subtreePath, expected := range map[string]Share{"/lab/instrument": ShareRead, "/lab": ShareRead, "/lab/instrument/run": 0, "/other": 0} {
		require.Equal(t, expected, restarted.GetConfinedAccess(holderKey, testFile, subtreePath), subtreePath)
	}
	require.NoError(t, table.ReleaseClient(holderKey))
	require.Zero(t, countRecords(t, leader))
}
