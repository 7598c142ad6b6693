package observe

import (
	"encoding/json"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestQuotaStopsWriterAndKeepsSavedData(t *testing.T) {
	t.Parallel()
	const chunkLength, limit = 64 << 10, 1 << 20
	cluster := harness.Start(t, clustertest.Options{})
	ctx, files := harness.NewContext(t), cluster.NewClient(client.Options{})
	getUsage := func(arguments ...string) admin.QuotaAmount {
		var quotas []struct {
			Usage      admin.QuotaAmount
			IsCounting bool `json:"counting"`
		}
		harness.WaitUntil(t, "the usage is counted", func() bool {
			require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster, append(arguments, "--json")...)), &quotas))
			return !quotas[0].IsCounting
		})
		return quotas[0].Usage
	}
	chunk := harness.GenerateData(1, chunkLength)
	require.NoError(t, files.MkdirAll(ctx, "/project/run", 0o755))
	require.NoError(t, files.WriteFile(ctx, "/project/run/existing", chunk, 0o644))
	require.Equal(t, admin.QuotaAmount{Bytes: chunkLength, FileCount: 3}, getUsage("quota", "set", "/project", "--bytes", "1MiB"))
	_, err := cluster.RunCommand("quota", "set", "/project/run")
	require.ErrorContains(t, err, "cannot be nested")

	output, err := files.Create(ctx, "/project/output")
	require.NoError(t, err)
	var saved []byte
	for err == nil && len(saved) < 1000*limit {
		if _, err = output.Write(chunk); err == nil {
			err = output.Sync()
		}
		if err == nil {
			saved = append(saved, chunk...)
		}
	}
	require.ErrorIs(t, err, syscall.EDQUOT)
	require.GreaterOrEqual(t, len(saved), limit-chunkLength)
	_ = output.Close() // It may repeat the error.
	require.ErrorIs(t, files.Truncate(ctx, "/project/run/existing", limit), syscall.EDQUOT)

	cluster.RestartMDS()
	require.Equal(t, admin.QuotaAmount{Bytes: uint64(chunkLength + len(saved)), FileCount: 4}, getUsage("quota"))
	actual, err := files.ReadFile(ctx, "/project/output")
	require.NoError(t, err)
	harness.RequireEqualBytes(t, saved, actual, "the saved data")
	require.ErrorIs(t, files.WriteFile(ctx, "/project/more", chunk, 0o644), syscall.EDQUOT)

	require.NoError(t, files.Rename(ctx, "/project/output", "/output"))
	require.NoError(t, files.WriteFile(ctx, "/project/more", chunk, 0o644))
	require.Regexp(t, `/project +128 KiB +1.0 MiB +4 +none`, runCommand(t, cluster, "quota"))
	runCommand(t, cluster, "quota", "remove", "/project")
	require.JSONEq(t, "[]", runCommand(t, cluster, "quota", "--json"))
}

func TestQuotaCountsWhatLinuxHasNotCommitted(t *testing.T) {
	t.Parallel()
	const limit = 64 << 10
	cluster := harness.Start(t, clustertest.Options{})
	runCommand(t, cluster, "quota", "set", "/", "--bytes", "64KiB")
	file := cluster.NewScriptedClient("Linux NFSv4.2 writer").OpenFile("output")
	file.GetLayout()
	cluster.WriteMirrors(file.Mirrors, 0, harness.GenerateData(1, limit))
	// A GETATTR of the file would refresh its size, so only the quota is read.
	harness.WaitUntil(t, "the quota is full", func() bool {
		var quotas []struct{ Usage admin.QuotaAmount }
		require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster, "quota", "--json")), &quotas))
		return quotas[0].Usage.Bytes == limit
	})
	err := cluster.NewClient(client.Options{}).WriteFile(harness.NewContext(t), "/more", []byte("content"), 0o644)
	require.ErrorIs(t, err, syscall.EDQUOT)
}

// This is an open issue, and the test requires its present result: quota set returns before the recall of an older layout has ended.
func TestWriterWithOlderLayoutExceedsNewLimit(t *testing.T) {
	t.Parallel()
	const limit = 64 << 10
	cluster := harness.Start(t, clustertest.Options{RecallTimeout: time.Hour})
	file := cluster.NewScriptedClient("writer").OpenFile("output")
	file.GetLayout()
	runCommand(t, cluster, "quota", "set", "/", "--bytes", "64KiB")
	file.SaveData(0, harness.GenerateData(1, 2*limit))
	size, _ := file.GetContentAttributes()
	require.EqualValues(t, 2*limit, size)
}
