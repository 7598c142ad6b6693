package scenarios

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// requireSuccessWithoutLongWait repeats a delayed request. The MDS holds each for 3 s, so a wait of 80 s takes over 25 attempts.
func requireSuccessWithoutLongWait(t *testing.T, sendRequest func() error) {
	t.Helper()
	const maxAttemptCount = 10
	err := sendRequest()
	for attemptCount := 1; harness.IsTemporary(err) && attemptCount < maxAttemptCount; attemptCount++ {
		err = sendRequest()
	}
	require.NoError(t, err)
}

func TestRelayedHostDelaysNoOtherWriter(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, *harness.Cluster, *harness.ScriptedClient, *harness.ScriptedFile){
		"restart": func(_ *testing.T, c *harness.Cluster, host *harness.ScriptedClient, file *harness.ScriptedFile) {
			c.RestartMDS()
			host.Connect()
			file.ReclaimOpen()
			host.CompleteReclaim()
		},
		"reconnect": func(_ *testing.T, _ *harness.Cluster, host *harness.ScriptedClient, _ *harness.ScriptedFile) {
			host.BindConnection()
		},
		"stop in a flush": func(t *testing.T, _ *harness.Cluster, host *harness.ScriptedClient, file *harness.ScriptedFile) {
			require.NoError(t, file.TryWriteThroughMDS(kibibyte, []byte("tail")))
			host.Disconnect()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartRelayed(t, clustertest.Options{})
			host := c.NewScriptedLinuxClient("writer")
			file := host.OpenFile("output")
			require.NoError(t, file.TryWriteThroughMDS(0, []byte("unstable")))
			injectFault(t, c, host, file)

			other := c.NewScriptedClient("other").OpenFile("output")
			requireSuccessWithoutLongWait(t, func() error { return other.TrySetSize(6) })
			require.Equal(t, "unstab", string(other.ReadThroughMDS(kibibyte)))
			require.Zero(t, c.GetStatus().InterruptedFlushCount)
		})
	}
}

func TestStatusNamesRelayedHosts(t *testing.T) {
	t.Parallel()
	c := harness.StartRelayed(t, clustertest.Options{})
	c.NewScriptedClient("direct").CreateFile("input", []byte("data"))
	c.NewScriptedLinuxClient("new")
	// A host that returns after the end of its lease has no record of its mounts.
	_, err := c.NewScriptedLinuxClient("old").OpenFile("output").TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)

	require.Equal(t, []admin.RelayedHost{
		{Name: "Linux NFSv4.2 new", Address: "127.0.0.1"},
		{Name: "Linux NFSv4.2 old", Address: "127.0.0.1", NeedsNewMount: true},
	}, c.GetStatus().RelayedHosts)
	output, err := c.RunCommand("status")
	require.NoError(t, err)
	require.Regexp(t, "RELAYED HOST.*\nLinux NFSv4.2 new .*linux-sync\nLinux NFSv4.2 old .*unmount and mount it\n", output)
}

// Each write repeats the file's content, so its mirrors are equal wherever the restart interrupts it.
func TestRestartDuringRelayedWritesRepairsNoEqualMirrors(t *testing.T) {
	t.Parallel()
	c := harness.StartRelayed(t, clustertest.Options{})
	var files []*harness.ScriptedFile
	for index := range 16 {
		files = append(files, c.NewScriptedLinuxClient(fmt.Sprint("writer", index)).OpenFile(fmt.Sprint("output", index)))
		files[index].WriteThroughMDS([]byte("saved"))
	}
	var writers sync.WaitGroup
	var writeCount atomic.Int64
	for _, file := range files {
		writers.Go(func() {
			for file.TryWriteThroughMDS(0, []byte("saved")) == nil {
				writeCount.Add(1)
			}
		})
	}
	harness.WaitUntil(t, "the hosts are writing", func() bool { return writeCount.Load() > 200 })
	c.RestartMDS()
	writers.Wait()
	harness.WaitUntil(t, "no file is being written, verified or repaired", func() bool {
		for index := range files {
			if c.ExplainFile(fmt.Sprint("output", index)).State != "clean" {
				return false
			}
		}
		return true
	})
	// On a busy machine, a missed probe can cause a repair, whose first evidence then says so.
	for index := range files {
		for _, event := range c.ExplainFile(fmt.Sprint("output", index)).History {
			if event.Kind == "evidence" {
				require.Contains(t, event.Detail, "data server failure")
				break
			}
		}
	}
}
