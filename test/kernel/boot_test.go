package kernel

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// mockEmulatorScript replaces QEMU. It runs $FAULT in the first boot, and a command with exit status 0 in any later one.
const mockEmulatorScript = `#!/bin/bash
[[ $* =~ file:([^ ]+).*mount_tag=result,path=([^,]+) ]]
console=${BASH_REMATCH[1]} result=${BASH_REMATCH[2]}
lock_up() { echo "watchdog: BUG: soft lockup" >>"$console"; exec sleep 600; }
begin_setup() { echo COMMAND >"$result/stage"; }
end_setup() { begin_setup; echo "setup ends" >>"$console"; }
printf x >>"$RUN_GUEST_CACHE/boots"
if [[ $(<"$RUN_GUEST_CACHE/boots") == x ]]; then eval "$FAULT"; else end_setup; echo 0 >"$result/status"; fi
`

func TestGuestBootsAgainOnlyBeforeItsTest(t *testing.T) {
	if _, err := exec.LookPath("cpio"); err != nil {
		t.Skip("run-guest needs cpio")
	}
	mockDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(mockDirectory, "qemu-system-x86_64"), []byte(mockEmulatorScript), 0o755))
	for _, test := range []struct {
		name, fault                           string
		expectedBootCount, expectedExitStatus int
	}{
		{"crash in the boot", "exit 139", 2, 0},
		{"lockup in the boot", "lock_up", 2, 0},
		{"panic in the setup", "begin_setup", 2, 0},
		{"lockup in the setup", "begin_setup; lock_up", 2, 0},
		{"stall in the setup", "begin_setup; echo 'rcu: INFO: rcu_preempt detected stalls' >>$console; exec sleep 600", 2, 0},
		{"timeout in the setup", "begin_setup; exit 124", 1, 124},
		{"error in the setup", "begin_setup; echo 3 >$result/status", 1, 3},
		{"panic in the test", "end_setup", 1, 125},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(directory, "6.12"), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "6.12", "base.cpio"), nil, 0o644))
			command := exec.Command(runGuestPath, "--setup-ends-at", "setup ends", "true")
			command.Env = append(os.Environ(), "FAULT="+test.fault, "RUN_GUEST_CACHE="+directory, "PATH="+mockDirectory+":"+os.Getenv("PATH"))
			output, _ := command.CombinedOutput() // ProcessState has the exit status.
			require.Equal(t, test.expectedExitStatus, command.ProcessState.ExitCode(), "%s", output)
			boots, err := os.ReadFile(filepath.Join(directory, "boots"))
			require.NoError(t, err)
			require.Len(t, boots, test.expectedBootCount)
		})
	}
}
