package fusefs

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A direct read pins its buffer before the request. If that buffer is a shared mapping of a file on this mount, its
// pages can be dropped at any time, and the reply then fills pages that belong to no file. The mount therefore writes
// the data to the mapped file itself, so that nothing depends on those pages.

// sharedMapping is a writable shared mapping of a file on this mount.
type sharedMapping struct {
	addresses          byteRange
	fileOffset, nodeID uint64
}

// updateMappableCount follows each change of n.readWriterCount or n.pages.wasCached.
func (fs *fileSystem) updateMappableCount(n *node) {
	p := &n.pages
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isMappable := p.wasCached && n.readWriterCount.Load() > 0
	if isMappable && !p.isMappable {
		fs.mappableCount.Add(1)
	} else if !isMappable && p.isMappable {
		fs.mappableCount.Add(-1)
	}
	p.isMappable = isMappable
}

func (fs *fileSystem) listSharedMappings(threadID uint32) (mappings []sharedMapping) {
	device := fmt.Sprintf(" %02x:%02x ", unix.Major(fs.device), unix.Minor(fs.device))
	for line := range strings.Lines(readThreadFile(threadID, "maps")) {
		if !strings.Contains(line, device) {
			continue
		}
		var mapping sharedMapping
		var permissions string
		_, err := fmt.Sscanf(line, "%x-%x %s %x"+device+"%d", &mapping.addresses.start, &mapping.addresses.end, &permissions, &mapping.fileOffset, &mapping.nodeID)
		if err == nil && strings.Contains(permissions, "w") && strings.HasSuffix(permissions, "s") {
			mappings = append(mappings, mapping)
		}
	}
	return mappings
}

// isAnonymousMemory can be false for such memory too. Unlike listSharedMappings, it takes no time for each mapping.
func isAnonymousMemory(threadID uint32, buffers []byteRange) bool {
	const entrySize, presentBit, fileBit = 8, 1 << 63, 1 << 61
	pageMap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", threadID))
	if err != nil {
		return false
	}
	defer pageMap.Close()
	return !slices.ContainsFunc(buffers, func(buffer byteRange) bool {
		pages := buffer.expandToPages()
		entries := make([]uint64, (pages.end-pages.start)/pageSize)
		section := io.NewSectionReader(pageMap, int64(pages.start/pageSize*entrySize), int64(len(entries)*entrySize))
		return binary.Read(section, binary.NativeEndian, entries) != nil ||
			slices.ContainsFunc(entries, func(entry uint64) bool { return entry&(presentBit|fileBit) != presentBit })
	})
}

// findReadBuffers returns the addresses to which the first count bytes of a direct READ go, or nil if they are unknown.
func (fs *fileSystem) findReadBuffers(in *fuse.ReadIn, n *node, count int) []byteRange {
	var matches [][]byteRange
	for _, requested := range fs.findTransfers(in.Pid, n, false) {
		if requested.offset < 0 {
			// The position changes only when the call returns. After an error the offset stays negative.
			_, _ = fmt.Sscanf(readThreadFile(in.Pid, fmt.Sprintf("fdinfo/%d", requested.descriptor)), "pos: %d", &requested.offset)
		}
		if requested.coversRequest(in.Offset, in.Size) {
			if requested.isIdleRingRead {
				return nil
			}
			matches = append(matches, sliceBuffers(requested.buffers, newByteRange(in.Offset-uint64(requested.offset), count)))
		}
	}
	if len(matches) != 1 {
		return nil
	}
	return matches[0]
}

// sliceBuffers returns the addresses of a part of the concatenated buffers.
func sliceBuffers(buffers []byteRange, part byteRange) (sliced []byteRange) {
	var position uint64
	for _, buffer := range buffers {
		end := position + buffer.end - buffer.start
		if overlap := part.intersect(byteRange{position, end}); overlap.start < overlap.end {
			sliced = append(sliced, byteRange{buffer.start + overlap.start - position, buffer.start + overlap.end - position})
		}
		position = end
	}
	return sliced
}

// storeInMappedBuffers precedes the reply to a direct READ of n, whose result is data.
func (fs *fileSystem) storeInMappedBuffers(ctx context.Context, in *fuse.ReadIn, n *node, data []byte) error {
	if fs.mappableCount.Load() == 0 || len(data) == 0 {
		return nil
	}
	buffers := fs.findReadBuffers(in, n, len(data))
	if isAnonymousMemory(in.Pid, buffers) {
		return nil
	}
	mappings := fs.listSharedMappings(in.Pid)
	for _, buffer := range buffers {
		for _, mapping := range mappings {
			overlap, mapped := buffer.intersect(mapping.addresses), fs.nodes.get(mapping.nodeID)
			if overlap.start >= overlap.end || mapped == nil {
				continue
			}
			offset := mapping.fileOffset + overlap.start - mapping.addresses.start
			if err := fs.storeData(ctx, mapped, offset, data[overlap.start-buffer.start:overlap.end-buffer.start]); err != nil {
				return err
			}
		}
		data = data[buffer.end-buffer.start:]
	}
	return nil
}

// storeData has the effect of a store through a mapping of n, and of its write-back.
func (fs *fileSystem) storeData(ctx context.Context, n *node, offset uint64, data []byte) error {
	for _, open := range slices.DeleteFunc(n.listOpens(), func(open *openFile) bool { return !open.canDirtyPages() }) {
		fs.restoreCopies(ctx, n, offset, offset+uint64(len(data)))
		stored, err := open.writeWithinSize(ctx, offset, data)
		if errors.Is(err, os.ErrClosed) {
			continue // The mapping belongs to another open.
		}
		if err != nil {
			return err
		}
		err = runUntilDone(ctx, func() error { return fs.dropPages(n, stored) })
		if !open.isSavedByClose() {
			n.hasUnsavedPages.Store(true)
		}
		return cmp.Or(err, n.saveDroppedPages(ctx))
	}
	return syscall.EFAULT // Another thread has unmapped the buffer.
}

// writeWithinSize leaves out the bytes beyond the end of the file, as a write-back does.
func (f *openFile) writeWithinSize(ctx context.Context, offset uint64, data []byte) (written byteRange, err error) {
	n := f.node
	if err := n.lockWrites(ctx); err != nil {
		return byteRange{}, err
	}
	defer n.unlockWrites()
	if err := n.checkMappingLocks(); err != nil {
		return byteRange{}, err
	}
	size := f.file.GetKnownSize()
	f.hasWritten.Store(true)
	count, err := f.file.WriteAtContext(ctx, data[:min(uint64(len(data)), size-min(offset, size))], int64(offset))
	written = newByteRange(offset, count)
	n.pages.markOutdated(written)
	return written, err
}
