package reproducers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	enableVariable = "MIRRORFS_REPRODUCER_TESTS"
	scriptTimeout  = "700s"
)

var knownIssuePattern = regexp.MustCompile(`\A.*\n# (Expected|Intermittent) failure: (.+)\n`)

// emulatorFaultPattern matches a guest's panic with reserved bits set in EFLAGS, which no instruction can do,
// and a SIGSEGV of QEMU that ends the script.
var emulatorFaultPattern = regexp.MustCompile(`(?s)EFLAGS: ([1-9a-f]|0[1-9a-f]|00[4-9a-f]).*Kernel panic|\(QEMU exit status 139\)\s*\z`)

// checkResult compares a script's result with the one that its source declares.
func checkResult(source string, hasPassed bool, output string) error {
	knownIssue := knownIssuePattern.FindStringSubmatch(source)
	switch {
	case hasPassed && knownIssue != nil && knownIssue[1] == "Expected":
		return fmt.Errorf("the script passed, but expects the failure %q", knownIssue[2])
	case hasPassed:
		return nil
	case knownIssue == nil:
		return fmt.Errorf("the script failed: %s", getLastLine(output))
	}
	isKnownSymptom, err := regexp.MatchString(knownIssue[2], getLastLine(output))
	if err == nil && !isKnownSymptom {
		return fmt.Errorf("the script failed with %q, which does not match %q", getLastLine(output), knownIssue[2])
	}
	return err
}

func getLastLine(output string) string {
	output = strings.TrimSpace(output)
	return output[strings.LastIndexByte(output, '\n')+1:]
}

func TestScript(t *testing.T) {
	if os.Getenv(enableVariable) != "1" {
		t.Skipf("set %s=1 to run the reproducers, as root", enableVariable)
	}
	paths, err := filepath.Glob("scripts/*/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		// Files with an extension are the scripts' libraries and programs.
		if filepath.Ext(path) != "" || filepath.Base(path) == "__pycache__" {
			continue
		}
		t.Run(strings.TrimPrefix(path, "scripts/"), func(t *testing.T) {
			t.Parallel()
			runScript(t, path)
		})
	}
}

func runScript(t *testing.T, path string) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	output, runErr := executeScript(t, path)
	if runErr != nil && emulatorFaultPattern.Match(output) {
		t.Logf("the emulator failed, so the script runs once more; output:\n%s", output)
		output, runErr = executeScript(t, path)
	}
	require.NoError(t, checkResult(string(source), runErr == nil, string(output)), "%v; output:\n%s", runErr, output)
	if runErr != nil {
		t.Skipf("known issue: %s", getLastLine(string(output)))
	}
}

func executeScript(t *testing.T, path string) ([]byte, error) {
	absolutePath, err := filepath.Abs(path)
	require.NoError(t, err)
	// A pipe would stay open for as long as any process that the script has started.
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer outputFile.Close()

	command := exec.Command("timeout", "--kill-after=30s", scriptTimeout, absolutePath)
	command.Dir = filepath.Join("..", "..")
	command.Stdout, command.Stderr = outputFile, outputFile
	runErr := command.Run()

	output, err := os.ReadFile(outputFile.Name())
	require.NoError(t, err)
	return output, runErr
}

func TestOnlyReservedFlagsShowAnEmulatorFault(t *testing.T) {
	require.Regexp(t, emulatorFaultPattern, "EFLAGS: 018c3487\nKernel panic")
	require.NotRegexp(t, emulatorFaultPattern, "EFLAGS: 00210246\nKernel panic")
}

func TestOnlySegmentationFaultOfQEMUShowsAnEmulatorFault(t *testing.T) {
	const message = "run-guest: the guest stopped before COMMAND finished (QEMU exit status %d)"
	require.Regexp(t, emulatorFaultPattern, fmt.Sprintf(message, 139))
	require.NotRegexp(t, emulatorFaultPattern, fmt.Sprintf(message, 139)+"\n3 records are lost\n")
	// A guest's panic gives 0, and a script that kills its guest 137.
	require.NotRegexp(t, emulatorFaultPattern, fmt.Sprintf(message, 0))
	require.NotRegexp(t, emulatorFaultPattern, fmt.Sprintf(message, 137))
}

func TestKnownIssueMatchesOnlyItsSymptom(t *testing.T) {
	const (
		plain        = "#!/bin/bash\n# A comment.\n"
		expected     = "#!/bin/bash\n# Expected failure: ^\\d+ records are lost\n"
		intermittent = "#!/bin/bash\n# Intermittent failure: ^\\d+ records are lost\n"
		symptom      = "started\n3 records are lost\n"
		setupFailure = "3 records are lost\nbuild failed\n"
	)
	require.NoError(t, checkResult(plain, true, ""))
	require.Error(t, checkResult(plain, false, symptom))
	require.Error(t, checkResult(expected, true, ""))
	require.NoError(t, checkResult(intermittent, true, ""))
	for _, source := range []string{expected, intermittent} {
		require.NoError(t, checkResult(source, false, symptom))
		require.Error(t, checkResult(source, false, setupFailure))
	}
}
