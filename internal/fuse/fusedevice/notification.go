package fusedevice

import (
	"encoding/binary"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// InvalidateInode makes the kernel drop the attributes of a node, and write back and
// drop the pages of a range. A length of 0 extends to the end. It returns ENOENT
// if the kernel has no such inode. It includes PrepareToWait.
func (c *Connection) InvalidateInode(nodeID uint64, offset, length int64) error {
	c.ReleaseReader()
	return c.sendNotification(fuse.NOTIFY_INVAL_INODE, &fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}, nil)
}

// InvalidateAttributes makes the kernel drop the attributes of a node, and ignore those in the
// replies to earlier requests. It has the errors of InvalidateInode, but waits for no page.
func (c *Connection) InvalidateAttributes(nodeID uint64) error {
	return c.sendNotification(fuse.NOTIFY_INVAL_INODE, &fuse.NotifyInvalInodeOut{Ino: nodeID, Off: -1}, nil)
}

// StoreData copies data into the kernel's pages of a node, and raises the size that the
// kernel knows to the end of data. It has the errors of InvalidateInode, and includes PrepareToWait.
func (c *Connection) StoreData(nodeID, offset uint64, data []byte) error {
	c.ReleaseReader()
	return c.sendNotification(fuse.NOTIFY_STORE_CACHE, &fuse.NotifyStoreOut{Nodeid: nodeID, Offset: offset, Size: uint32(len(data))}, data)
}

// sendNotification takes a code of go-fuse, which is the negated code of the protocol.
func (c *Connection) sendNotification(code int32, arguments any, data []byte) error {
	header := &fuse.OutHeader{Length: uint32(replyHeaderSize + binary.Size(arguments) + len(data)), Status: -code}
	var encoded []byte
	var err error
	for _, part := range []any{header, arguments, data} {
		if encoded, err = binary.Append(encoded, binary.NativeEndian, part); err != nil {
			return err
		}
	}
	// File.Write would serialize the notifications, and one can wait for a page that needs another.
	var writeErr error
	err = c.raw.Control(func(descriptor uintptr) { _, writeErr = syscall.Write(int(descriptor), encoded) })
	return errors.Join(err, writeErr)
}
