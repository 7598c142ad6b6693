// Package model holds the Spin model of the repair order, and the test that verifies it.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// verifyModel searches all states of the model with the given macros and returns the verifier's report.
func verifyModel(t *testing.T, macros ...string) string {
	t.Parallel()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not installed", tool)
		}
	}
	const modelName = "repair_order.pml"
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

func TestRepairOrderHoldsInAllStates(t *testing.T) {
	report := verifyModel(t)
	require.Contains(t, report, "errors: 0")
	require.NotContains(t, report, "Search not completed")
	require.NotContains(t, report, "max search depth too small")
}

func TestRemovingAnyPreconditionYieldsCounterexample(t *testing.T) {
	for _, macro := range []string{
		"WITHOUT_DURABLE_EVIDENCE", "WITHOUT_SOURCE_FENCE", "WITHOUT_TARGET_FENCE",
		"WITHOUT_INTENT_RELEASE", "WITHOUT_GRANT_GATE", "WITHOUT_EPOCH_CHECK",
	} {
		t.Run(macro, func(t *testing.T) { require.Contains(t, verifyModel(t, macro), "pan:1: assertion violated") })
	}
}
