package fuse_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// auditReader returns the part of the audit log that it has not returned yet.
type auditReader struct {
	*mountedCluster
	lineCount int
}

func (r *auditReader) runCommand(arguments ...string) string {
	r.t.Helper()
	output, err := r.RunCommand(arguments...)
	require.NoError(r.t, err)
	return output
}

// readEntries formats each as "UID OPERATION PATH [NEW_PATH] [DETAIL] RESULT [ERROR]". The test's own UID is "me".
func (r *auditReader) readEntries() (entries []string) {
	r.t.Helper()
	lines := strings.Split(strings.TrimSpace(r.runCommand("audit", "log", "--json")), "\n")
	for _, line := range lines[r.lineCount:] {
		var entry map[string]any
		require.NoError(r.t, json.Unmarshal([]byte(line), &entry))
		require.NotEmpty(r.t, entry["host"], line)
		if entry["uid"] == float64(os.Getuid()) || strings.Contains(line, `"operation":"audit `) {
			entry["uid"] = "me"
		}
		// A mount that is not root may be unable to trace its callers.
		if entry["operation"] == "gap" && os.Geteuid() != 0 {
			continue
		}
		var fields []string
		for _, key := range []string{"uid", "operation", "path", "new_path", "detail", "result", "error"} {
			if value, found := entry[key]; found {
				fields = append(fields, fmt.Sprint(value))
			}
		}
		entries = append(entries, strings.Join(fields, " "))
	}
	r.lineCount = len(lines)
	return entries
}

func TestAuditLogRecordsCachedOpensAndChangesOfMounts(t *testing.T) {
	r := &auditReader{mountedCluster: startCluster(t, clustertest.Options{})}
	runProgram(t, "sh", "-ec", `cd "$0"; mkdir -p tree/run other/moved; echo a >tree/run/reads; echo b >other/moved/file; echo c >other/free`, r.getPath(0))
	r.WaitUntilVerified()
	// The mount reuses these opens until the files become audited.
	readRepeatedly := func(path string) (expected []string) {
		for range 5 {
			readFile(t, r.getPath(1, path))
			expected = append(expected, "me open /"+path+" read ok")
		}
		return expected
	}
	readRepeatedly("tree/run/reads")
	r.runCommand("audit", "enable", "/tree")
	expected := append([]string{"me audit enable /tree ok"}, readRepeatedly("tree/run/reads")...)
	readRepeatedly("other/moved/file")
	require.NoError(t, os.Rename(r.getPath(0, "other/moved"), r.getPath(0, "tree/moved")))
	expected = append(append(expected, "me rename /other/moved /tree/moved ok"), readRepeatedly("tree/moved/file")...)
	require.Equal(t, expected, r.readEntries())

	require.NoError(t, os.Mkdir(r.getPath(0, "tree/new"), 0o755))
	writeFile(t, r.getPath(0, "tree/new/é\n"), "data")
	require.NoError(t, os.Chmod(r.getPath(0, "tree/new"), 0o750))
	require.NoError(t, os.Chown(r.getPath(0, "tree/new"), -1, os.Getgid()))
	require.NoError(t, os.Link(r.getPath(0, "tree/run/reads"), r.getPath(0, "other/link")))
	readFile(t, r.getPath(1, "other/link"))
	readFile(t, r.getPath(1, "other/free"))
	require.NoError(t, os.Truncate(r.getPath(0, "tree/run/reads"), 1))
	require.NoError(t, os.Remove(r.getPath(0, "tree/new/é\n")))
	require.Equal(t, []string{
		"me create /tree/new directory ok", "me create /tree/new/é\n write ok", "me chmod /tree/new 0750 ok", fmt.Sprintf("me chown /tree/new :%d ok", os.Getgid()),
		"me link /tree/run/reads /other/link ok", "me open /tree/run/reads read ok", "me truncate /tree/run/reads 1 ok", "me delete /tree/new/é\n ok",
	}, r.readEntries())

	r.runCommand("audit", "disable", "/tree")
	readRepeatedly("tree/run/reads")
	require.Equal(t, []string{"me audit disable /tree ok"}, r.readEntries())
}

