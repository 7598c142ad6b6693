package watchdog

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogKillsOnlyAStoppedProcess(t *testing.T) {
	const childVariable, timeout = "IS_WATCHDOG_CHILD", 5 * time.Second
	if os.Getenv(childVariable) != "" {
		require.NoError(t, Start(timeout))
		time.Sleep(timeout + time.Second)
		fmt.Print("running")
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
		select {}
	}
	child := exec.Command(os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.Output()
	require.EqualError(t, err, "signal: killed")
	require.Equal(t, "running", string(output))
}

func TestWatchdogRejectsAShortTimeout(t *testing.T) {
	require.ErrorContains(t, Start(time.Millisecond), "expected at least 1s")
}
