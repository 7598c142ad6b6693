package kernel

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// aclScriptPrelude defines "run_as UID COMMAND" and "expect_failure MESSAGE UID COMMAND".
const aclScriptPrelude = `run_as() { setpriv --reuid "$1" --regid "$1" --clear-groups sh -ec "$2"; }
	expect_failure() { run_as "$2" "$3" 2>&1 | grep "$1" >/run/matches || :; [ -s /run/matches ] || { echo "$3: expected $1"; exit 1; }; }
	umask 022; `

func TestNFS4ACLsAreEnforcedAndInherited(t *testing.T) {
	runOnVersions(t, addRelayedVersions([]clientVersion{linux612V42, linux61V42, linux61V41}), func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{})
		files := m.cluster.NewClient(client.Options{})
		requireACL := func(name, expected string) {
			t.Helper()
			attributes, err := files.Resolve(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, acltest.MustParse(expected).String(), attributes.AccessACL().String(), name)
		}
		require.Equal(t, "644\n644\n755\n644", m.runScript(aclScriptPrelude+`
			create_files='echo first >file; (set -C; : >exclusive); mkdir directory; mkfifo fifo'
			run_as 5001 "$create_files; stat -c %a file exclusive directory fifo; mkdir -m 700 project"
			expect_failure 'Permission denied' 5003 'ls project'
			run_as 5001 "nfs4_setfacl -a A:fd:5003:RWX project; cd project; $create_files"
			run_as 5003 'grep -q first project/file; touch project/new'
			expect_failure 'Operation not permitted' 5003 'nfs4_setfacl -a A::5004:R project/file'
			for entry in A:f:5004:R A::5004:a D:g:6000:r A::alice@example.org:R; do
				expect_failure 'Invalid argument' 5001 "nfs4_setfacl -a $entry project"
			done`))
		requireACL("/project", "u::rwx,u:5003:rwx,g::-,m::rwx,o::-")
		// NFSv4.1 has no attribute for the umask, so Linux applies it before the request.
		mask := map[string]string{"4.1": "r", "4.2": "rw"}[g.version.protocol]
		for _, name := range []string{"file", "exclusive", "fifo"} {
			requireACL("/project/"+name, "u::rw,u:5003:rwx,g::-,o::-,m::"+mask)
		}
		requireACL("/project/directory", "u::rwx,u:5003:rwx,g::-,o::-,m::x"+mask)

		// The host has cached the content and the user's rights, and the mode stays the same.
		require.NoError(t, files.SetAccessACL(t.Context(), "/project/file", acltest.MustParse("u::rw,g::-,g:6000:r,o::-,m::"+mask)))
		m.runScript(aclScriptPrelude + `expect_failure 'Permission denied' 5003 'cat project/file'`)
		require.NoError(t, files.SetAccessACL(t.Context(), "/project/file", acltest.MustParse("u::rw,g::-,g:5003:r,o::-,m::"+mask)))
		require.Contains(t, m.runScript(aclScriptPrelude+`run_as 5003 'cat project/file; nfs4_getfacl project/file'`),
			"A::OWNER@:rwatTcCy\nA::GROUP@:tcy\nA:g:5003:rtcy\nA::EVERYONE@:tcy")

		longest := acltest.MakeLongACL(511)
		require.NoError(t, files.Mkdir(t.Context(), "/longest", 0o755))
		require.NoError(t, files.SetAccessACL(t.Context(), "/longest", longest))
		require.NoError(t, files.SetDefaultACL(t.Context(), "/longest", longest))
		m.runScript(`nfs4_getfacl longest | grep -v '^#' >/run/acl; nfs4_setfacl -S /run/acl directory; nfs4_getfacl directory | grep -v '^#' | cmp - /run/acl`)
		requireACL("/directory", strings.Replace(longest.String(), "mask::r--", "mask::r-x", 1))
	})
}
