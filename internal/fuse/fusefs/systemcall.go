package fusefs

import (
	"encoding/binary"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// blockTimeout bounds the wait for a caller that was preempted after it sent its request.
	blockTimeout      = 10 * time.Second
	blockPollInterval = 10 * time.Microsecond
	// maxVectorLength is UIO_MAXIOV. maxSubmissionCount is the default of fs.aio-max-nr.
	maxVectorLength    = 1024
	maxSubmissionCount = 1 << 16
	// legacyOpenNumber is open(2) on x86-64. On arm64 that number belongs to a call that opens nothing.
	legacyOpenNumber = 2
)

// The opcodes of linux/aio_abi.h.
const (
	aioRead        = 0
	aioWrite       = 1
	aioVectorRead  = 7
	aioVectorWrite = 8
)

// systemCall is the call in which a thread is blocked.
type systemCall struct {
	threadID uint32
	// number is -1 if the call is unknown.
	number    int
	arguments [6]uint64
	// is32Bit means that the stack is below 4 GiB, so number may be from the table of 32-bit programs.
	is32Bit bool
}

// readSystemCall returns the system call that sent a thread's request. That needs the right to trace the thread.
func readSystemCall(threadID uint32) systemCall {
	line := readThreadFile(threadID, "syscall")
	for start := time.Now(); line == "running\n" && time.Since(start) < blockTimeout; line = readThreadFile(threadID, "syscall") {
		// time.Sleep would take a millisecond in an idle process. EINTR only shortens the interval.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(blockPollInterval.Nanoseconds())), nil)
	}
	call := systemCall{threadID: threadID}
	fields := []any{&call.number}
	for index := range call.arguments {
		fields = append(fields, &call.arguments[index])
	}
	var stackPointer uint64
	if _, err := fmt.Sscan(line, append(fields, &stackPointer)...); err != nil {
		return systemCall{number: -1}
	}
	// A worker of io_uring has no stack, and shows the registers of the thread that created it.
	if stackPointer == 0 {
		return systemCall{threadID: threadID, number: unix.SYS_IO_URING_ENTER}
	}
	call.is32Bit = stackPointer>>32 == 0
	return call
}

// isOpen is false for a 32-bit program, whose calls have other numbers.
func (c systemCall) isOpen() bool {
	return slices.Contains([]int{unix.SYS_OPENAT, unix.SYS_OPENAT2, legacyOpenNumber}, c.number)
}

func (c systemCall) isWrite() bool {
	return slices.Contains([]int{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}, c.number)
}

// changesEntry reports whether the call adds, moves or removes an entry with this name, and has no path that leads through one.
func (c systemCall) changesEntry(name string) (isChanged bool) {
	pathIndexesByNumber := map[int][]int{
		unix.SYS_RENAMEAT: {1, 3}, unix.SYS_RENAMEAT2: {1, 3}, unix.SYS_MKDIRAT: {1}, unix.SYS_UNLINKAT: {1}, unix.SYS_SYMLINKAT: {2}, unix.SYS_MKNODAT: {1},
	}
	if runtime.GOARCH == "amd64" {
		// rename, mkdir, rmdir, unlink, symlink and mknod
		maps.Copy(pathIndexesByNumber, map[int][]int{82: {0, 1}, 83: {0}, 84: {0}, 87: {0}, 88: {1}, 133: {0}})
	}
	for _, index := range pathIndexesByNumber[c.number] {
		components := strings.Split(strings.TrimRight(c.readPath(c.arguments[index]), "/"), "/")
		if slices.Contains(components[:len(components)-1], name) {
			return false
		}
		isChanged = isChanged || components[len(components)-1] == name
	}
	return isChanged
}

// readPath reads one page at a time, because the next one may not be mapped.
func (c systemCall) readPath(address uint64) string {
	content := readThreadMemory[byte](c.threadID, address, pageSize-address%pageSize)
	if !slices.Contains(content, 0) {
		content = append(content, readThreadMemory[byte](c.threadID, address+uint64(len(content)), pageSize)...)
	}
	return unix.ByteSliceToString(content)
}

// transfer is a read or a write, as its caller has requested it.
type transfer struct {
	isWrite    bool
	descriptor uint32
	// offset is -1 for the position of descriptor.
	offset int64
	// buffers holds addresses of the caller.
	buffers []byteRange
	// flags holds the RWF_* bits.
	flags uint32
	// isRingEntry means that it can have completed, or not have begun.
	isRingEntry bool
	// isIdleRingRead means that it can only make another read ambiguous. An extra completion, as of
	// IORING_OP_MSG_RING or a multishot request, makes a ring seem idle during its read.
	isIdleRingRead bool
	// hasRingVector means that buffers comes from an array of struct iovec that the program can have reused.
	hasRingVector bool
	// isRegistered means that descriptor is an index of the ring with ringInode, and can be any file.
	isRegistered bool
	ringInode    uint64
}

