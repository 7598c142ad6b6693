package reproducers

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The values of LINUX_MODE.
const (
	modeDirect  = "direct"
	modeSync    = "sync"
	modeRelayed = "relayed"
	modeKnfsd   = "knfsd"
)

var (
	knownIssuePattern   = regexp.MustCompile(`(?m)^# (Expected|Intermittent) failure(?: \(([a-z, ]+)\))?: (.+)$`)
	fixedModePattern    = regexp.MustCompile(`(?m)^export LINUX_MODE=(direct|relayed|knfsd)\b`)
	needsLayoutsPattern = regexp.MustCompile(`(?m)^# Needs layouts: `)
	accessModePattern   = regexp.MustCompile(`(?m)^# Depends on the access mode`)
	clientLimitPattern  = regexp.MustCompile(`(?m)^# Limit of the Linux client`)
)

// scriptRun is one execution of a script.
type scriptRun struct {
	// script is the path below scripts/.
	script, source string
	// mode is empty for a script without a Linux host.
	mode string
}

func (r scriptRun) getName() string { return filepath.Join(r.script, r.mode) }

func listRuns(t *testing.T) (runs []scriptRun) {
	paths, err := filepath.Glob("scripts/*/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		// Files with an extension are the scripts' libraries and programs.
		if filepath.Ext(path) != "" || filepath.Base(path) == "__pycache__" {
			continue
		}
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		script := strings.TrimPrefix(path, "scripts/")
		for _, mode := range listModes(script, string(source)) {
			runs = append(runs, scriptRun{script: script, source: string(source), mode: mode})
		}
	}
	return runs
}

func listModes(script, source string) []string {
	switch fixedMode := fixedModePattern.FindStringSubmatch(source); {
	case fixedMode != nil:
		return fixedMode[1:]
	case !strings.HasPrefix(script, "linux/"):
		return []string{""}
	case needsLayoutsPattern.MatchString(source):
		return []string{modeDirect}
	case accessModePattern.MatchString(source):
		return []string{modeDirect, modeSync, modeRelayed}
	case clientLimitPattern.MatchString(source):
		return []string{modeDirect, modeRelayed, modeKnfsd}
	}
	return []string{modeDirect, modeRelayed}
}

// findKnownIssue returns the first mark that applies to the run's mode. kind is empty without one.
func (r scriptRun) findKnownIssue() (kind, symptomPattern string) {
	for _, mark := range knownIssuePattern.FindAllStringSubmatch(r.source, -1) {
		if mark[2] == "" || slices.Contains(strings.Split(mark[2], ", "), r.mode) {
			return mark[1], mark[3]
		}
	}
	return "", ""
}

// checkResult compares the result of the run with the one that its source declares.
func (r scriptRun) checkResult(hasPassed bool, output string) error {
	kind, symptomPattern := r.findKnownIssue()
	switch {
	case hasPassed && kind == "Expected":
		return fmt.Errorf("the script passed, but expects the failure %q", symptomPattern)
	case hasPassed:
		return nil
	case kind == "":
		return fmt.Errorf("the script failed: %s", getLastLine(output))
	}
	isKnownSymptom, err := regexp.MatchString(symptomPattern, getLastLine(output))
	if err == nil && !isKnownSymptom {
		return fmt.Errorf("the script failed with %q, which does not match %q", getLastLine(output), symptomPattern)
	}
	return err
}

func getLastLine(output string) string {
	output = strings.TrimSpace(output)
	return output[strings.LastIndexByte(output, '\n')+1:]
}

func TestKnownIssueMatchesOnlyItsSymptomAndModes(t *testing.T) {
	const (
		expected     = "# Expected failure: ^\\d+ records are lost"
		intermittent = "# Intermittent failure: ^\\d+ records are lost"
		notRelayed   = "# Expected failure (direct, knfsd): ^\\d+ records are lost"
		symptom      = "started\n3 records are lost\n"
		setupFailure = "3 records are lost\nbuild failed\n"
	)
	for _, test := range []struct {
		mark, mode                  string
		acceptsPass, acceptsSymptom bool
	}{
		{"# A comment.", "", true, false},
		{expected, "", false, true},
		{expected, modeRelayed, false, true},
		{intermittent, "", true, true},
		{notRelayed, modeKnfsd, false, true},
		{notRelayed, modeRelayed, true, false},
		{notRelayed + "\n" + intermittent, modeRelayed, true, true},
	} {
		run := scriptRun{source: "#!/bin/bash\n" + test.mark + "\n", mode: test.mode}
		require.Equal(t, test.acceptsPass, run.checkResult(true, "") == nil, "%+v", test)
		require.Equal(t, test.acceptsSymptom, run.checkResult(false, symptom) == nil, "%+v", test)
		require.Error(t, run.checkResult(false, setupFailure), "%+v", test)
	}
}

func TestSourceSelectsModes(t *testing.T) {
	require.Equal(t, []string{""}, listModes("ds/scrub", ""))
	require.Equal(t, []string{modeDirect}, listModes("ds/scrub", "export LINUX_MODE=direct\n"))
	require.Equal(t, []string{modeDirect, modeRelayed}, listModes("linux/append", ""))
	require.Equal(t, []string{modeDirect}, listModes("linux/append", "# Needs layouts: it waits for a recall.\n"))
	require.Equal(t, []string{modeDirect, modeSync, modeRelayed}, listModes("linux/append", "# Depends on the access mode.\n"))
	require.Equal(t, []string{modeRelayed}, listModes("linux/append", "export LINUX_MODE=relayed\n"))
	require.Equal(t, []string{modeDirect, modeRelayed, modeKnfsd}, listModes("linux/append", "# Limit of the Linux client.\n"))
}
