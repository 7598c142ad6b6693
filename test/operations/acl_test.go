package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestRestoreKeepsACLs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	const defaults = "user::rwx,user:5003:rwx,group::---,mask::rwx,other::---"
	require.NoError(t, c.getClient().SetDefaultACL(t.Context(), "/", acltest.MustParse(defaults)))
	c.writeFile("/file", 0, []byte("old"))
	backup := c.createBackup()
	c.writeFile("/file", 0, []byte("newer"))
	c.destroyMetadata()
	require.Equal(t, map[string]string{"/file": "updated"}, c.restoreMetadata(backup))
	require.Contains(t, c.runCommand("stat", "/"), defaults)
	require.Contains(t, c.runCommand("stat", "/file"), "user::rw-,user:5003:rwx,group::---")
}
