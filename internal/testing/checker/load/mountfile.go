package load

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const lockPollInterval = 20 * time.Millisecond

// Descriptor is an open file of a Mount. Each method makes one system call, and its error matches the errno.
type Descriptor interface {
	GetStatus() (unix.Stat_t, error)
	Read(offset, length int) ([]byte, error)
	Write(offset int, data []byte) error
	Truncate(size int64) error
	Sync() error
	// Lock calls fcntl.
	Lock(command int, lockType int16, offset, length int64) error
	Close() error
}

type localDescriptor int

func openLocalFile(path string, flag int) (Descriptor, error) {
	descriptor, err := unix.Open(path, flag|unix.O_CLOEXEC, 0o644)
	return localDescriptor(descriptor), err
}

func (d localDescriptor) GetStatus() (status unix.Stat_t, err error) {
	err = unix.Fstat(int(d), &status)
	return status, err
}

func (d localDescriptor) Read(offset, length int) ([]byte, error) {
	data := make([]byte, length)
	count, err := unix.Pread(int(d), data, int64(offset))
	return data[:max(count, 0)], err
}

func (d localDescriptor) Write(offset int, data []byte) error {
	count, err := unix.Pwrite(int(d), data, int64(offset))
	if err == nil && count < len(data) {
		// The kernel returns a short count in place of an error that follows a part of the data.
		return errors.Join(io.ErrShortWrite, d.Sync())
	}
	return err
}

func (d localDescriptor) Truncate(size int64) error { return unix.Ftruncate(int(d), size) }
func (d localDescriptor) Sync() error               { return unix.Fsync(int(d)) }
func (d localDescriptor) Close() error              { return unix.Close(int(d)) }

func (d localDescriptor) Lock(command int, lockType int16, offset, length int64) error {
	return unix.FcntlFlock(uintptr(d), command, &unix.Flock_t{Type: lockType, Start: offset, Len: length})
}

func toAttributes(status unix.Stat_t) client.Attributes {
	return client.Attributes{FileID: status.Ino, Size: uint64(status.Size), ModifyTime: time.Unix(status.Mtim.Unix())}
}

// mountFile adapts a Descriptor to File.
type mountFile struct {
	descriptor       Descriptor
	attributesAtOpen client.Attributes
}

func (f mountFile) AttributesAtOpen() client.Attributes { return f.attributesAtOpen }

func (f mountFile) ReadAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	data, err := runSystemCall(ctx, func() ([]byte, error) { return f.descriptor.Read(int(offset), len(p)) })
	if err == nil && len(data) < len(p) {
		err = io.EOF
	}
	return copy(p, data), err
}

func (f mountFile) WriteAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	return runSystemCall(ctx, func() (int, error) { return len(p), f.descriptor.Write(int(offset), p) })
}

// AppendContext relies on Linux, whose pwrite ignores the offset under O_APPEND. It
// returns the offset 0, which the model takes as a lower bound.
func (f mountFile) AppendContext(ctx context.Context, p []byte) (offset uint64, count int, err error) {
	count, err = f.WriteAtContext(ctx, p, 0)
	return 0, count, err
}

func (f mountFile) TruncateContext(ctx context.Context, size int64) error {
	return runSystemAction(ctx, func() error { return f.descriptor.Truncate(size) })
}

func (f mountFile) Allocate(ctx context.Context, offset, length int64) error {
	return runSystemAction(ctx, func() error { return unix.Fallocate(f.getLocalDescriptor(), 0, offset, length) })
}

func (f mountFile) FindData(ctx context.Context, offset int64) (int64, error) {
	return runSystemCall(ctx, func() (int64, error) { return unix.Seek(f.getLocalDescriptor(), offset, unix.SEEK_DATA) })
}

func (f mountFile) FindHole(ctx context.Context, offset int64) (int64, error) {
	return runSystemCall(ctx, func() (int64, error) { return unix.Seek(f.getLocalDescriptor(), offset, unix.SEEK_HOLE) })
}

// getLocalDescriptor requires a FUSE mount, which is always on this machine.
func (f mountFile) getLocalDescriptor() int { return int(f.descriptor.(localDescriptor)) }

func (f mountFile) SyncContext(ctx context.Context) error {
	return runSystemAction(ctx, f.descriptor.Sync)
}

func (f mountFile) CloseContext(ctx context.Context) error {
	return runSystemAction(ctx, f.descriptor.Close)
}

// Lock polls, because Linux's own intervals grow to 30 s.
func (f mountFile) Lock(ctx context.Context, lock client.Lock) error {
	lockType := int16(unix.F_RDLCK)
	if lock.Type == client.WriteLock {
		lockType = unix.F_WRLCK
	}
	for ; ; time.Sleep(lockPollInterval) {
		if err := f.setLock(ctx, lockType, lock); !errors.Is(err, unix.EAGAIN) {
			return err
		}
	}
}

func (f mountFile) Unlock(ctx context.Context, lock client.Lock) error {
	return f.setLock(ctx, unix.F_UNLCK, lock)
}

func (f mountFile) setLock(ctx context.Context, lockType int16, lock client.Lock) error {
	return runSystemAction(ctx, func() error {
		return f.descriptor.Lock(unix.F_OFD_SETLK, lockType, int64(lock.Offset), int64(lock.Length))
	})
}
