package metastore

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readOnlyFS selects the read-only way to open a member's log and database. It needs no write permission.
type readOnlyFS struct{ vfs.FS }

func (d directory) isReadOnly() bool {
	_, isReadOnly := d.fileSystem.(readOnlyFS)
	return isReadOnly
}

// OpenReadWrite implements vfs.FS. Each write to the result fails.
func (f readOnlyFS) OpenReadWrite(path string, _ vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.Open(path, options...)
}

// Lock implements vfs.FS with a shared lock, which excludes the lock of a running member.
func (readOnlyFS) Lock(path string) (io.Closer, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil // A running member has this file.
	} else if err != nil {
		return nil, err
	}
	if err := retryLock(func() error { return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}) }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
