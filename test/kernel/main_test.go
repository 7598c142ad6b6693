package kernel

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

const (
	enableVariable = "MIRRORFS_KERNEL_TESTS"
	// hostAddressVariable makes the test binary serve system calls inside a guest.
	hostAddressVariable = "MIRRORFS_GUEST_HOST_ADDRESS"
	// processArgument makes it skip the preparation of the guest.
	processArgument = "process"
)

func TestMain(m *testing.M) {
	hostAddress := os.Getenv(hostAddressVariable)
	if hostAddress == "" {
		os.Exit(m.Run())
	}
	// A child process that runs this binary must run tests.
	os.Unsetenv(hostAddressVariable)
	serve := serveSystemCalls
	if slices.Contains(os.Args, processArgument) {
		serve = serveConnection
	}
	if err := serve(hostAddress); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// requireKernelTests skips the test unless it was requested, and makes it parallel.
func requireKernelTests(t *testing.T) {
	t.Helper()
	if os.Getenv(enableVariable) != "1" {
		t.Skipf("set %s=1 to run the tests of the Linux NFS client", enableVariable)
	}
	t.Parallel()
}

// clientVersion is a kernel series, the NFS version of its mounts, and their data path.
type clientVersion struct {
	kernel, protocol string
	// isRelayed means that the guest's clusters do not declare linux-sync.
	isRelayed bool
}

func (v clientVersion) formatName() string {
	if v.isRelayed {
		return "linux" + v.kernel + "_nfs" + v.protocol + "_relayed"
	}
	return "linux" + v.kernel + "_nfs" + v.protocol + "_direct"
}

// addRelayedVersions appends the relayed forms of the first and the last of versions.
func addRelayedVersions(versions []clientVersion) []clientVersion {
	first, last := versions[0], versions[len(versions)-1]
	first.isRelayed, last.isRelayed = true, true
	return append(slices.Clone(versions), first, last)
}

var (
	linux612V42    = clientVersion{kernel: "6.12", protocol: "4.2"}
	linux612V41    = clientVersion{kernel: "6.12", protocol: "4.1"}
	linux61V42     = clientVersion{kernel: "6.1", protocol: "4.2"}
	linux61V41     = clientVersion{kernel: "6.1", protocol: "4.1"}
	clientVersions = []clientVersion{linux612V42, linux612V41, linux61V42, linux61V41}
)

// runOnVersions boots one guest for each version and runs test on them in parallel.
func runOnVersions(t *testing.T, versions []clientVersion, test func(*testing.T, *guest)) {
	requireKernelTests(t)
	for _, version := range versions {
		t.Run(version.formatName(), func(t *testing.T) {
			t.Parallel()
			test(t, startGuest(t, version))
		})
	}
}

// runOnGuestPairs runs test for each data path in parallel, on one guest of each kernel series.
func runOnGuestPairs(t *testing.T, test func(*testing.T, []*guest)) {
	requireKernelTests(t)
	for _, name := range []string{"direct", "relayed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var guests []*guest
			for _, version := range toolVersions {
				version.isRelayed = name == "relayed"
				guests = append(guests, startGuest(t, version))
			}
			test(t, guests)
		})
	}
}

// runSubtest runs a subtest on a booted guest.
func (g *guest) runSubtest(t *testing.T, name string, test func(*testing.T, *guest)) {
	t.Run(name, func(t *testing.T) {
		if g.stopped.Err() != nil {
			t.Fatal("the guest stopped in an earlier subtest")
		}
		test(t, g)
	})
}
