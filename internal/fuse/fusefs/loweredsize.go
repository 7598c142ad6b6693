package fusefs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// maxLoweringAttemptCount bounds the calls of stat whose reply the kernel ignores.
const maxLoweringAttemptCount = 20

// lowerKernelSize follows another host's truncate. It precedes the reply to a lock, or to the GETATTR of a descriptor.
//
// Only a reply lowers the kernel's size, and the kernel can ignore it. So the mount calls stat on the descriptor
// of the waiting thread until it reads the right size back. Without access to that thread, the next reply must do.
func (fs *fileSystem) lowerKernelSize(ctx context.Context, n *node, threadID uint32) error {
	if sizes, _ := n.observeSize(); sizes.max <= sizes.observed {
		return nil
	}
	return runUntilDone(ctx, func() error {
		path, found := fs.findDescriptorPath(threadID, n)
		for attempt := 0; found && attempt < maxLoweringAttemptCount; attempt++ {
			sizes, _ := n.observeSize()
			// After these two calls, no older reply can restore the larger size.
			n.pages.awaitForcedSize(func(size uint64) bool { return size > sizes.observed })
			if err := fs.voidReplies(n); err != nil {
				return err
			}
			size, isNode := fs.readKernelSize(path, n)
			if !isNode {
				return nil
			}
			if size <= sizes.observed {
				n.pages.lowerMaxSize(sizes)
				return nil
			}
			// A thread that waits for its own mount would keep the process from exiting after SIGKILL.
			if err := exec.CommandContext(ctx, "test", "-e", path).Run(); err != nil && ctx.Err() == nil {
				fs.logger.Warn("SEEK_END can give the size before a truncate", "file", n.id, "error", err)
				return nil
			} else if err != nil {
				return ctx.Err()
			}
		}
		return nil
	})
}

// findDescriptorPath returns the link in /proc of a descriptor that the thread has open for n.
func (fs *fileSystem) findDescriptorPath(threadID uint32, n *node) (path string, found bool) {
	directory := fmt.Sprintf("/proc/%d/fd", threadID)
	// After an error, the list is incomplete or empty.
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path = filepath.Join(directory, entry.Name())
		if _, found = fs.readKernelSize(path, n); found {
			return path, true
		}
	}
	return "", false
}

// readKernelSize sends no request to any file system. isNode is false unless path leads to n.
func (fs *fileSystem) readKernelSize(path string, n *node) (size uint64, isNode bool) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_SIZE, &status)
	return status.Size, err == nil && status.Ino == n.id && unix.Mkdev(status.Dev_major, status.Dev_minor) == fs.device
}
