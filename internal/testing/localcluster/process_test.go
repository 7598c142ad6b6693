package localcluster

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func spawnSleepingProcess(t *testing.T) (spawned *process, pidFilePath string) {
	pidFilePath = filepath.Join(t.TempDir(), "node.pid")
	require.NoError(t, spawnProcess(exec.Command("sleep", "600"), pidFilePath, false, 0))
	spawned, err := openProcess(pidFilePath)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, spawned.kill())
		spawned.close()
	})
	return spawned, pidFilePath
}

func TestProcessIsPausedResumedAndKilled(t *testing.T) {
	spawned, pidFilePath := spawnSleepingProcess(t)
	require.False(t, spawned.isPaused())
	require.NoError(t, spawned.pause())
	require.True(t, spawned.isPaused())
	require.NoError(t, spawned.sendSignal(unix.SIGCONT))
	require.False(t, spawned.isPaused())
	require.NoError(t, spawned.kill())
	_, err := openProcess(pidFilePath)
	require.ErrorIs(t, err, ErrNotRunning)
}

func TestReusedPIDIsNotRunning(t *testing.T) {
	_, pidFilePath := spawnSleepingProcess(t)
	content, err := os.ReadFile(pidFilePath)
	require.NoError(t, err)
	var record processRecord
	require.NoError(t, json.Unmarshal(content, &record))
	record.StartTime = "1"
	content, err = json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pidFilePath, content, 0o644))
	_, err = openProcess(pidFilePath)
	require.ErrorIs(t, err, ErrNotRunning)
}

func TestCopiedPIDFileDoesNotControlOriginalProcess(t *testing.T) {
	_, pidFilePath := spawnSleepingProcess(t)
	content, err := os.ReadFile(pidFilePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pidFilePath+".copy", content, 0o644))
	_, err = openProcess(pidFilePath + ".copy")
	require.ErrorIs(t, err, ErrNotRunning)
}
