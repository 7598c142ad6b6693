package acl_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
)

func assumeIdentity(caller acl.Caller) error {
	var groups []int
	for _, gid := range caller.Groups {
		groups = append(groups, int(gid))
	}
	return errors.Join(unix.Setgroups(groups), unix.Setfsgid(int(caller.GID)), unix.Setfsuid(int(caller.UID)))
}

// Through a mount, the kernel's own check would hide a permission that only this package grants.
func TestEvaluationMatchesLocalFileSystem(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.Chown(ownerUID, owningGID))
	// The thread changes its credentials, so it must end with the test.
	runtime.LockOSThread()
	defer func() { require.NoError(t, assumeIdentity(acl.Caller{})) }()
	random := rand.New(rand.NewPCG(6, 0))
	for range 1000 {
		access := acltest.GenerateACL(random, namedUIDs, namedGIDs)
		require.NoError(t, assumeIdentity(acl.Caller{}))
		require.NoError(t, unix.Fsetxattr(int(directory.Fd()), acl.AccessXattrName, access.EncodeXattr(), 0))
		file := makeFile(access)
		for _, caller := range listCallers() {
			if caller.UID == 0 {
				continue
			}
			require.NoError(t, assumeIdentity(caller))
			for required := range acl.AllPermissions + 1 {
				err := unix.Faccessat2(int(directory.Fd()), "", uint32(required), unix.AT_EACCESS|unix.AT_EMPTY_PATH)
				if file.IsPermitted(caller, required) != (err == nil) {
					t.Fatalf("%s differs from Linux, which gives %v for %s by %+v", access, err, required, caller)
				}
			}
		}
	}
}
