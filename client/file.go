package client

import (
	"context"
	"io/fs"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// File is an open regular file. Methods without a context wait until the client
// is closed. Writes copy their argument.
type File fsclient.File

func (f *File) core() *fsclient.File { return (*fsclient.File)(f) }

func toFile(core *fsclient.File, err error) (*File, error) { return (*File)(core), err }

// Name returns the name that the file was opened with, or "" after OpenHandle.
func (f *File) Name() string {
	return f.core().Name()
}

// Handle returns the file's handle.
func (f *File) Handle() Handle {
	return f.core().Handle()
}

// FileID returns the file's inode number.
func (f *File) FileID() uint64 {
	return f.core().FileID()
}

// AttributesAtOpen returns the attributes that the file had when it was opened.
func (f *File) AttributesAtOpen() Attributes {
	return f.core().AttributesAtOpen()
}

// Stat describes the file.
func (f *File) Stat() (fs.FileInfo, error) {
	return f.core().Stat()
}

// GetAttributes returns the current attributes of the file.
func (f *File) GetAttributes(ctx context.Context) (attributes Attributes, err error) {
	return f.core().GetAttributes(ctx)
}

// SetAttributes is like Client.SetAttributes, but a change of size needs only
// that the file is open for writing.
func (f *File) SetAttributes(ctx context.Context, update AttributeUpdate) (attributes Attributes, err error) {
	return f.core().SetAttributes(ctx, update)
}

// Read implements io.Reader.
func (f *File) Read(p []byte) (int, error) {
	return f.core().Read(p)
}

// ReadContext is Read with a context.
func (f *File) ReadContext(ctx context.Context, p []byte) (int, error) {
	return f.core().ReadContext(ctx, p)
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	return f.core().ReadAt(p, offset)
}

// ReadAtContext is ReadAt with a context.
func (f *File) ReadAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	return f.core().ReadAtContext(ctx, p, offset)
}

// Write implements io.Writer. With os.O_APPEND it writes at the end of the file.
func (f *File) Write(p []byte) (int, error) {
	return f.core().Write(p)
}

// WriteContext is Write with a context.
func (f *File) WriteContext(ctx context.Context, p []byte) (int, error) {
	return f.core().WriteContext(ctx, p)
}

// WriteAt implements io.WriterAt. It fails on a file opened with os.O_APPEND.
func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	return f.core().WriteAt(p, offset)
}

// WriteAtContext is WriteAt with a context.
func (f *File) WriteAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	return f.core().WriteAtContext(ctx, p, offset)
}

// AppendContext writes p at the end of the file, as Write does with os.O_APPEND,
// and returns the offset of its first byte. It does not move the cursor. Until
// the data is saved, an append by another client can move it to a later offset.
func (f *File) AppendContext(ctx context.Context, p []byte) (offset uint64, count int, err error) {
	return f.core().AppendContext(ctx, p)
}

// Seek implements io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	return f.core().Seek(offset, whence)
}

// Truncate sets the size of the file.
func (f *File) Truncate(size int64) error {
	return f.core().Truncate(size)
}

// TruncateContext is Truncate with a context.
func (f *File) TruncateContext(ctx context.Context, size int64) error {
	return f.core().TruncateContext(ctx, size)
}

// Allocate extends the file to offset+length bytes if it is shorter, atomically for all clients.
// It changes no data. The new bytes are a hole: they count in a quota, but reserve no disk space.
func (f *File) Allocate(ctx context.Context, offset, length int64) error {
	return f.core().Allocate(ctx, offset, length)
}

// CloneFrom gives the empty file the whole content of source, and returns its size. The files share their blocks until
// one is changed, and the content is saved when the call returns. EXDEV means that the file is unchanged, and the caller
// must copy the bytes: it is not empty, source belongs to another Client, or source lacks two identical, reachable mirrors.
func (f *File) CloneFrom(ctx context.Context, source *File) (int64, error) {
	attributes, err := f.core().CloneFrom(ctx, source.core(), 0)
	return int64(attributes.Size), err
}

// FindData returns the first offset from offset on that is not in a hole, or ENXIO. Like
// FindHole, it does not move the cursor, and may report a hole as data, but never data as a hole.
func (f *File) FindData(ctx context.Context, offset int64) (int64, error) {
	return f.core().FindData(ctx, offset)
}

// FindHole returns the first offset from offset on that is in a hole or is the size.
// It returns ENXIO if offset is not within the file.
func (f *File) FindHole(ctx context.Context, offset int64) (int64, error) {
	return f.core().FindHole(ctx, offset)
}

// Sync returns once every earlier write of this client to the file is saved.
// After a failure, it and Close keep failing: the writes are not retried.
func (f *File) Sync() error {
	return f.core().Sync()
}

// SyncContext is Sync with a context.
func (f *File) SyncContext(ctx context.Context) error {
	return f.core().SyncContext(ctx)
}

// Close saves the earlier writes like Sync, releases the locks of the owners that
// last locked through this File, and closes it.
func (f *File) Close() error {
	return f.core().Close()
}

// CloseContext is Close with a context. If ctx ends first, saving and closing
// continue in the background.
func (f *File) CloseContext(ctx context.Context) error {
	return f.core().CloseContext(ctx)
}

// Lock is like TryLock, but waits until the lock is free. The waiters of all clients are served
// in the order of their arrival, with the exceptions in docs/go-client.md. It detects no deadlocks.
func (f *File) Lock(ctx context.Context, lock Lock) error {
	return f.core().Lock(ctx, lock)
}

// TryLock takes a lock, or fails with EAGAIN. Reads after it see every write that
// was saved before it.
func (f *File) TryLock(ctx context.Context, lock Lock) error {
	return f.core().TryLock(ctx, lock)
}

// TestLock returns a lock that would conflict with lock. Its Owner is not set.
func (f *File) TestLock(ctx context.Context, lock Lock) (conflict Lock, hasConflict bool, err error) {
	return f.core().TestLock(ctx, lock)
}

// Unlock saves the unsaved writes, and releases the owner's locks in the range.
// It ignores lock.Type. If writes were discarded, it releases the locks and returns that error.
func (f *File) Unlock(ctx context.Context, lock Lock) error {
	return f.core().Unlock(ctx, lock)
}
