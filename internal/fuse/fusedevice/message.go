package fusedevice

import (
	"encoding/binary"
	"slices"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Opcodes of linux/fuse.h, which go-fuse does not export.
const (
	opLookup          = 1
	opForget          = 2
	opGetAttr         = 3
	opSetAttr         = 4
	opSymlink         = 6
	opMknod           = 8
	opMkdir           = 9
	opUnlink          = 10
	opRmdir           = 11
	opRename          = 12
	opLink            = 13
	opOpen            = 14
	opRead            = 15
	opWrite           = 16
	opRelease         = 18
	opGetXattr        = 22
	opListXattr       = 23
	opFlush           = 25
	opOpenDir         = 27
	opReadDir         = 28
	opReleaseDir      = 29
	opCreate          = 35
	opIoctl           = 39
	opNotifyReply     = 41
	opBatchForget     = 42
	opFallocate       = 43
	opRename2         = 45
	opCopyFileRange   = 47
	opSyncFS          = 50
	opCopyFileRange64 = 53
)

// Sizes in bytes.
const (
	replyHeaderSize = int(unsafe.Sizeof(fuse.OutHeader{}))
	// maxPlainReplySize covers every fixed-size reply, and the target of a symbolic link.
	maxPlainReplySize = 4096
	maxXattrReplySize = 64 << 10
	// maxInlineWriteSize is the largest WRITE whose copy takes less time than the wake-up of a worker.
	maxInlineWriteSize = 256 << 10
)

// request is one message from the kernel. The kernel is trusted to send the
// whole structure of its opcode.
type request []byte

func (r request) getUint32(offset uintptr) uint32 { return binary.NativeEndian.Uint32(r[offset:]) }

func (r request) getOpcode() uint32 { return r.getUint32(unsafe.Offsetof(fuse.InHeader{}.Opcode)) }

func (r request) getID() uint64 {
	return binary.NativeEndian.Uint64(r[unsafe.Offsetof(fuse.InHeader{}.Unique):])
}

func (r request) getThreadID() uint32 { return r.getUint32(unsafe.Offsetof(fuse.InHeader{}.Pid)) }

// getMaxReplySize excludes the header.
func (r request) getMaxReplySize() int {
	switch r.getOpcode() {
	case opRead, opReadDir:
		return max(int(r.getUint32(unsafe.Offsetof(fuse.ReadIn{}.Size))), maxPlainReplySize)
	case opGetXattr, opListXattr, opIoctl:
		return maxXattrReplySize
	default:
		return maxPlainReplySize
	}
}

// isWriteBack reports whether the request carries pages that were changed through a mapping.
func (r request) isWriteBack() bool {
	return r.getOpcode() == opWrite && r.getUint32(unsafe.Offsetof(fuse.WriteIn{}.WriteFlags))&fuse.WRITE_CACHE != 0
}

// isChange reports whether other hosts can see an effect of the request.
func (r request) isChange() bool {
	switch r.getOpcode() {
	case opSetAttr, opSymlink, opMknod, opMkdir, opUnlink, opRmdir, opRename, opRename2, opLink, opWrite, opCreate, opFallocate, opCopyFileRange, opCopyFileRange64:
		return true
	default:
		return false
	}
}

func (r request) hasStaleNode() bool {
	nodeID := binary.NativeEndian.Uint64(r[unsafe.Offsetof(fuse.InHeader{}.NodeId):])
	if opcode := r.getOpcode(); opcode == opLink || opcode == opRename || opcode == opRename2 {
		// Their arguments begin with a second node.
		nodeID = max(nodeID, binary.NativeEndian.Uint64(r[unsafe.Sizeof(fuse.InHeader{}):]))
	} else if opcode == opCopyFileRange || opcode == opCopyFileRange64 {
		nodeID = max(nodeID, binary.NativeEndian.Uint64(r[unsafe.Offsetof(fuse.CopyFileRangeIn{}.NodeIdOut):]))
	}
	return nodeID >= FirstStaleNodeID && !slices.Contains([]uint32{opForget, opGetAttr, opGetXattr}, r.getOpcode())
}

// startsInline reports whether the request usually needs no wait; see Connection.
func (r request) startsInline() bool {
	switch r.getOpcode() {
	case opLookup, opForget, opBatchForget, opFlush, opRelease, opOpenDir, opReleaseDir, opGetAttr, opReadDir, opGetXattr, opIoctl:
		return true
	case opOpen:
		return r.getUint32(unsafe.Offsetof(fuse.OpenIn{}.Flags))&syscall.O_ACCMODE == syscall.O_RDONLY
	case opWrite:
		return r.getUint32(unsafe.Offsetof(fuse.WriteIn{}.Size)) <= maxInlineWriteSize && !r.isWriteBack()
	default:
		return false
	}
}

// The kernel supports single-threaded servers, so neither a non-blocking read nor
// a reply waits for another request. These calls therefore bypass the Go
// scheduler, which would wake its monitor thread for each.

func readDevice(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		// ENOENT means that the caller withdrew the request during the read.
		if errno != syscall.EINTR && errno != syscall.ENOENT {
			return int(count), errno
		}
	}
}

// writeReply takes at most 4 parts.
func writeReply(descriptor uintptr, parts ...[]byte) syscall.Errno {
	var vectors [4]syscall.Iovec
	for index, part := range parts {
		vectors[index].Base = unsafe.SliceData(part)
		vectors[index].SetLen(len(part))
	}
	_, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(parts)))
	return errno
}
