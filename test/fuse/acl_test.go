package fuse_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	// aclScriptPrelude defines "run_as UID COMMAND..." and "expect_failure MESSAGE COMMAND...".
	aclScriptPrelude = `run_as() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
		expect_failure() { if output=$("${@:2}" 2>&1) || [[ $output != *"$1"* ]]; then echo "${*:2}: $output, expected $1"; exit 1; fi; }
		umask 022; cd "$0"; `
	// createACLTree makes a tree in which each kind of file has an ACL, and in which some files lack the inherited one.
	createACLTree = `mkdir -p project/plain; echo old >project/old; setfacl -m u:5003:rwx,d:u:5003:rwx,d:g:6000:rx project
		mkdir project/run; echo reads >project/run/reads; ln project/run/reads project/link; mkfifo project/fifo; ln -s run project/symlink
		setfacl -m u:5004:-,m::r project/run/reads; chown -Rh 5001:5001 project; chmod g+s project/run`
	describeACLTree = `find project ! -type l | sort | xargs getfacl --numeric`
)

func startACLCluster(t *testing.T) *mountedCluster {
	t.Helper()
	requireTools(t, "setfacl", "setpriv")
	return startMultiUserCluster(t)
}

func runACLScript(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	return runProgram(t, "bash", append([]string{"-ec", aclScriptPrelude + script, directory}, arguments...)...)
}

func (c *mountedCluster) requireCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.RunCommand(arguments...)
	require.NoError(c.t, err)
	return output
}

func TestACLSharesAProjectUntilItIsRevoked(t *testing.T) {
	c := startACLCluster(t)
	runACLScript(t, c.getPath(0), `run_as 5001 mkdir -m 700 project
		expect_failure 'Permission denied' run_as 5003 ls "$1"
		run_as 5001 setfacl -m u:5003:rwX,u:5004:rwX,d:u:5003:rwX,d:u:5004:rwX project
		run_as 5001 sh -ec 'mkdir project/run; echo first >project/run/log; cp /bin/true project/tool; mkfifo project/fifo'
		run_as 5003 sh -ec 'cd "$0"; echo second >>run/log; touch run/new; ./tool; : <>fifo' "$1"
		expect_failure 'Operation not permitted' run_as 5003 setfacl -m u:5005:r "$1/run/log"
		expect_failure 'Argument list too long' setfacl -m "$(seq -s, -f u:%g:r 600)" project
		for _ in 1 2 3; do
			for test in '. ls' 'run/log cat' 'tool env' 'fifo test -w'; do
				read -r name command <<<"$test"
				run_as 5003 $command "$1/$name"
				run_as 5001 setfacl -x u:5003 "project/$name"
				expect_failure '' run_as 5003 $command "$1/$name"
				run_as 5001 setfacl -m u:5003:rwx "project/$name"
			done
		done`, c.getPath(1, "project"))
	c.requireCommand("mkdir", "/project/new", "/other")
	require.Contains(t, c.requireCommand("stat", "/project/new"), "user:5004:rwx,group::---,mask::rwx,other::---\nDefault ACL:")
	require.Regexp(t, `(?s)drwxr-xr-x .* other\n.*drwxrwx---\+ `, c.requireCommand("ls", "-l", "/"))
}

func TestArchiveCopiesKeepACLs(t *testing.T) {
	c := startACLCluster(t)
	source, exported := makeSharedDirectory(t), makeSharedDirectory(t)
	runACLScript(t, source, createACLTree)
	runACLScript(t, c.getPath(0), `setfacl -m d:u:5009:rwx . "$1"; mkdir coreutils tar "$1/coreutils"`, exported)
	requireEqualACLs := func(directories ...string) {
		t.Helper()
		for _, directory := range directories {
			require.Equal(t, runACLScript(t, source, describeACLTree), runACLScript(t, directory, describeACLTree), directory)
		}
	}
	runACLScript(t, source, `cp -a project "$1/coreutils"; cp -a "$1/coreutils/project" "$2/coreutils"
		setfacl -k "$1/tar"; tar --acls -c project | tar --acls -x -C "$1/tar"`, c.getPath(0), exported)
	requireEqualACLs(c.getPath(1, "coreutils"), exported+"/coreutils", c.getPath(1, "tar"))

	for _, change := range []string{":", "setfacl -n -m u:5005:r project/run/reads project/fifo", "setfacl -R -b project"} {
		runACLScript(t, source, change)
		c.requireCommand("cp", "-a", "-u", source+"/project", "mirrorfs:/")
		c.requireCommand("cp", "-a", "-u", "mirrorfs:/project", exported)
		requireEqualACLs(c.getPath(1), exported)
	}
}

func TestCopyThatCannotKeepAnACLGrantsNothingMore(t *testing.T) {
	c := startACLCluster(t)
	local := makeSharedDirectory(t)
	runACLScript(t, c.getPath(0), `echo secret | tee file >target; setfacl --set u::rw,u:5003:rw,g::-,o::- file target`)
	c.requireCommand("cp", "mirrorfs:/file", local)
	require.Equal(t, "600\n", runACLScript(t, local, "stat -c %a file"))
	c.requireCommand("cp", local+"/file", "mirrorfs:/target")
	require.Contains(t, c.requireCommand("stat", "/target"), "user:5003:rw-", "an overwritten file keeps its ACL")

	// ramfs has no ACLs.
	runProgram(t, "unshare", "--mount", "bash", "-ec", aclScriptPrelude+`mount -t ramfs none "$0"
		expect_failure 'set the ACL of' "$1" --cluster "$2" cp -a mirrorfs:/file "$0"
		[[ $(stat -c %a "$0/file") == 600 ]]`, local, clustertest.GetExecutable(t), c.Directory())
}

func TestTrashKeepsACLs(t *testing.T) {
	c := startACLCluster(t)
	c.requireCommand("trash", "enable", "/")
	expected := runACLScript(t, c.getPath(0), createACLTree+"; "+describeACLTree)
	runACLScript(t, c.getPath(0), "rm -r project; setfacl -m d:u:5009:rwx .")
	c.requireCommand("trash", "restore", "/project")
	require.Equal(t, expected, runACLScript(t, c.getPath(1), describeACLTree))

	// A directory that a restore must create gets the ACLs of the original, and inherits none.
	runACLScript(t, c.getPath(0), "rm project/run/reads")
	c.requireCommand("trash", "restore", "--to", "/copy", "/project")
	const describe = "getfacl --numeric . run run/reads"
	runACLScript(t, c.getPath(0), "ln project/link project/run/reads")
	require.Equal(t, runACLScript(t, c.getPath(1, "project"), describe), runACLScript(t, c.getPath(1, "copy"), describe))
}
