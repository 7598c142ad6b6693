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

// clientVersion is a kernel series and the NFS version of its mounts.
type clientVersion struct{ kernel, protocol string }

var (
	linux612V42    = clientVersion{"6.12", "4.2"}
	linux612V41    = clientVersion{"6.12", "4.1"}
	linux61V42     = clientVersion{"6.1", "4.2"}
	linux61V41     = clientVersion{"6.1", "4.1"}
	clientVersions = []clientVersion{linux612V42, linux612V41, linux61V42, linux61V41}
)

// runOnVersions boots one guest for each version and runs test on them in parallel.
func runOnVersions(t *testing.T, versions []clientVersion, test func(*testing.T, *guest)) {
	requireKernelTests(t)
	for _, version := range versions {
		t.Run("linux"+version.kernel+"_nfs"+version.protocol, func(t *testing.T) {
			t.Parallel()
			test(t, startGuest(t, version))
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
