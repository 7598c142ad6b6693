package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourceAfterPowerLossHoldsSavedWritesInAllStates(t *testing.T) {
	report := verifyModel(t, "rollback_witness.pml")
	require.Contains(t, report, "errors: 0")
	require.NotContains(t, report, "Search not completed")
	require.NotContains(t, report, "max search depth too small")
}

func TestRemovingAnyWitnessRuleYieldsCounterexample(t *testing.T) {
	for _, macro := range []string{"WITHOUT_RECORDED_RECEIPTS", "WITHOUT_UNWITNESSED_MARK", "WITHOUT_LATE_COMMIT_REFUSAL"} {
		t.Run(macro, func(t *testing.T) {
			require.Contains(t, verifyModel(t, "rollback_witness.pml", macro), "pan:1: assertion violated")
		})
	}
}
