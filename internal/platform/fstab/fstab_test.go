package fstab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyDirectoryNeedsItsConfiguredMount(t *testing.T) {
	root := resolveLinks(t.TempDir())
	require.NoError(t, os.MkdirAll(root+"/a disk/used/log", 0o700))
	require.NoError(t, os.Symlink("a disk", root+"/link"))
	entry := "/dev/sdb " + root + `/a\040disk/ ext4 nofail 0 2` + "\n"
	for name, test := range map[string]struct {
		directory, configured, mounted string
		isRefused                      bool
	}{
		"late disk":               {"a disk/ds", entry, "", true},
		"late disk behind a link": {"link/ds", entry, "", true},
		"mounted disk":            {"a disk/ds", entry, entry, false},
		"entry with a link":       {"link/ds", "/dev/sdb " + root + "/link ext4", entry, false},
		"existing store":          {"a disk/used", entry, "", false},
		"similar name":            {"a disk2/ds", entry, "", false},
		"comment":                 {"a disk/ds", "#" + entry, "", false},
		"noauto":                  {"a disk/ds", strings.Replace(entry, "nofail", "rw,noauto", 1), "", false},
		"root and swap":           {"a disk/ds", "/dev/sda1 / ext4\n\n/dev/sda2 none swap\n", "", false},
	} {
		err := checkTables(filepath.Join(root, test.directory), test.configured, test.mounted)
		require.Equal(t, test.isRefused, err != nil, "%s: %v", name, err)
	}
}
