package fusedevice

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// MountDetached returns the root of another mount of the connection, which is in no file tree. It needs CAP_SYS_ADMIN, and sends
// no request. An unmount does not end the connection until that root is closed.
func (c *Connection) MountDetached() (*os.File, error) {
	configuration, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(configuration)
	if err = unix.FsconfigSetString(configuration, "fd", strconv.Itoa(int(c.reader.descriptor))); err == nil {
		err = unix.FsconfigCreate(configuration)
	}
	if err != nil {
		return nil, fmt.Errorf("fsconfig with the FUSE descriptor %d: %w", c.reader.descriptor, err)
	}
	root, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(root), "detached mount"), nil
}
