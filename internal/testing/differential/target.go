package differential

import (
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// slotCount is the number of descriptors, and of mappings, on each host.
const slotCount = 3

// slot names a descriptor or a mapping in both targets.
type slot struct{ hostIndex, index int }

// target is the state of a run in one file system.
type target struct {
	// directories holds a path for each host, or one path for all.
	directories      []string
	hostIndex        int
	descriptorBySlot map[slot]int
	mappingBySlot    map[slot]*mapping
	clock            stepClock
}

func newTarget(directories []string) *target {
	return &target{directories: directories, descriptorBySlot: make(map[slot]int), mappingBySlot: make(map[slot]*mapping)}
}

func (t *target) getPath(name string) string {
	return filepath.Join(t.directories[t.hostIndex%len(t.directories)], name)
}

// getDescriptor returns -1 for an empty slot.
func (t *target) getDescriptor(index int) int {
	if descriptor, found := t.descriptorBySlot[slot{t.hostIndex, index}]; found {
		return descriptor
	}
	return -1
}

func (t *target) closeDescriptor(closed slot) error {
	descriptor, found := t.descriptorBySlot[closed]
	if !found {
		return nil
	}
	delete(t.descriptorBySlot, closed)
	return unix.Close(descriptor)
}

func (t *target) closeAll() (err error) {
	for current := range t.mappingBySlot {
		err = errors.Join(err, t.removeMapping(current))
	}
	for current := range t.descriptorBySlot {
		err = errors.Join(err, t.closeDescriptor(current))
	}
	return err
}

func getDescriptorPath(descriptor int) string { return fmt.Sprint("/proc/self/fd/", descriptor) }

// switchHost saves the files that the present host uses, and revalidates those of the next.
func (t *target) switchHost(nextIndex int) error {
	err := errors.Join(root.assumeIdentity(), t.reopenFiles(unix.Fsync))
	t.hostIndex = nextIndex
	return errors.Join(err, t.reopenFiles(func(int) error { return nil }))
}

// reopenFiles calls use with a new descriptor for each descriptor and mapping of the present host.
func (t *target) reopenFiles(use func(descriptor int) error) (err error) {
	for index := range slotCount {
		descriptors := []int{t.getDescriptor(index)}
		if mapped := t.mappingBySlot[slot{t.hostIndex, index}]; mapped != nil {
			descriptors = append(descriptors, mapped.pathDescriptor)
		}
		for _, descriptor := range descriptors {
			if descriptor < 0 {
				continue
			}
			reopened, openErr := unix.Open(getDescriptorPath(descriptor), unix.O_RDONLY|unix.O_CLOEXEC, 0)
			if openErr != nil {
				return openErr
			}
			err = errors.Join(err, use(reopened), unix.Close(reopened))
		}
	}
	return err
}
