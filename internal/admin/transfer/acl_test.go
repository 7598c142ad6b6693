package transfer

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCopyWithoutACLGrantsNoAdditionalAccess(t *testing.T) {
	const owner, mask, others = 0x01, 0x10, 0x20
	for name, test := range map[string]struct {
		entries      []aclEntry
		expectedMode fs.FileMode
	}{
		"denied owning group": {[]aclEntry{{owner, 6, 0}, {aclNamedUser, 6, 5003}, {aclOwningGroup, 0, 0}, {mask, 6, 0}, {others, 0, 0}}, 0o600},
		"denied user":         {[]aclEntry{{owner, 6, 0}, {aclNamedUser, 0, 5003}, {aclOwningGroup, 4, 0}, {mask, 4, 0}, {others, 4, 0}}, 0o600},
		"denied named group":  {[]aclEntry{{owner, 6, 0}, {aclOwningGroup, 4, 0}, {aclNamedGroup, 0, 7001}, {mask, 4, 0}, {others, 4, 0}}, 0o640},
		"additional writer":   {[]aclEntry{{owner, 6, 0}, {aclNamedUser, 6, 5003}, {aclOwningGroup, 4, 0}, {mask, 6, 0}, {others, 4, 0}}, 0o644},
	} {
		t.Run(name, func(t *testing.T) {
			createFiles(t, "source")
			value, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, test.entries)
			require.NoError(t, err)
			if err = unix.Setxattr("source", accessACLName, value, 0); errors.Is(err, unix.ENOTSUP) {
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
