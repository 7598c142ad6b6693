package differential

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// mapping is a shared mapping of the start of a file.
type mapping struct {
	data []byte
	// pathDescriptor has O_PATH, so the file system does not know of it.
	pathDescriptor int
	// storedInode is the file's inode number after the first store, and 0 before it.
	storedInode uint64
}

// removeMapping sets mtime after stores, because POSIX lets a file system choose any time up to munmap.
func (t *target) removeMapping(removed slot) error {
	mapped := t.mappingBySlot[removed]
	if mapped == nil {
		return nil
	}
	delete(t.mappingBySlot, removed)
	err := unix.Munmap(mapped.data)
	if mapped.storedInode != 0 {
		err = errors.Join(err, root.assumeIdentity())
		// ESTALE means that the mapping was the last use of an unlinked file.
		if timeErr := unix.Utimes(getDescriptorPath(mapped.pathDescriptor), nil); !errors.Is(timeErr, unix.ESTALE) {
			err = errors.Join(err, timeErr)
		}
	}
	return errors.Join(err, unix.Close(mapped.pathDescriptor))
}

func (t *target) hasMappedStores(inode uint64) bool {
	for _, mapped := range t.mappingBySlot {
		if mapped.storedInode == inode {
			return true
		}
	}
	return false
}

func (r *run) generateMap() call {
	index := r.random.IntN(slotCount)
	protection := unix.PROT_READ | choose(r, 0, unix.PROT_WRITE, unix.PROT_WRITE, unix.PROT_WRITE)
	return r.makeDescriptorCall(fmt.Sprintf("mmap as mapping %d, protection %d", index, protection), func(t *target, descriptor int) (any, error) {
		data, err := unix.Mmap(descriptor, 0, mappedSize, protection, unix.MAP_SHARED)
		if err != nil {
			return nil, err
		}
		err = errors.Join(root.assumeIdentity(), t.removeMapping(slot{t.hostIndex, index}))
		pathDescriptor, openErr := unix.Open(getDescriptorPath(descriptor), unix.O_PATH|unix.O_CLOEXEC, 0)
		t.mappingBySlot[slot{t.hostIndex, index}] = &mapping{data: data, pathDescriptor: pathDescriptor}
		return nil, errors.Join(err, openErr)
	})
}

// makeMappingCall returns a call on a random mapping. SIGBUS and SIGSEGV give EFAULT.
func (r *run) makeMappingCall(description string, access func(*mapping) (any, error)) call {
	index := r.random.IntN(slotCount)
	return call{fmt.Sprintf("mapping %d: %s", index, description), func(t *target) (result any, err error) {
		mapped := t.mappingBySlot[slot{t.hostIndex, index}]
		if mapped == nil {
			return "not mapped", nil
		}
		defer func() {
			if recover() != nil {
				err = unix.EFAULT
			}
		}()
		return access(mapped)
	}}
}

// getLocalSize makes both targets use the size in the local file system, which executes
// first. A stat on the mount would refresh its caches, and so hide errors.
func getLocalSize(size *int, mapped *mapping) error {
	var status unix.Stat_t
	if *size >= 0 {
		return nil
	}
	err := unix.Fstat(mapped.pathDescriptor, &status)
	*size = int(min(status.Size, mappedSize))
	return err
}

func (r *run) generateLoad() call {
	size := -1
	return r.makeMappingCall("load", func(mapped *mapping) (any, error) {
		err := getLocalSize(&size, mapped)
		return describeData(slices.Clone(mapped.data[:size])), err
	})
}

// generateStore stays within the file, because the effect of a store after its end is undefined.
func (r *run) generateStore() call {
	size := -1
	offset := r.chooseExtent()
	data := r.generateData()
	return r.makeMappingCall(fmt.Sprintf("store %d bytes at %d", len(data), offset), func(mapped *mapping) (any, error) {
		var status unix.Statx_t
		err := errors.Join(getLocalSize(&size, mapped),
			unix.Statx(mapped.pathDescriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status))
		mapped.storedInode = status.Ino
		return copy(mapped.data[min(offset, size):size], data), err
	})
}
