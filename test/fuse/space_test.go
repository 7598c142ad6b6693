package fuse_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/treewalk"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func (c *mountedCluster) runScriptInMount(mountIndex int, script string) string {
	c.t.Helper()
	return runProgram(c.t, "sh", "-ec", `cd "$0"; `+script, c.getPath(mountIndex))
}

// deleteByFind returns the result of each path in the output of find --delete.
func (c *mountedCluster) deleteByFind(arguments ...string) map[string]string {
	c.t.Helper()
	var reports []struct{ Path, Result string }
	require.NoError(c.t, json.Unmarshal([]byte(c.requireCommand(append([]string{"find", "--delete", "--json", "--connect-timeout=1m"}, arguments...)...)), &reports))
	resultByPath := map[string]string{}
	for _, report := range reports {
		resultByPath[report.Path] = report.Result
	}
	return resultByPath
}

type diskUsage struct {
	admin.QuotaAmount
	UID         uint32      `json:"uid"`
	IsFromQuota bool        `json:"from_quota"`
	Users       []diskUsage `json:"users"`
}

func (c *mountedCluster) getDiskUsage(arguments ...string) (usage diskUsage) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.requireCommand(append([]string{"du", "--json"}, arguments...)...)), &usage))
	return usage
}

func splitRecords(output string) []string {
	return slices.Sorted(strings.FieldsFuncSeq(output, func(character rune) bool { return character == 0 }))
}

