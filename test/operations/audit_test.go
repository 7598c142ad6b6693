package operations

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

type auditLine struct {
	Time                                  time.Time
	UID                                   *uint32
	Host, Operation, Path, Detail, Result string
	RawPath                               []byte `json:"path_base64"`
}

func (c *testCluster) readAuditLog(flags ...string) (lines []auditLine) {
	c.t.Helper()
	for text := range strings.Lines(c.runCommand(append([]string{"audit", "log", "--json"}, flags...)...)) {
		var line auditLine
		require.NoError(c.t, json.Unmarshal([]byte(text), &line))
		lines = append(lines, line)
	}
	return lines
}

func (c *testCluster) summarizeAuditLog(flags ...string) (summaries []string) {
	c.t.Helper()
	for _, line := range c.readAuditLog(flags...) {
		summaries = append(summaries, strings.Join([]string{line.Operation, line.Path, line.Result}, " "))
	}
	return summaries
}

func TestAuditLogRecordsGoClientsAndOperators(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	files := c.getClient()
	owner := client.WithCredentials(t.Context(), client.Credentials{UID: 5001, GID: 5001})
	other := client.WithCredentials(t.Context(), client.Credentials{UID: 5002, GID: 5002})
	require.NoError(t, files.Mkdir(owner, "/tree", 0o755))
	c.requireFailure("not found", "audit", "enable", "/missing")
	c.runCommand("audit", "enable", "/tree")
	c.runCommand("trash", "enable", "/tree")
	require.NoError(t, files.Mkdir(owner, "/tree.old", 0o755))
	require.NoError(t, files.Mkdir(owner, "/tree/run", 0o700))
	require.NoError(t, files.WriteFile(owner, "/tree/run/\xff", []byte("data"), 0o600))
	require.NoError(t, files.Rename(owner, "/tree/run/\xff", "/tree/reads"))
	require.Equal(t, "/tree/run/\xff", string(c.readAuditLog("--path", "/tree/run/\xff")[0].RawPath))

	_, err := files.ReadFile(other, "/tree/reads")
	require.ErrorIs(t, err, syscall.EACCES)
	_, err = files.ReadFile(other, "/tree/run/reads")
	require.ErrorIs(t, err, syscall.EACCES)
	require.ErrorIs(t, files.WriteFile(other, "/tree/reads", nil, 0o600), syscall.EACCES)
	require.ErrorIs(t, files.Chmod(other, "/tree/reads", 0o644), syscall.EPERM)
	require.ErrorIs(t, files.Remove(other, "/tree/reads"), syscall.EACCES)
	list, err := client.ParseACL("u::rw,u:5002:r,g::-,m::r,o::-")
	require.NoError(t, err)
	require.NoError(t, files.SetAccessACL(owner, "/tree/reads", list))
	c.WaitUntilVerified()
	_, err = admin.CreateSnapshot(t.Context(), c.Admin(), "/", "monday")
	require.NoError(t, err)
	require.NoError(t, files.Remove(owner, "/tree/reads"))
	_, err = files.ReadFile(other, "/.snapshot/monday/tree/reads")
	require.NoError(t, err)
	require.Equal(t, []string{
		"open /tree/reads denied", "open /tree/run/reads denied", "open /tree/reads denied", "chmod /tree/reads denied", "delete /tree/reads denied", "open /.snapshot/monday/tree/reads ok",
	}, c.summarizeAuditLog("--user", "5002"))
	last := c.readAuditLog("--user", "5002")[5]
	require.Equal(t, auditLine{Time: last.Time, UID: new(uint32(5002)), Host: "127.0.0.1", Operation: "open", Path: last.Path, Detail: "read", Result: "ok"}, last)
	require.Equal(t, []auditLine{last}, c.readAuditLog("--since", last.Time.Format(time.RFC3339Nano)))

	c.runCommand("trash", "restore", "/tree/reads")
	c.requireFailure("inside an audited tree", "audit", "disable", "/tree/run")
	require.NoError(t, files.Remove(owner, "/tree/reads"))
	require.NoError(t, files.Remove(owner, "/tree/run"))
	require.ErrorIs(t, files.Remove(owner, "/tree"), syscall.ENOTEMPTY)
	c.runCommand("trash", "purge", "/tree")
	require.Equal(t, []string{
		"audit enable /tree ok", "trash enable /tree ok", "create /tree/run ok", "create /tree/run/\ufffd ok", "rename /tree/run/\ufffd ok",
		"open /tree/reads denied", "open /tree/run/reads denied", "open /tree/reads denied", "chmod /tree/reads denied", "delete /tree/reads denied", "setacl /tree/reads ok",
		"delete /tree/reads ok", "open /.snapshot/monday/tree/reads ok", "trash restore /tree/reads ok", "audit disable /tree/run failed", "delete /tree/reads ok", "delete /tree/run ok", "trash purge /tree ok",
	}, c.summarizeAuditLog("--path", "/tree"))
	require.Contains(t, c.runCommand("audit", "log"), `/tree/run/\xff -> /tree/reads`)

	backup := c.createBackup()
	c.destroyMetadata()
	c.restoreMetadata(backup)
	require.Equal(t, []string{"audit enable /missing failed", "backup  ok", "gap  unknown"}, c.summarizeAuditLog("--path", "/missing"))
	require.Equal(t, "Retention: 90 days. Audited trees: 1.\n/tree\n", c.runCommand("audit"))
	c.requireFailure("expected 1s to", "audit", "retention", "0s")
	c.runCommand("audit", "retention", "1s")
	c.waitForStatus("the expiry of all entries", func(admin.Status) bool { return len(c.readAuditLog()) == 1 })
	require.Contains(t, c.readAuditLog()[0].Detail, "expired")
}

