package transfer

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
)

func TestCopyWithoutACLGrantsNoAdditionalAccess(t *testing.T) {
	for name, test := range map[string]struct {
		text         string
		expectedMode fs.FileMode
	}{
		"denied owning group": {"u::rw,u:5003:rw,g::-,m::rw,o::-", 0o600},
		"denied user":         {"u::rw,u:5003:-,g::r,m::r,o::r", 0o600},
		"denied named group":  {"u::rw,g::r,g:7001:-,m::r,o::r", 0o640},
		"additional writer":   {"u::rw,u:5003:rw,g::r,m::rw,o::r", 0o644},
	} {
		t.Run(name, func(t *testing.T) {
			createFiles(t, "source")
			err := unix.Setxattr("source", acl.AccessXattrName, acltest.MustParse(test.text).EncodeXattr(), 0)
			if errors.Is(err, unix.ENOTSUP) {
				t.Skip("the temporary directory does not support ACLs")
			}
			require.NoError(t, err)
			require.NoError(t, copyPaths(t, Local{}, false, "source", "target"))
			info, err := os.Stat("target")
			require.NoError(t, err)
			require.Equal(t, test.expectedMode, info.Mode())
		})
	}
}

func TestOverwrittenFileInheritsNoACL(t *testing.T) {
	createFiles(t, "source", "project/private")
	err := unix.Setxattr("project", acl.DefaultXattrName, acltest.MustParse("u::rwx,u:5003:rwx,g::-,m::rwx,o::-").EncodeXattr(), 0)
	if errors.Is(err, unix.ENOTSUP) {
		t.Skip("the temporary directory does not support ACLs")
	}
	require.NoError(t, err)
	require.NoError(t, copyPaths(t, Local{}, false, "source", "project/private"))
	requireContent(t, "project/private", "source")
	_, err = unix.Getxattr("project/private", acl.AccessXattrName, nil)
	require.ErrorIs(t, err, unix.ENODATA)
}
