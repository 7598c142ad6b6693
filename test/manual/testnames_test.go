package manual

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark/ast"
)

const (
	scriptDirectory = "test/reproducers/scripts"
	maxPackageDepth = 6
)

var (
	testFunctionPattern = regexp.MustCompile(`(?m)^func (?:Test|Benchmark|Fuzz)(\w+)\(`)
	// A subtest may follow the name of a Go test.
	fullNamePattern = regexp.MustCompile(`^(?:Test|Benchmark|Fuzz)([A-Z]\w+)(?:/\S+)?$`)
	// Without its prefix, the name differs by its mixed case from a constant such as EIO.
	shortNamePattern  = regexp.MustCompile(`^(?:Test|Benchmark|Fuzz)?([A-Z][A-Z0-9]*[a-z]+[A-Z0-9][A-Za-z0-9]*)(?:/\S+)?$`)
	scriptNamePattern = regexp.MustCompile(`^[a-z]+/[a-z0-9.]+(?:-[a-z0-9.]+)+$`)
)

func TestNamedTestsExist(t *testing.T) {
	require.Empty(t, listMissingTests(t, repository, "docs/known-issues.md", fullNamePattern), "docs/known-issues.md names tests that do not exist")
	require.Empty(t, listMissingTests(t, repository, "docs/test-map.md", shortNamePattern), "docs/test-map.md names tests that do not exist")
}

func TestMissingTestsAreReported(t *testing.T) {
	files := fstest.MapFS{
		"client/a_test.go":                 {Data: []byte("func TestP1IsPresent(t *testing.T) {}\n")},
		scriptDirectory + "/ds/is-present": {},
		"page.md":                          {Data: []byte("`P1IsPresent` `TestP1IsPresent/case` `ds/is-present` `EIO` `fsync` `test/fuse` `IsAbsent` `TestP1IsPres` `ds/is-absent`")},
	}
	require.Equal(t, []string{"TestP1IsPres", "ds/is-absent"}, listMissingTests(t, files, "page.md", fullNamePattern))
	require.Equal(t, []string{"IsAbsent", "TestP1IsPres", "ds/is-absent"}, listMissingTests(t, files, "page.md", shortNamePattern))
}

// listMissingTests returns the code spans that have the form of the name of a Go test or a script, but name none.
func listMissingTests(t *testing.T, files fs.FS, pagePath string, testNamePattern *regexp.Regexp) (missingTests []string) {
	testNames, p := collectTestNames(t, files), parsePage(t, files, pagePath)
	for _, span := range findNodes[*ast.CodeSpan](p.root) {
		name := p.getText(span)
		if match := testNamePattern.FindStringSubmatch(name); match != nil && !testNames[match[1]] {
			missingTests = append(missingTests, name)
		} else if _, err := fs.Stat(files, path.Join(scriptDirectory, name)); err != nil && scriptNamePattern.MatchString(name) {
			missingTests = append(missingTests, name)
		}
	}
	return missingTests
}

// collectTestNames returns the names of all Go tests, benchmarks and fuzz tests, without their prefixes.
func collectTestNames(t *testing.T, files fs.FS) map[string]bool {
	testNames := map[string]bool{}
	// Unlike a walk, Glob ignores a directory that a concurrent test removes.
	for pattern := "*_test.go"; strings.Count(pattern, "/") <= maxPackageDepth; pattern = "*/" + pattern {
		paths, err := fs.Glob(files, pattern)
		require.NoError(t, err)
		for _, sourcePath := range paths {
			source, err := fs.ReadFile(files, sourcePath)
			require.NoError(t, err)
			for _, match := range testFunctionPattern.FindAllSubmatch(source, -1) {
				testNames[string(match[1])] = true
			}
		}
	}
	return testNames
}
