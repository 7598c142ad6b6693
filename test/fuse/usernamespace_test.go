package fuse_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// The namespace maps the IDs 5001 and 5002 as 0 and 1.
const (
	namespaceSetupScript = `cd "$0"
for owner in 5001:5001 5002:5002 5002:6000 6000:5002 5001:6000 0:0; do
	mkdir $owner $owner/private $owner/sticky
	touch $owner/file $owner/private/file $owner/sticky/file
	chown -R $owner $owner
	chmod 0 $owner/file $owner/private
	chmod 1777 $owner/sticky
done`
	namespaceAccessScript = `for owner in *; do
	for command in 'cat file' 'truncate -s 1 file' 'ls private' 'stat private/file' 'mkdir private/new' 'rm -f sticky/file' \
		'touch -d @1 file' 'chmod 2640 file' 'test -g file' 'chown 1 file' 'chgrp 1 file' 'mknod sticky/device b 7 0'; do
		(cd $owner && $command) >/dev/null 2>&1
		echo "$owner $command: $?"
	done
done`
)

func TestRootOfUserNamespaceHasItsLocalRights(t *testing.T) {
	requireTools(t, "setpriv", "unshare")
	cluster := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	cluster.admitAllUsers()
	userArguments := []string{"--reuid", "5001", "--regid", "5001", "--clear-groups"}
	if err := exec.Command("setpriv", append(userArguments, "unshare", "-r", "true")...).Run(); err != nil {
		t.Skipf("an ordinary user cannot create a user namespace: %v", err)
	}
	runAccessScript := func(directory string) string {
		require.NoError(t, os.Mkdir(directory, 0o755))
		runProgram(t, "sh", "-ec", namespaceSetupScript, directory)
		idMap := []syscall.SysProcIDMap{{HostID: 5001, Size: 2}}
		command := exec.Command("sh", "-c", namespaceAccessScript)
		command.Dir = directory
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER, UidMappings: idMap, GidMappings: idMap,
			GidMappingsEnableSetgroups: true, Credential: new(syscall.Credential),
		}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	expected := runAccessScript(filepath.Join(cluster.Directory(), "local"))
	require.Contains(t, expected, "5002:5002 cat file: 0")
	require.Contains(t, expected, "5002:6000 cat file: 1")
	require.Equal(t, expected, runAccessScript(cluster.getPath(0, "tree")))

	// One thread uses the mount before it has the capabilities, with them, and after it has dropped them.
	const script = `cd "$0"; umask 777; echo data >secret
exec unshare -r sh -ec 'read line <secret; exec setpriv --bounding-set -all sh -c "! read line <secret"'`
	runProgram(t, "setpriv", append(userArguments, "sh", "-ec", script, cluster.getPath(0, "tree", "5001:5001"))...)
}
