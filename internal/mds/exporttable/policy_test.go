package exporttable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

func TestRestorePolicyReportsOnlyDifferentContent(t *testing.T) {
	source, _ := loadTable(t, openLeader(t), "10.0.0.0/8")
	leader := openLeader(t)
	for _, test := range []struct {
		command          string
		isChangeExpected bool
	}{{"", false}, {"add 192.0.2.1", true}, {"", false}, {"add 192.0.2.1,ro", true}, {"remove 192.0.2.1", true}} {
		if test.command != "" {
			require.NoError(t, new(observedClient).applyCommand(source, test.command))
		} else {
			require.NoError(t, source.commitPolicyChange(new(metastore.Batch))) // An upgrade does this.
		}
		saved, err := source.EncodePolicy(t.Context())
		require.NoError(t, err)
		isChanged, err := RestorePolicy(leader, saved)
		require.NoError(t, err)
		require.Equal(t, test.isChangeExpected, isChanged, test.command)
		require.NoError(t, leader.WaitDurable(t.Context()))
	}
}
