package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequenceWitnessesConfirmNoOldDiskInAllStates(t *testing.T) {
	report := verifyModel(t, "sequence_witness.pml")
	require.Contains(t, report, "errors: 0")
	require.NotRegexp(t, "Search not completed|max search depth too small", report)
}

func TestRemovingAnySequenceWitnessRuleYieldsCounterexample(t *testing.T) {
	for _, macro := range []string{"WITHOUT_WRITE_QUORUM", "WITHOUT_READ_QUORUM", "WITHOUT_WITHDRAWAL", "WITHOUT_REPLY_SEQUENCE"} {
		t.Run(macro, func(t *testing.T) {
			require.Contains(t, verifyModel(t, "sequence_witness.pml", macro), "pan:1: assertion violated")
		})
	}
}
