// Package model holds the Spin models, and the tests that verify them.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// verifyModel searches all states of the model with the given macros and returns the verifier's report.
func verifyModel(t *testing.T, modelName string, macros ...string) string {
	t.Parallel()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not installed", tool)
		}
	}
	directory := t.TempDir()
	source, err := os.ReadFile(modelName)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, modelName), source, 0o600))

	generate := []string{"spin"}
	for _, macro := range macros {
		generate = append(generate, "-D"+macro)
	}
	var output []byte
	for _, arguments := range [][]string{
		append(generate, "-a", modelName),
		{"gcc", "-DSAFETY", "-o", "pan", "pan.c"},
		{"./pan", "-w22"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	t.Logf("%s", output)
	return string(output)
}

func requireNoCounterexample(t *testing.T, modelName string, macros ...string) {
	report := verifyModel(t, modelName, macros...)
	require.Contains(t, report, "errors: 0")
	require.NotContains(t, report, "Search not completed")
	require.NotContains(t, report, "max search depth too small")
}

func requireCounterexamples(t *testing.T, modelName string, macros ...string) {
	for _, macro := range macros {
		t.Run(macro, func(t *testing.T) { require.Contains(t, verifyModel(t, modelName, macro), "pan:1: assertion violated") })
	}
}

func TestRepairOrderHoldsInAllStates(t *testing.T) { requireNoCounterexample(t, "repair_order.pml") }

func TestRemovingAnyPreconditionYieldsCounterexample(t *testing.T) {
	requireCounterexamples(t, "repair_order.pml",
		"WITHOUT_DURABLE_EVIDENCE", "WITHOUT_SOURCE_FENCE", "WITHOUT_TARGET_FENCE",
		"WITHOUT_INTENT_RELEASE", "WITHOUT_GRANT_GATE", "WITHOUT_EPOCH_CHECK")
}

func TestCloneIsFixedAndHasSavedWrites(t *testing.T) {
	requireNoCounterexample(t, "repair_order.pml", "WITH_CLONE")
	requireCounterexamples(t, "repair_order.pml", "WITHOUT_CLONE_COMPARISON", "WITHOUT_CLONE_WAIT")
}

func TestWitnessQuorumsHoldInAllStates(t *testing.T) {
	for _, macro := range []string{"ONE_OLD", "ALL_OLD", "THREE_WITNESSES"} {
		t.Run(macro, func(t *testing.T) { requireNoCounterexample(t, "witness_quorum.pml", macro) })
	}
}

func TestRemovingAnyQuorumRuleYieldsCounterexample(t *testing.T) {
	requireCounterexamples(t, "witness_quorum.pml",
		"WITHOUT_WITNESS_WAIT", "WITHOUT_READ_QUORUM", "WITHOUT_TAIL_REPLAY", "WITHOUT_BASE_CHECK", "WITHOUT_TERM_CHECK", "WITHOUT_TERM_RECORD",
		"WITHOUT_FENCE", "WITHOUT_COMMIT_WITNESS", "WITHOUT_VOTER_TRUST", "WITHOUT_COMMIT_TRUST", "WITHOUT_HEARTBEAT_TRUST")
}
