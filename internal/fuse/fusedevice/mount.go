package fusedevice

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// mountDevice mounts a new connection at mountPoint and returns its descriptor.
func mountDevice(mountPoint string, options *fuse.MountOptions) (int, error) {
	kernelOptions := append(slices.Clone(options.Options), fmt.Sprintf("max_read=%d", options.MaxWrite))
	if options.AllowOther {
		kernelOptions = append(kernelOptions, "allow_other")
	}
	if descriptor, err := mountWithPrivilege(mountPoint, options, kernelOptions); err == nil {
		return descriptor, nil
	}
	return mountWithHelper(mountPoint, append(kernelOptions, "fsname="+options.FsName, "subtype="+options.Name))
}

func mountWithPrivilege(mountPoint string, options *fuse.MountOptions, kernelOptions []string) (int, error) {
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	// The options that fusermount3 would turn into flags are not valid in the data.
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	var dataOptions []string
	for _, option := range kernelOptions {
		switch option {
		case "noexec":
			flags |= unix.MS_NOEXEC
		case "noatime":
			flags |= unix.MS_NOATIME
		case "suid":
			flags &^= unix.MS_NOSUID
		default:
			dataOptions = append(dataOptions, option)
		}
	}
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,%s",
		descriptor, unix.S_IFDIR, os.Geteuid(), os.Getegid(), strings.Join(dataOptions, ","))
	if err = unix.Mount(options.FsName, mountPoint, "fuse."+options.Name, flags, data); err != nil {
		_ = unix.Close(descriptor) // Nothing was written.
	}
	return descriptor, err
}

// mountWithHelper runs the setuid program fusermount3, which returns the descriptor over a socket.
func mountWithHelper(mountPoint string, helperOptions []string) (int, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socketpair", err)
	}
	ownSocket, helperSocket := os.NewFile(uintptr(sockets[0]), "socket"), os.NewFile(uintptr(sockets[1]), "helper socket")
	defer ownSocket.Close()
	defer helperSocket.Close()
	helper := exec.Command("fusermount3", "-o", strings.Join(helperOptions, ","), "--", mountPoint)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{helperSocket}
	if output, err := helper.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("fusermount3: %w: %s", err, bytes.TrimSpace(output))
	}
	const descriptorSize = 4
	control := make([]byte, unix.CmsgSpace(descriptorSize))
	_, controlSize, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return 0, fmt.Errorf("receive the descriptor from fusermount3: %w", err)
	}
	if messages, err := unix.ParseSocketControlMessage(control[:controlSize]); err == nil && len(messages) == 1 {
		if descriptors, err := unix.ParseUnixRights(&messages[0]); err == nil && len(descriptors) == 1 {
			return descriptors[0], nil
		}
	}
	return 0, fmt.Errorf("the %d control bytes from fusermount3 are not one descriptor: %w", controlSize, unix.EPROTO)
}