func TestDiskUsageAndFindMatchGNUTools(t *testing.T) {
	requireTools(t, "du", "find")
	c := startCluster(t, clustertest.Options{})
	c.runScriptInMount(0, `mkdir -p tree/run/deep/deeper tree/empty tree/other; cd tree
		seq 1000 >run/a.bam; ln run/a.bam other/second.bam; ln run/a.bam ../outside; seq 10 >run/deep/deeper/b.txt; truncate -s 3G run/sparse
		ln -s run link; mkfifo fifo; echo x >"$(printf 'a\nb\377')"; : >'!'; : >.hidden.bam; head -c 1024 /dev/zero >other/exact
		touch -d '100 days ago' run/a.bam run/deep; touch -m -d '100 days ago' other/exact; touch -a -d '100 days ago' run/sparse
		if [ "$(id -u)" = 0 ]; then chown -Rh 1001 run link; fi`)
	c.requireCommand("snapshot", "create", "/tree", "first")

	for _, root := range []string{"tree", "tree/run/a.bam", "tree/link", "tree/empty", "tree/.snapshot/first"} {
		// GNU du lists each inode once. Its sizes of other types than regular files depend on its version.
		var expectedTotal admin.QuotaAmount
		expectedByUID := map[uint32]admin.QuotaAmount{}
		for _, record := range splitRecords(c.runScriptInMount(1, "du -ab0 "+root)) {
			sizeText, name, _ := strings.Cut(record, "\t")
			info, err := os.Lstat(c.getPath(1, name))
			require.NoError(t, err)
			amount, uid := admin.QuotaAmount{FileCount: 1}, statFile(t, c.getPath(1, name)).Uid
			if info.Mode().IsRegular() {
				amount.Bytes, err = strconv.ParseUint(sizeText, 10, 64)
				require.NoError(t, err)
			}
			expectedTotal, expectedByUID[uid] = expectedTotal.Add(amount), expectedByUID[uid].Add(amount)
		}
		usage := c.getDiskUsage("--by-user", "/"+root)
		require.Equal(t, expectedTotal, usage.QuotaAmount, root)
		require.Len(t, usage.Users, len(expectedByUID), root)
		for _, owner := range usage.Users {
			require.Equal(t, expectedByUID[owner.UID], owner.QuotaAmount, root)
		}
	}

	owner := fmt.Sprint(statFile(t, c.getPath(1, "tree/run")).Uid)
	for gnuArguments, arguments := range map[string][]string{
		"tree":                          {"/tree/"},
		"tree/link":                     {"/tree/link"},
		"tree/.snapshot/first":          {"/tree/.snapshot/first"},
		"tree -name '*.bam'":            {"/tree", "--name", "*.bam"},
		"tree -name '[!a-e]*'":          {"/tree", "--name", "[!a-e]*"},
		"tree -name absent":             {"/tree", "--name", "absent"},
		"tree -type l":                  {"/tree", "--type", "l"},
		"tree -uid " + owner:            {"/tree", "--user", owner},
		"tree -type f -size +1024c":     {"/tree", "--larger-than", "1KiB"},
		"tree -mmin +60":                {"/tree", "--unmodified-for", "1h"},
		"tree -atime +60":               {"/tree", "--unaccessed-for", "60d"},
		"tree -atime +99":               {"/tree", "--unaccessed-for", "98d"},
		"tree -atime +100":              {"/tree", "--unaccessed-for", "99d12h"},
		"tree -mtime +9 -atime +9":      {"/tree", "--unmodified-for", "9d", "--unaccessed-for", "9d"},
		"tree/run/a.bam -name 'a.b?m' ": {"/tree/run/a.bam", "--name", "a.b?m"},
	} {
		expected := c.runScriptInMount(1, "LC_ALL=C TZ=UTC find "+gnuArguments+` -printf '/%p\0'`)
		require.Equal(t, splitRecords(expected), splitRecords(c.requireCommand(append([]string{"find", "--print0"}, arguments...)...)), gnuArguments)
	}
	require.Contains(t, c.requireCommand("find", "--json", "/tree", "--name", "a?b?"), `"path_base64":"L3RyZWUvYQpi/w=="`)
	require.JSONEq(t, "[]", c.requireCommand("find", "--json", "/tree", "--name", "absent"))

	// The counters of a quota include an open file without a link, and du does not.
	c.requireCommand("quota", "set", "/tree", "--bytes", "1TiB")
	openFile(t, c.getPath(0, "tree/other/exact"), os.O_RDONLY)
	require.NoError(t, os.Remove(c.getPath(0, "tree/other/exact")))
	waitUntil(t, "the quota has counted its files", func() bool { return c.getDiskUsage("/tree").IsFromQuota })
	require.Equal(t, diskUsage{QuotaAmount: c.getDiskUsage("/tree").QuotaAmount}, c.getDiskUsage("--walk", "/tree"))

	for expectedError, arguments := range map[string][]string{
		"no such file":          {"du", "/absent"},
		"--delete needs":        {"find", "/tree", "--delete"},
		"condition is repeated": {"find", "/tree", "--delete", "--unmodified-for", "90d", "--unmodified-for", "1d"},
		"is relative":           {"find", ".", "--delete", "--name", "*"},
		"without a slash":       {"find", "/tree", "--delete", "--name", ""},
		"syntax error":          {"find", "/tree", "--name", "*[a"},
		"character classes":     {"find", "/tree", "--name", "[[:digit:]]"},
		"no negative duration":  {"find", "/tree", "--delete", "--unmodified-for", "-1h"},
		"expected a user ID":    {"find", "/tree", "--delete", "--user", ""},
		"read-only file system": {"find", "/tree/.snapshot/first", "--delete", "--name", "b.txt"},
	} {
		_, err := c.RunCommand(arguments...)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestFindDeletesOnlyClosedAndUnchangedFiles(t *testing.T) {
	c := startCluster(t, clustertest.Options{})
	c.runScriptInMount(0, `mkdir -p scratch/moved scratch/kept; cd scratch
		for name in old reader writer appended accessed replaced renamed linked removed late moved/file kept/file ../outside; do echo data >$name; done
		ln old second; ln -s old link; find .. -mindepth 1 -exec touch -h -d '100 days ago' {} +; echo data >new`)
	c.requireCommand("trash", "enable", "--retention", "30d", "/scratch/kept")

	var matches []treewalk.Match
	filter := admin.FileFilter{UnmodifiedFor: new(time.Hour)}
	require.NoError(t, treewalk.FindFiles(t.Context(), c.Admin(), "/scratch", filter, func(page []treewalk.Match) error {
		matches = append(matches, page...)
		return nil
	}))
	// With these descriptors in the test process, each of its forks would block while the mount is paused.
	startProgram(t, "sh", "-ec", `exec 3<"$0/reader" 4>>"$0/writer"; echo opened; exec sleep infinity`, c.getPath(1, "scratch")).waitForLine("opened")
	c.runScriptInMount(0, `cd scratch; echo more >>appended; touch -d '100 days ago' appended; touch -a accessed; mv moved ..; ln linked ../linked
		echo other >temporary; touch -r replaced temporary; mv temporary replaced; mv renamed ../renamed; rm removed`)
	matches = slices.DeleteFunc(matches, func(match treewalk.Match) bool { return match.Path == "/scratch/late" })
	require.FileExists(t, c.getPath(1, "scratch/old"))

	// The clients send each close in the background, and until then a changed file is skipped as open.
	outcomeByName := map[string]admin.DeletionOutcome{}
	waitUntil(t, "only the two open files remain", func() bool {
		var openMatches []treewalk.Match
		require.NoError(t, treewalk.DeleteMatches(t.Context(), c.Admin(), matches, func(results []treewalk.Match) error {
			for _, result := range results {
				if outcomeByName[strings.TrimPrefix(result.Path, "/scratch/")] = result.Outcome; result.Outcome == admin.FileOpen {
					openMatches = append(openMatches, result)
				}
			}
			return nil
		}))
		matches = openMatches
		return len(matches) <= 2
	})
	require.Equal(t, map[string]admin.DeletionOutcome{
		"old": "deleted", "second": "deleted", "link": "deleted", "kept/file": "deleted", "reader": "open", "writer": "open",
		"appended": "changed", "accessed": "changed", "replaced": "changed", "linked": "changed",
		"renamed": "missing", "removed": "missing", "moved/file": "missing",
	}, outcomeByName)
	require.NoFileExists(t, c.getPath(1, "scratch/old"))
	require.FileExists(t, c.getPath(1, "moved/file"))

	auditLog := c.requireCommand("audit", "log")
	require.Contains(t, auditLog, "find --delete")
	require.NotContains(t, auditLog, "/scratch/old", "a deleted name outside the audited trees")
	c.requireCommand("audit", "enable", "/scratch")
	waitUntil(t, "the command deletes the closed file", func() bool {
		return c.requireCommand("find", "/scratch", "--name", "late", "--unmodified-for", "60d", "--delete") == "/scratch/late\n"
	})
	require.Regexp(t, `find --delete.*/scratch/late`, c.requireCommand("audit", "log"))
	retentionByPath := map[string]time.Duration{}
	for entry, err := range admin.ScanTrash(t.Context(), c.Admin(), "/scratch") {
		require.NoError(t, err)
		retentionByPath[string(entry.Path)] = time.Duration(entry.ExpiryTime - entry.DeletionTime)
	}
	require.Equal(t, admin.DefaultRetention, retentionByPath["/scratch/late"])
	require.Equal(t, 30*24*time.Hour, retentionByPath["/scratch/kept/file"])

	// A new leader knows no open until its paused client has reclaimed it.
	require.NoError(t, c.PauseNode("mount1"))
	c.RestartNode("mds0")
	waitUntil(t, "the MDS serves", func() bool {
		_, err := c.Admin().ListQuotas(t.Context())
		return err == nil
	})
	var resumer errgroup.Group
	resumer.Go(func() error {
		results, err := c.Admin().DeleteFoundFiles(t.Context(), []admin.FoundFile{{FileVersion: matches[0].FileVersion, Path: []byte(matches[0].Path)}})
		if err == nil && len(results) > 0 {
			err = fmt.Errorf("outcome %q in the grace period, expected none", results[0].Outcome)
		}
		return errors.Join(err, c.ResumeNode("mount1"))
	})
	require.Equal(t, map[string]string{"/scratch/reader": "open", "/scratch/writer": "open"}, c.deleteByFind("/scratch", "--name", "[rw]*er", "--unmodified-for", "60d"))
	require.NoError(t, resumer.Wait())

	c.requireCommand("trash", "restore", "--all", "--since", "1h", "/scratch")
	require.Equal(t, strings.Repeat("data\n", 6), c.runScriptInMount(1, "cd scratch; cat old second link late kept/file new"))
}
