package kernel

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	// mountVariable is the mount point for TestPOSIXInsideGuest.
	mountVariable    = "MIRRORFS_GUEST_MOUNT"
	protocolVariable = "MIRRORFS_GUEST_PROTOCOL"
)

// omittedPosixtestChecks gives the reason for each check of package posixtest that does not run.
var omittedPosixtestChecks = map[string]string{
	"DirSeek":             "it expects a file type in every directory entry, which Linux 6.1 does not always request",
	"Fallocate":           "NFSv4.1 lacks it; checkAllocateAndSeek covers both versions",
	"FallocateKeepSize":   "mirrorfs does not reserve space",
	"FcntlFlockLocksFile": "it expects two POSIX locks of one process to conflict",
	"NlinkZero":           "Linux keeps an open file that a rename replaces under a .nfs name",
	"OpenSymlinkRace":     "it targets FUSE servers that resolve paths, and is slow under emulation",
}

func TestMountHasPOSIXSemantics(t *testing.T) {
	runOnVersions(t, addRelayedVersions(clientVersions), func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{})
		executable, err := os.Executable()
		require.NoError(t, err)
		output := m.runScript(fmt.Sprintf("%s=$PWD %s=%s %q -test.v -test.run '^TestPOSIXInsideGuest$'",
			mountVariable, protocolVariable, g.version.protocol, executable))
		require.Contains(t, output, "--- PASS: TestPOSIXInsideGuest ")
		t.Log(output)
		g.requireDataPath(t)
		m.verifyAllFiles()
	})
}

// TestPOSIXInsideGuest runs each check with an empty working directory on the mount.
func TestPOSIXInsideGuest(t *testing.T) {
	mountPoint := os.Getenv(mountVariable)
	if mountPoint == "" {
		t.Skip("TestMountHasPOSIXSemantics runs this test inside a guest")
	}
	checks := maps.Clone(posixChecks)
	for name, check := range posixtest.All {
		if omittedPosixtestChecks[name] != "" {
			continue
		}
		checks["posixtest_"+name] = func(t *testing.T) {
			directory, err := os.Getwd()
			require.NoError(t, err)
			check(t, directory)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(checks)) {
		t.Run(name, func(t *testing.T) {
			if strings.Contains(name, "XAttr") && os.Getenv(protocolVariable) == "4.1" {
				t.Skip("NFSv4.1 has no extended attributes")
			}
			directory := mountPoint + "/" + name
			require.NoError(t, os.Mkdir(directory, 0o755))
			t.Chdir(directory)
			checks[name](t)
		})
	}
}
