package fuse_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestTrashRestoresTreeAfterRecursiveRemovalAndFailover(t *testing.T) {
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, MountCount: 2})
	runCommand := func(arguments ...string) string {
		output, err := c.RunCommand(arguments...)
		require.NoError(t, err)
		return output
	}
	runScript := func(mountIndex int, script string) string {
		return runProgram(t, "sh", "-ec", `cd "$0"; `+script, c.getPath(mountIndex))
	}
	runScript(0, `mkdir -p project/run/empty project/run.old; cd project
		seq 100000 >run/reads; ln run/reads second; ln -s run/reads link; mkfifo fifo; : >"$(printf 'a\nb\377')"; echo old >run.old/log
		if [ "$(id -u)" = 0 ]; then chown -Rh 1001:1002 run link; fi
		chmod 2750 run; chmod 4711 second; find . -exec touch -h -d '2020-01-02 03:04:05.678' {} +; touch -d @0 run.old`)
	require.NoError(t, unix.Setxattr(c.getPath(0, "project/run"), "user.sample", []byte("NA12878"), 0))
	runCommand("quota", "set", "/project", "--bytes", "1GiB")
	runCommand("trash", "enable", "--retention", "14d", "/project")
	const describe = `find project -printf '%p %y %m %U %G %s %n %T@ %l\n' | sort; cksum project/second project/run.old/log`
	expected := runScript(1, describe)

	runScript(0, "rm -rf project")
	require.NoDirExists(t, c.getPath(1, "project"))
	require.Contains(t, runCommand("trash", "list", "/project/run"), "/project/run/reads\n")
	for _, name := range []string{"mds0", "mds1", "mds2"} {
		c.RestartNode(name)
	}
	c.WaitUntilVerified()
	require.NoDirExists(t, c.getPath(1, "project"))
	require.Equal(t, "Restored files: 6, directories: 4.\n", runCommand("trash", "restore", "/project"))

	for mountIndex := range 2 {
		require.Equal(t, expected, runScript(1-mountIndex, describe))
	}
	require.Equal(t, statFile(t, c.getPath(0, "project/second")).Ino, statFile(t, c.getPath(0, "project/run/reads")).Ino)
	size, err := unix.Getxattr(c.getPath(1, "project/run"), "user.sample", nil)
	require.NoError(t, err)
	require.Equal(t, len("NA12878"), size)
	require.JSONEq(t, "[]", runCommand("trash", "list", "--json"))
	require.Regexp(t, `/project +14 days`, runCommand("trash"))
	require.Contains(t, runCommand("quota"), "/project")
	writeFile(t, c.getPath(1, "project/second"), "new")
	require.Equal(t, "new", readFile(t, c.getPath(0, "project/run/reads")))
	c.verifyMirrors()
}
