package clustertest

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// ExecutableVariable names the environment variable that selects a prebuilt
// mirrorfs binary, such as one with a deliberately broken mechanism.
const ExecutableVariable = "MIRRORFS_TEST_BINARY"

var findExecutableOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(ExecutableVariable); path != "" {
		return filepath.Abs(path)
	}
	return buildExecutable()
})

// GetExecutable returns the path of the mirrorfs binary under test. Unless
// ExecutableVariable is set, the first call builds it, with the race detector
// if the test has it.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := findExecutableOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// buildExecutable builds into the module's bin directory. Test processes share
// the result, because go build does not link an up-to-date binary again.
func buildExecutable() (string, error) {
	goModPath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleDirectory := filepath.Dir(string(bytes.TrimSpace(goModPath)))
	outputDirectory := filepath.Join(moduleDirectory, "bin", "test")
	arguments := []string{"build", "-buildvcs=false"}
	if isRaceDetectorEnabled() {
		outputDirectory += "-race"
		arguments = append(arguments, "-race")
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	lockedDirectory, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer lockedDirectory.Close()
	if err := unix.Flock(int(lockedDirectory.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", outputDirectory, err)
	}
	path := filepath.Join(outputDirectory, "mirrorfs")
	build := exec.Command("go", append(arguments, "-o", path, "./cmd/mirrorfs")...)
	build.Dir = moduleDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", build, err, output)
	}
	return path, registerSources(moduleDirectory)
}

// registerSources lists the source directories of the binary. The go test cache
// records those listings, so a change to a server invalidates cached results
// of tests that do not import it.
func registerSources(moduleDirectory string) error {
	for _, name := range []string{"client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(moduleDirectory, name), func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			return err
		}
	}
	return nil
}

func isRaceDetectorEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
