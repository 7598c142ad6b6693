package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackIsDetectedWhileEarlierRunIsUnchecked(t *testing.T) {
	coverage := Coverage{}
	require.Nil(t, Run(Config{Seed: 90019787, LosesSequenceWitnesses: true}, coverage))
	require.Positive(t, coverage["flushes without sequence witnesses"])
	require.Positive(t, coverage["detected rollbacks"])
}

func TestRestartIsConfirmedAfterRepairedRollback(t *testing.T) {
	for _, config := range []Config{{Seed: 90057856}, {Seed: 90172093, SharesFailureDomains: true}} {
		coverage := Coverage{}
		require.Nil(t, Run(config, coverage), "seed %d", config.Seed)
		require.Positive(t, coverage["flushes without sequence witnesses"], "seed %d", config.Seed)
	}
}
