package fuse_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	createProjectScript = `mkdir -p project/run/empty project/logs project/becomes-file/nested; cd project
		seq 100000 >run/reads; ln run/reads second; ln -s run/reads link; mkfifo fifo; : >"$(printf 'a\nb\377')"
		echo old >logs/log; echo kept >kept; echo file >becomes-directory; echo nested >becomes-file/nested/file; truncate -s 3M sparse
		if [ "$(id -u)" = 0 ]; then chown -Rh 1001:1002 run link; fi
		chmod 2750 run; chmod 4711 second; find . -exec touch -h -d '2020-01-02 03:04:05.678' {} +`
	damageProjectScript = `cd project; echo damaged | dd of=second conv=notrunc status=none; mv logs renamed; rm -r link fifo run/empty becomes-*
		mkdir becomes-directory; echo new >becomes-directory/new; ln -s /tmp becomes-file; chmod 600 kept; ln kept run/kept; echo tail >>sparse`
	describeTreeScript = `find . \( -type d -printf '%p %m %U %G %T@\n' -o -printf '%p %y %m %U %G %s %n %T@ %l\n' \) | sort; find . -type f -exec cksum {} + | sort`
)

func runScriptIn(t *testing.T, directory, script string) string {
	t.Helper()
	return runProgram(t, "sh", "-ec", `cd "$0"; `+script, directory)
}

func TestSnapshotIsReadableThroughMountsAndRestoresItsTree(t *testing.T) {
	c := startCluster(t, clustertest.Options{MountCount: 2})
	runScriptIn(t, c.getPath(0), createProjectScript)
	require.NoError(t, unix.Setxattr(c.getPath(0, "project/run"), "user.sample", []byte("NA12878"), 0))
	c.requireCommand("quota", "set", "/project", "--bytes", "1GiB")
	expected, snapshotPath := runScriptIn(t, c.getPath(1, "project"), describeTreeScript), c.getPath(1, "project/.snapshot/first")
	require.NoDirExists(t, snapshotPath)
	c.requireCommand("snapshot", "create", "/project", "first")
	require.Equal(t, expected, runScriptIn(t, c.getPath(1, "project"), describeTreeScript))
	require.Equal(t, "first\n", runScriptIn(t, c.getPath(1), "ls project/.snapshot"))

	runScriptIn(t, c.getPath(0), damageProjectScript)
	require.NoError(t, unix.Removexattr(c.getPath(0, "project/run"), "user.sample"))
	require.Equal(t, expected, runScriptIn(t, snapshotPath, describeTreeScript))
	for _, err := range []error{
		os.WriteFile(snapshotPath+"/kept", nil, 0), os.Remove(snapshotPath + "/kept"), os.Mkdir(snapshotPath+"/../second", 0o755),
		os.Chmod(snapshotPath, 0o700), os.Rename(c.getPath(1, "project/.snapshot"), c.getPath(1, "project/other")),
	} {
		require.ErrorIs(t, err, unix.EROFS)
	}
	runScriptIn(t, c.getPath(0, "project"), "echo overwritten >kept; cp .snapshot/first/kept kept")
	require.Equal(t, "kept\n", readFile(t, c.getPath(1, "project/kept")))

	damaged := runScriptIn(t, c.getPath(1, "project"), describeTreeScript)
	c.requireCommand("snapshot", "restore", "/project", "first")
	for _, path := range []string{c.getPath(0, "project"), c.getPath(1, "project"), snapshotPath} {
		require.Equal(t, expected, runScriptIn(t, path, describeTreeScript))
		size, err := unix.Getxattr(path+"/run", "user.sample", nil)
		require.NoError(t, err)
		require.Equal(t, len("NA12878"), size)
	}
	require.Equal(t, damaged, runScriptIn(t, c.getPath(1), "cd project/.snapshot/before-restore-*; "+describeTreeScript))
	writeFile(t, c.getPath(0, "project/second"), "new")
	require.Equal(t, expected, runScriptIn(t, snapshotPath, describeTreeScript))

	c.requireCommand("snapshot", "delete", "/project", "first")
	require.NoDirExists(t, snapshotPath)
	c.verifyMirrors()
}

func TestConfinedMountReachesOnlyTheSnapshotsOfItsSubtree(t *testing.T) {
	c, mountPoint, administrator := startConfinedMount(t)
	c.requireCommand("snapshot", "create", "/site", "outer")
	require.NoDirExists(t, mountPoint+"/.snapshot")
	c.requireCommand("snapshot", "create", "/site/instrument/run", "inner")
	writeFile(t, mountPoint+"/run/sample", "changed")
	require.Equal(t, "content", readFile(t, mountPoint+"/run/.snapshot/inner/sample"))

	snapshot := openFile(t, mountPoint+"/run/.snapshot/inner", os.O_RDONLY)
	defer snapshot.Close()
	require.NoError(t, administrator.Rename(t.Context(), "/site/instrument/run", "/moved"))
	_, err := unix.Openat(int(snapshot.Fd()), "sample", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.ErrorIs(t, err, unix.ESTALE)
}