func TestAuditLogRecordsDenialsOfTheKernel(t *testing.T) {
	r := &auditReader{mountedCluster: startMultiUserCluster(t)}
	requireTools(t, "setfacl")
	runProgram(t, "sh", "-ec", `cd "$0"; mkdir -p tree/private tree/shared; chmod 700 tree/private; chmod 1777 tree/shared
		for name in secret public granted private/file shared/file; do echo data >tree/$name; done
		chmod 600 tree/secret tree/granted; setfacl -m u:1001:r tree/granted; ln -s tree/secret link; : >other; chmod 600 other`, r.getPath(0))
	r.runCommand("audit", "enable", "/tree")
	r.readEntries()
	for _, testCase := range []struct{ command, expected string }{
		{"cat tree/secret", "open /tree/secret denied EACCES"},
		{"cat link", "open /tree/secret denied EACCES"},
		{"cat tree/granted", "open /tree/granted read ok"},
		{"echo >>tree/public", "open /tree/public denied EACCES"},
		{"exec tree/public", "open /tree/public denied EACCES"},
		{"cat tree/private/file", "lookup /tree/private/file denied EACCES"},
		{"ls tree/private", "list /tree/private denied EACCES"},
		{"cd tree/private", "lookup /tree/private denied EACCES"},
		{"echo >tree/new", "create /tree/new denied EACCES"},
		{"mkdir tree/new", "create /tree/new denied EACCES"},
		{"unlink tree/public", "delete /tree/public denied EACCES"},
		{"unlink tree/shared/file", "delete /tree/shared/file denied EPERM"},
		{"mv tree/public tree/shared/new", "rename /tree/public denied EACCES"},
		{"chmod 777 tree/secret", "chmod /tree/secret denied EPERM"},
		{"chown 1001 tree/secret", "chown /tree/secret denied EPERM"},
		{"setfacl -m u:1001:r tree/secret", "setacl /tree/secret denied EPERM"},
		{"ls -ld tree/private tree/secret; ls -l tree; test ! -r tree/secret; mkdir -p tree/shared; ! cat other; ! cat tree/missing", ""},
	} {
		command := exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; `+testCase.command, r.getPath(1))
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1001, Gid: 1001}}
		output, err := command.CombinedOutput()
		require.Equal(t, strings.Contains(testCase.expected, "denied"), err != nil, "%s: %s", testCase.command, output)
		// A tool can repeat a refused call.
		var expected []string
		if testCase.expected != "" {
			expected = []string{"1001 " + testCase.expected}
		}
		require.Equal(t, expected, slices.Compact(r.readEntries()), testCase.command)
	}

	// The mount does not repeat the checks for the root of a user namespace.
	idMap := []syscall.SysProcIDMap{{HostID: 1001, Size: 1}}
	command := exec.CommandContext(t.Context(), "sh", "-c", `! cat "$0"`, r.getPath(1, "tree/secret"))
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, UidMappings: idMap, GidMappings: idMap, GidMappingsEnableSetgroups: true, Credential: new(syscall.Credential),
	}
	if err := command.Start(); err != nil {
		t.Skipf("cannot create a user namespace: %v", err)
	}
	require.NoError(t, command.Wait())
	require.Equal(t, []string{"1001 gap /tree this mount cannot detect all denials of this user in the next hour unknown"}, r.readEntries())
}

func TestAuditLogMarksDenialsThatTheMountCannotPlace(t *testing.T) {
	r := &auditReader{mountedCluster: startMultiUserCluster(t)}
	runProgram(t, "sh", "-ec", `cd "$0"; mkdir -p tree/private/private; : >tree/private/file; chmod 700 tree/private; ln -s tree/private link`, r.getPath(0))
	r.runCommand("audit", "enable", "/tree")
	r.readEntries()
	// One gap covers its user for an hour, so each call has its own.
	for uid, path := range map[uint32]string{1001: "link/file", 1002: "tree/private/private"} {
		command := exec.CommandContext(t.Context(), "stat", r.getPath(1, path))
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		require.Error(t, command.Run())
		require.Equal(t, []string{fmt.Sprint(uid, " gap /tree/private this mount cannot detect all denials of this user in the next hour unknown")}, r.readEntries())
	}
}