// followAuditLog returns a function that reads the next line of audit log --follow.
func (c *testCluster) followAuditLog() (readLine func() auditLine) {
	command := exec.CommandContext(harness.NewContext(c.t), clustertest.GetExecutable(c.t), "audit", "log", "--cluster", c.Directory(), "--follow", "--json")
	pipe, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() {
		_ = command.Process.Signal(os.Kill)
		_ = command.Wait()
	})
	scanner := bufio.NewScanner(pipe)
	return func() (line auditLine) {
		require.True(c.t, scanner.Scan(), "audit log --follow has ended")
		require.NoError(c.t, json.Unmarshal(scanner.Bytes(), &line))
		return line
	}
}

func TestAuditLogHasEachChangeOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	files, ctx := c.getClient(), harness.NewContext(t)
	require.NoError(t, files.Mkdir(ctx, "/tree", 0o755))
	c.runCommand("audit", "enable", "/tree")
	readLine := c.followAuditLog()
	followed := []auditLine{readLine()}

	const writerCount = 8
	var writers errgroup.Group
	var isStopped atomic.Bool
	var completedCount atomic.Int64
	var expectedByWriter [writerCount][]string
	for writer := range writerCount {
		writers.Go(func() error {
			for index := 0; !isStopped.Load(); index++ {
				first, second := fmt.Sprintf("/tree/%d-%d", writer, index), fmt.Sprintf("/tree/%d-%d.done", writer, index)
				if err := errors.Join(files.Mkdir(ctx, first, 0o755), files.Chmod(ctx, first, 0o700), files.Rename(ctx, first, second), files.Remove(ctx, second)); err != nil {
					return err
				}
				expectedByWriter[writer] = append(expectedByWriter[writer], "create "+first, "chmod "+first, "rename "+first, "delete "+second)
				completedCount.Add(1)
			}
			return nil
		})
	}
	waitForProgress := func() admin.Status {
		minimumCount := completedCount.Load() + 2*writerCount
		return c.waitForStatus("further changes", func(admin.Status) bool { return completedCount.Load() >= minimumCount })
	}
	for range 2 {
		c.RestartNode(fmt.Sprint("mds", waitForProgress().LeaderID-1))
	}
	waitForProgress()
	isStopped.Store(true)
	require.NoError(t, writers.Wait())

	stored := c.readAuditLog()
	var actualByWriter [writerCount][]string
	for _, line := range stored[1:] {
		writer := line.Path[len("/tree/")] - '0'
		actualByWriter[writer] = append(actualByWriter[writer], line.Operation+" "+line.Path)
		followed = append(followed, readLine())
	}
	require.Equal(t, expectedByWriter, actualByWriter)
	require.Equal(t, stored, followed)
}

func TestAuditLogRecordsARenameOntoAnOutsideLink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	files, ctx := c.getClient(), harness.NewContext(t)
	require.NoError(t, errors.Join(files.Mkdir(ctx, "/tree", 0o755), files.WriteFile(ctx, "/tree/file", nil, 0o644), files.WriteFile(ctx, "/other", nil, 0o644)))
	require.NoError(t, errors.Join(files.Link(ctx, "/tree/file", "/removed"), files.Link(ctx, "/tree/file", "/replaced")))
	c.runCommand("audit", "enable", "/tree")
	earlierCount := len(c.readAuditLog())
	require.NoError(t, files.Remove(ctx, "/removed"))
	require.Len(t, c.readAuditLog(), earlierCount+1)
	require.NoError(t, errors.Join(files.Rename(ctx, "/other", "/replaced"), files.Rename(ctx, "/replaced", "/other")))
	require.NoError(t, errors.Join(files.WriteFile(ctx, "/unrelated", nil, 0o644), files.Rename(ctx, "/unrelated", "/other")))
	require.Equal(t, []string{"delete /removed ok", "rename /other ok"}, c.summarizeAuditLog()[earlierCount:])
}

func TestAuditLogHasTrashPathsOfARenamedTree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	files, ctx := c.getClient(), harness.NewContext(t)
	c.runCommand("trash", "enable", "/")
	require.NoError(t, errors.Join(files.Mkdir(ctx, "/tree", 0o755), files.Mkdir(ctx, "/outside", 0o755)))
	c.runCommand("audit", "enable", "/tree")
	for _, name := range []string{"/tree/purged", "/tree/restored", "/outside/purged", "/outside/restored"} {
		require.NoError(t, errors.Join(files.WriteFile(ctx, name, nil, 0o644), files.Remove(ctx, name)))
	}
	require.NoError(t, files.Rename(ctx, "/tree", "/renamed"))
	earlierCount := len(c.readAuditLog())
	for _, directory := range []string{"/tree", "/outside"} {
		c.runCommand("trash", "purge", directory+"/purged")
		c.runCommand("trash", "restore", directory+"/restored", "--to", directory+"-file")
	}
	require.Equal(t, []string{
		"trash purge /tree/purged ok", "trash restore /tree/restored ok", "trash purge  ok", "trash restore  ok",
	}, c.summarizeAuditLog()[earlierCount:])
}
