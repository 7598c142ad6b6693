package fusedevice

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// cloneRequest is FUSE_DEV_IOC_CLONE.
	cloneRequest = 0x8004e500
	// maxWriteSize is the largest fuse.MountOptions.MaxWrite.
	maxWriteSize = 1 << 20
)

// CloneDevice returns a descriptor of the connection for another process. The requests
// that this process has read still end with it, but the connection lasts until the clone is closed too.
func (c *Connection) CloneDevice() (*os.File, error) {
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	if err := unix.IoctlSetPointerInt(descriptor, cloneRequest, int(c.reader.descriptor)); err != nil {
		return nil, errors.Join(fmt.Errorf("clone the FUSE descriptor: %w", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "/dev/fuse"), nil
}

// AdoptClone takes a result of CloneDevice. Only the notifications and RefuseRequests may be called on its result.
func AdoptClone(device *os.File) (*Connection, error) {
	raw, err := device.SyscallConn()
	return &Connection{device: device, raw: raw}, err
}

// Abort fails the requests that another process has read, too. device is that of the mount. It needs the file system fusectl.
func (c *Connection) Abort(device uint64) error {
	file, err := os.OpenFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", unix.Minor(device)), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	controlErr := c.raw.Control(func(descriptor uintptr) {
		// After the end of this connection, its number can belong to another.
		if !isDisconnected(descriptor) {
			_, err = file.WriteString("1")
		}
	})
	return errors.Join(err, controlErr, file.Close())
}

// RefuseRequests answers each request as an ended connection does, until the connection ends.
func (c *Connection) RefuseRequests() {
	buffer := make([]byte, maxWriteSize+requestOverhead)
	for {
		size, err := c.device.Read(buffer)
		if errors.Is(err, syscall.ENOENT) {
			continue // The caller has withdrawn the request.
		} else if err != nil {
			return
		}
		header := &fuse.OutHeader{Length: uint32(replyHeaderSize), Status: -int32(syscall.ENOTCONN), Unique: request(buffer[:size]).getID()}
		_ = binary.Write(c.device, binary.NativeEndian, header) // It fails for a request without a reply.
	}
}
