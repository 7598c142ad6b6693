package configfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

type flagValues struct {
	addresses   []string
	gracePeriod time.Duration
	mirrorCount int
	name        string
}

// runWithFile executes the command "mds" of a program that also has the command "ds".
func runWithFile(t *testing.T, content string, arguments ...string) (flagValues, error) {
	path := filepath.Join(t.TempDir(), "mirrorfs.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	var values flagValues
	root := &cobra.Command{Use: "mirrorfs", SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().StringSliceVar(&values.addresses, "address", nil, "")
	mds := &cobra.Command{Use: "mds", RunE: func(command *cobra.Command, _ []string) error { return Apply(path, command) }}
	mds.Flags().DurationVar(&values.gracePeriod, "grace-period", 0, "")
	mds.Flags().IntVar(&values.mirrorCount, "mirrors", 2, "")
	ds := &cobra.Command{Use: "ds"}
	ds.Flags().StringVar(&values.name, "name", "", "")
	root.AddCommand(mds, ds)
	root.SetArgs(append([]string{"mds"}, arguments...))
	err := root.Execute()
	return values, err
}

const validContent = `address = ["a:1", "b:2"] # both members

[mds]
grace-period = "45s"
mirrors = 3

[ds]
name = "ds7"
`

func TestFileSetsGlobalFlagsAndThoseOfRunningCommand(t *testing.T) {
	values, err := runWithFile(t, validContent)
	require.NoError(t, err)
	require.Equal(t, flagValues{addresses: []string{"a:1", "b:2"}, gracePeriod: 45 * time.Second, mirrorCount: 3}, values)
}

func TestCommandLineOverridesFile(t *testing.T) {
	values, err := runWithFile(t, validContent, "--address=c:3", "--mirrors=2")
	require.NoError(t, err)
	require.Equal(t, flagValues{addresses: []string{"c:3"}, gracePeriod: 45 * time.Second, mirrorCount: 2}, values)
}

func TestErrorNamesLineAndKey(t *testing.T) {
	for content, expectedMessage := range map[string]string{
		"[mds]\ngrace-period = \"soon\"": ":2: key mds.grace-period: invalid argument \"soon\"",
		"[mds]\nmirrors = [2, 3]":        ":2: key mds.mirrors: 2 values, expected 1",
		"[mds]\nmirrors = {a = 1}":       ":2: key mirrors: value of type InlineTable",
		"[ds]\n\ncolor = 1":              ":3: key ds.color: mirrorfs ds has no flag --color",
		"[ds]\naddress = \"a:1\"":        ":2: key ds.address: a global flag belongs before the first table",
		"[server]\nname = \"a\"":         ":2: key server.name: mirrorfs has no command \"server\"",
		"[mds]\ngrace_period = \"1s\"":   ":2: key mds.grace_period: unknown key, expected grace-period",
		"address = []":                   ":1: key address: empty array",
		"\naddress = ":                   ":2: toml:",
	} {
		_, err := runWithFile(t, content)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestErrorNamesPastedCharacter(t *testing.T) {
	for content, expectedMessage := range map[string]string{
		"[mds]\nmirrors =\u00a03":                ":2: non-ASCII character U+00A0",
		"[mds]\r\n\u00a0mirrors = 3":             ":2: non-ASCII character U+00A0",
		"[ds]\nname = \u201cds7\u201d":           ":2: non-ASCII character U+201C",
		"address = [\"\u00e9:1\",\u200b\"b:2\"]": ":1: non-ASCII character U+200B",
		"[ds]\nname = \"\u00e9\" x":              ":2: toml:",
		"[ds]\nname = \"\xe9\"":                  ":2: toml:",
		"[ds]\nname = [\n":                       ": toml:",
	} {
		_, err := runWithFile(t, content)
		require.ErrorContains(t, err, expectedMessage, "%+q", content)
	}
}

func TestFileFromWindowsEditorGivesSameValues(t *testing.T) {
	expected, err := runWithFile(t, validContent)
	require.NoError(t, err)
	for _, fileEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		content, err := fileEncoding.NewEncoder().String(strings.ReplaceAll(validContent, "\n", "\r\n"))
		require.NoError(t, err)
		actual, err := runWithFile(t, content)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
