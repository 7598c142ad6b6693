package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	enableVariable  = "MIRRORFS_TEST_MUTATIONS"
	moduleDirectory = "../.."
	// maxConcurrentMutantCount bounds the load, because each mutant is a build and a cluster.
	maxConcurrentMutantCount = 4
)

// patch replaces the only occurrence of original in the file at path, which is relative to the module.
type patch struct{ path, original, replacement string }

// mutation is a deliberate fault and the test that must detect it.
type mutation struct {
	name    string
	patches []patch
	// testName is a test or a subtest in testPackage.
	testPackage, testName string
	// testFlags are passed to the test binary.
	testFlags []string
	// expectedMessage occurs in the test's output only if it fails because of this fault.
	expectedMessage string
}

// applyPatches returns the patched content of each file, by absolute path.
func applyPatches(t *testing.T, patches []patch) map[string]string {
	contentByPath := map[string]string{}
	for _, p := range patches {
		path, err := filepath.Abs(filepath.Join(moduleDirectory, p.path))
		require.NoError(t, err)
		if _, isLoaded := contentByPath[path]; !isLoaded {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contentByPath[path] = string(content)
		}
		require.Equal(t, 1, strings.Count(contentByPath[path], p.original),
			"occurrences of %q in %s; update the patch in mutations_test.go", p.original, p.path)
		contentByPath[path] = strings.Replace(contentByPath[path], p.original, p.replacement, 1)
	}
	return contentByPath
}

// writeOverlay returns the path of a file for the -overlay flag.
func writeOverlay(t *testing.T, patches []patch) string {
	directory := t.TempDir()
	replacementByPath := map[string]string{}
	for path, content := range applyPatches(t, patches) {
		replacementByPath[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacementByPath)))
		require.NoError(t, os.WriteFile(replacementByPath[path], []byte(content), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacementByPath})
	require.NoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o644))
	return path
}

// requireDetected runs the mutation's test with the patches in both the servers and the test binary.
func requireDetected(t *testing.T, m mutation) {
	overlayFlag := "-overlay=" + writeOverlay(t, m.patches)
	executable := filepath.Join(t.TempDir(), "mirrorfs")
	runGo := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), "go", arguments...)
		command.Dir = moduleDirectory
		command.Env = append(os.Environ(), clustertest.ExecutableVariable+"="+executable)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runGo("build", overlayFlag, "-buildvcs=false", "-o", executable, "./cmd/mirrorfs")
	require.NoError(t, err, "build the mutant:\n%s", output)

	output, err = runGo(append([]string{"test", overlayFlag, "-count=1", "-vet=off", "-run=^" + m.testName + "$", m.testPackage}, m.testFlags...)...)
	require.Error(t, err, "%s did not detect the mutation:\n%s", m.testName, output)
	if !strings.Contains(output, "--- FAIL: "+m.testName) || !strings.Contains(output, m.expectedMessage) {
		t.Fatalf("%s did not fail with the message %q:\n%s", m.testName, m.expectedMessage, output)
	}
}

func TestEveryPatchApplies(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { require.NotEmpty(t, applyPatches(t, m.patches)) })
	}
}

func TestEveryMutationIsDetected(t *testing.T) {
	if os.Getenv(enableVariable) == "" {
		t.Skipf("set %s=1 to build and test %d mutants", enableVariable, len(mutations))
	}
	rows := make([]string, len(mutations))
	t.Cleanup(func() {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "MUTATION\tRESULT\tTEST\tEXPECTED FAILURE\n", strings.Join(rows, ""))
		require.NoError(t, table.Flush())
	})
	slots := make(chan struct{}, maxConcurrentMutantCount)
	for index, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			result := "NOT DETECTED"
			defer func() {
				rows[index] = fmt.Sprintf("%s\t%s\t%s\t%s\n", m.name, result, m.testName, m.expectedMessage)
				<-slots
			}()
			requireDetected(t, m)
			result = "detected"
		})
	}
}
