package differential

import (
	"fmt"
	"hash/crc32"

	"golang.org/x/sys/unix"
)

const (
	// blockSize is the alignment that O_DIRECT needs on a local disk.
	blockSize = 4096
	// mappedSize covers most offsets, so that calls often meet in one page.
	mappedSize = 4 * blockSize
	// maxExtent exceeds the largest FUSE request.
	maxExtent = 3 << 19
)

// chooseExtent returns an offset or a length.
func (r *run) chooseExtent() int {
	if r.random.IntN(40) == 0 {
		return r.random.IntN(maxExtent)
	}
	return choose(r, r.random.IntN(100), r.random.IntN(mappedSize), r.random.IntN(4)*blockSize)
}

func (r *run) generateData() []byte {
	data := make([]byte, r.chooseExtent())
	if isZero := r.random.IntN(8) == 0; !isZero {
		for index := range data {
			data[index] = byte(r.random.Uint32())
		}
	}
	return data
}

func describeData(data []byte) string {
	return fmt.Sprintf("%d bytes with CRC %08x", len(data), crc32.ChecksumIEEE(data))
}

// makeDescriptorCall returns a call on a random descriptor.
func (r *run) makeDescriptorCall(description string, execute func(t *target, descriptor int) (any, error)) call {
	index := r.random.IntN(slotCount)
	return call{fmt.Sprintf("descriptor %d: %s", index, description), func(t *target) (any, error) { return execute(t, t.getDescriptor(index)) }}
}

func (r *run) generateOpen() call {
	index := r.random.IntN(slotCount)
	name := r.chooseFileName()
	mode := r.chooseMode()
	flags := choose(r, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR) |
		choose(r, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL) |
		choose(r, 0, 0, 0, unix.O_APPEND, unix.O_APPEND, unix.O_TRUNC, unix.O_SYNC, unix.O_NOFOLLOW)
	return call{fmt.Sprintf("descriptor %d: open %s, flags %#o, mode %#o", index, name, flags, mode), func(t *target) (any, error) {
		descriptor, err := unix.Open(t.getPath(name), flags|unix.O_CLOEXEC, mode)
		if err != nil {
			return nil, err
		}
		var status unix.Statx_t
		if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status); err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
			return "not a regular file", unix.Close(descriptor)
		}
		err = t.closeDescriptor(slot{t.hostIndex, index})
		t.descriptorBySlot[slot{t.hostIndex, index}] = descriptor
		return nil, err
	}}
}

func (r *run) generateClose() call {
	index := r.random.IntN(slotCount)
	closeDescriptor := call{fmt.Sprintf("descriptor %d: close", index), func(t *target) (any, error) { return nil, t.closeDescriptor(slot{t.hostIndex, index}) }}
	removeMapping := call{fmt.Sprintf("mapping %d: munmap", index), func(t *target) (any, error) { return nil, t.removeMapping(slot{t.hostIndex, index}) }}
	// Opens must outnumber closes, or most slots would be empty.
	return choose(r, closeDescriptor, removeMapping, r.generateOpen(), r.generateMap())
}

func (r *run) generateFlagChange() call {
	flags := choose(r, 0, 0, unix.O_APPEND, unix.O_DIRECT)
	return r.makeDescriptorCall(fmt.Sprintf("F_SETFL %#o", flags), func(_ *target, descriptor int) (any, error) {
		return unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, flags)
	})
}

func (r *run) generateSync() call {
	return r.makeDescriptorCall("fsync", func(_ *target, descriptor int) (any, error) { return nil, unix.Fsync(descriptor) })
}

// transferData calls preadv2 or pwritev2 with a copy of data. An offset of -1 means the descriptor's
// position. With O_DIRECT it aligns the arguments, because only a local disk requires that.
func transferData(transfer func(int, [][]byte, int64, int) (int, error), descriptor int, data []byte, offset int) (any, error) {
	length := len(data)
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	if err == nil && flags&unix.O_APPEND != 0 && offset < 0 {
		// The kernel derives the position after an append from the last size that it has fetched.
		err = unix.Fstat(descriptor, new(unix.Stat_t))
	}
	if err != nil {
		return nil, err
	}
	if flags&unix.O_DIRECT != 0 {
		offset = max(offset, 0) &^ (blockSize - 1)
		length = (length + blockSize - 1) &^ (blockSize - 1)
	}
	// The runtime aligns an allocation of this size to a page.
	buffer := make([]byte, length, max(length, 64<<10))
	copy(buffer, data)
	count, err := transfer(descriptor, [][]byte{buffer}, int64(offset), 0)
	if err != nil {
		return nil, err
	}
	position, err := unix.Seek(descriptor, 0, unix.SEEK_CUR)
	return fmt.Sprintf("%s, position %d", describeData(buffer[:count]), position), err
}

func (r *run) generateTransfer(name string, transfer func(int, [][]byte, int64, int) (int, error)) call {
	data := r.generateData()
	offset := choose(r, -1, r.chooseExtent(), r.chooseExtent())
	return r.makeDescriptorCall(fmt.Sprintf("%s %d bytes at %d", name, len(data), offset), func(_ *target, descriptor int) (any, error) {
		return transferData(transfer, descriptor, data, offset)
	})
}

func (r *run) generateWrite() call { return r.generateTransfer("write", unix.Pwritev2) }
func (r *run) generateRead() call  { return r.generateTransfer("read", unix.Preadv2) }

func (r *run) generateResize() call {
	size := int64(r.chooseExtent())
	return r.makeDescriptorCall(fmt.Sprint("ftruncate ", size), func(_ *target, descriptor int) (any, error) { return nil, unix.Ftruncate(descriptor, size) })
}

func (r *run) generateDescriptorStat() call {
	return choose(r,
		r.makeDescriptorCall("seek to the end", func(_ *target, descriptor int) (any, error) { return unix.Seek(descriptor, 0, unix.SEEK_END) }),
		r.makeDescriptorCall("fstat", func(t *target, descriptor int) (any, error) {
			var status unix.Stat_t
			err := unix.Fstat(descriptor, &status)
			return t.describeStatus(&status), err
		}))
}
