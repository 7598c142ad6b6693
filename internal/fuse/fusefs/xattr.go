package fusefs

import (
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
)

// userPrefix is the only namespace of extended attributes that the server stores (RFC 8276).
const userPrefix = "user."

// replyValue copies value into buffer. go-fuse turns ERANGE for an empty buffer into the size.
func replyValue(buffer, value []byte) (uint32, fuse.Status) {
	if copy(buffer, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (fs *fileSystem) GetXAttr(interrupted <-chan struct{}, header *fuse.InHeader, fullName string, buffer []byte) (uint32, fuse.Status) {
	if slices.Contains(aclXattrNames, fullName) {
		return fs.getACLXattr(header.NodeId, fullName, buffer)
	}
	if header.NodeId >= fusedevice.FirstStaleNodeID {
		return 0, fuse.Status(syscall.ESTALE)
	}
	if fullName == capabilityXattrName {
		_ = fs.prepareFirstWrite(interrupted, header) // It fails only for a caller that is being killed.
	}
	name, isUser := strings.CutPrefix(fullName, userPrefix)
	if !isUser {
		return 0, fuse.ENOTSUP
	}
	ctx, end := fs.beginRequest(interrupted, header)
	defer end()
	value, err := fs.client.GetXattr(ctx, fs.getHandle(header.NodeId), name)
	if err != nil {
		return 0, fs.toNodeStatus(header, err)
	}
	return replyValue(buffer, value)
}

func (fs *fileSystem) ListXAttr(interrupted <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	ctx, end := fs.beginRequest(interrupted, header)
	defer end()
	names, err := fs.client.ListXattrs(ctx, fs.getHandle(header.NodeId))
	if err != nil {
		return 0, fs.toNodeStatus(header, err)
	}
	list := fs.listACLXattrs(header.NodeId)
	for _, name := range names {
		list = append(list, userPrefix+name+"\x00"...)
	}
	return replyValue(buffer, list)
}

func (fs *fileSystem) SetXAttr(interrupted <-chan struct{}, in *fuse.SetXAttrIn, fullName string, value []byte) fuse.Status {
	if slices.Contains(aclXattrNames, fullName) {
		return fs.setACLXattr(interrupted, &in.InHeader, fullName, value, in.SetXAttrFlags)
	}
	name, isUser := strings.CutPrefix(fullName, userPrefix)
	if !isUser {
		return fuse.ENOTSUP
	}
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	// An abandoned call may outlive the request's buffer.
	value = append([]byte(nil), value...)
	return fs.toNodeStatus(&in.InHeader, fs.client.SetXattr(ctx, fs.getHandle(in.NodeId), name, value, int(in.Flags)))
}

func (fs *fileSystem) RemoveXAttr(interrupted <-chan struct{}, header *fuse.InHeader, fullName string) fuse.Status {
	if slices.Contains(aclXattrNames, fullName) {
		return fs.setACLXattr(interrupted, header, fullName, nil, 0)
	}
	name, isUser := strings.CutPrefix(fullName, userPrefix)
	if !isUser {
		return fuse.ENOTSUP
	}
	ctx, end := fs.beginRequest(interrupted, header)
	defer end()
	return fs.toNodeStatus(header, fs.client.RemoveXattr(ctx, fs.getHandle(header.NodeId), name))
}
