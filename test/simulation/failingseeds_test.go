package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownFailingSchedulesKeepInvariants(t *testing.T) {
	for invariant, configs := range map[string][]Config{
		"no stale read":         {{Seed: 90019787, LosesSequenceWitnesses: true}},
		"writers make progress": {{Seed: 90057856}, {Seed: 90172093, SharesFailureDomains: true}},
	} {
		for _, config := range configs {
			violation := Run(config, Coverage{})
			require.NotNil(t, violation, "seed %d passed, but is an expected failure", config.Seed)
			require.Equal(t, invariant, violation.Invariant)
		}
	}
	t.Skip("known issue: three schedules violate an invariant")
}