func (t transfer) getLength() (length uint64) {
	for _, buffer := range t.buffers {
		length += buffer.end - buffer.start
	}
	return length
}

func (t transfer) coversRequest(offset uint64, size uint32) bool {
	start := uint64(t.offset)
	return start <= offset && offset-start+uint64(size) <= t.getLength()
}

// listTransfers returns none for an unknown call, and several only for io_submit and io_uring. It can wait for the caller's mmap_lock.
func (c systemCall) listTransfers() []transfer {
	requested := transfer{descriptor: uint32(c.arguments[0]), offset: int64(c.arguments[3])}
	isVector := true
	switch c.number {
	case unix.SYS_READ, unix.SYS_WRITE:
		isVector, requested.offset = false, -1
	case unix.SYS_PREAD64, unix.SYS_PWRITE64:
		isVector = false
	case unix.SYS_READV, unix.SYS_WRITEV:
		requested.offset = -1
	case unix.SYS_PREADV, unix.SYS_PWRITEV:
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		requested.flags = uint32(c.arguments[5])
	case unix.SYS_IO_SUBMIT:
		return c.listSubmissions()
	case unix.SYS_IO_URING_ENTER:
		return c.listRingTransfers()
	default:
		return nil
	}
	requested.isWrite = c.isWrite()
	requested.buffers = c.listBuffers(c.arguments[1], c.arguments[2], isVector)
	return []transfer{requested}
}

// listSubmissions decodes the arguments of io_submit. Without ASYNC_DIO, its requests are sent before it returns.
func (c systemCall) listSubmissions() (transfers []transfer) {
	// controlBlock is struct iocb on a little-endian processor.
	type controlBlock struct {
		_              uint64
		_, Flags       uint32
		Opcode, _      uint16
		Descriptor     uint32
		Address, Count uint64
		Offset         int64
	}
	for _, address := range readThreadMemory[uint64](c.threadID, c.arguments[2], min(c.arguments[1], maxSubmissionCount)) {
		for _, block := range readThreadMemory[controlBlock](c.threadID, address, 1) {
			isVector := block.Opcode == aioVectorRead || block.Opcode == aioVectorWrite
			if isVector || block.Opcode == aioRead || block.Opcode == aioWrite {
				transfers = append(transfers, transfer{
					isWrite: block.Opcode == aioWrite || block.Opcode == aioVectorWrite, descriptor: block.Descriptor,
					offset: block.Offset, buffers: c.listBuffers(block.Address, block.Count, isVector), flags: block.Flags,
				})
			}
		}
	}
	return transfers
}

// listBuffers takes a count of bytes, or of struct iovec.
func (c systemCall) listBuffers(address, count uint64, isVector bool) (buffers []byteRange) {
	if !isVector {
		return []byteRange{{address, address + count}}
	}
	for _, element := range readThreadMemory[struct{ Address, Length uint64 }](c.threadID, address, min(count, maxVectorLength)) {
		buffers = append(buffers, byteRange{element.Address, element.Address + element.Length})
	}
	return buffers
}

// readThreadMemory returns nil unless it can read all count values.
func readThreadMemory[T any](threadID uint32, address, count uint64) []T {
	if count == 0 {
		return nil
	}
	values := make([]T, count)
	encoded := make([]byte, binary.Size(values))
	local := unix.Iovec{Base: &encoded[0]}
	local.SetLen(len(encoded))
	readCount, err := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(encoded)}}, 0)
	if err == nil {
		_, err = binary.Decode(encoded[:readCount], binary.NativeEndian, values)
	}
	if err != nil {
		return nil
	}
	return values
}

// findTransfers returns the reads or the writes of n that a thread's system call has requested.
func (fs *fileSystem) findTransfers(threadID uint32, n *node, isWrite bool) []transfer {
	isNodeByDescriptor := make(map[uint32]bool)
	return slices.DeleteFunc(readSystemCall(threadID).listTransfers(), func(requested transfer) bool {
		if _, isKnown := isNodeByDescriptor[requested.descriptor]; !isKnown {
			isNodeByDescriptor[requested.descriptor] = fs.leadsToNode(fmt.Sprintf("/proc/%d/fd/%d", threadID, requested.descriptor), n)
		}
		return requested.isWrite != isWrite || !isNodeByDescriptor[requested.descriptor] && !requested.isRegistered
	})
}

// leadsToNode sends no request to any file system.
func (fs *fileSystem) leadsToNode(path string, n *node) bool {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return err == nil && status.Ino == n.id && unix.Mkdev(status.Dev_major, status.Dev_minor) == fs.device
}
