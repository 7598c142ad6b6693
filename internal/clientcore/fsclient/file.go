package fsclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// File is an open regular file. Methods without a context wait until the client
// is closed. Writes copy their argument.
type File struct {
	state            *fileState
	name             string
	flag             int
	access           nfs4.ShareAccess
	credential       *rpc.Credential
	owner            string
	attributesAtOpen Attributes

	// cursorLock is held through an outage, so the wait for it must end with a context.
	cursorLock *semaphore.Weighted
	cursor     int64
	readAhead  readAhead

	// hasLostWriteAccess means that a read-only export rule has left the open only its right to read.
	hasLostWriteAccess atomic.Bool

	// The remaining fields are guarded by state.mutex.
	stateID nfs4.StateID
	origin  openOrigin
	// isStateLost means that the server does not know stateID.
	isStateLost bool
	// err fails all I/O. writeErr fails writes, Sync and Close, because unsaved
	// writes were discarded. Neither is ever cleared.
	err, writeErr  error
	hasReportedEOF bool
	// attributesAtLock came with the latest lock. It is nil if they were delayed or have been used.
	attributesAtLock *Attributes
	// invalidationCountAtLock is the fileState.invalidationCount that attributesAtLock satisfies.
	invalidationCountAtLock uint64
	// A closing File sends CLOSE once the writes through closeAfter are written.
	isClosing, wasCloseSent, isClosed bool
	closeAfter                        writeback.Sequence
}

var _ interface {
	io.ReadWriteSeeker
	io.ReaderAt
	io.WriterAt
	fs.File
} = (*File)(nil)

var errWriteAtInAppendMode = fmt.Errorf("WriteAt on a file opened with O_APPEND: %w", syscall.EINVAL)

// Name returns the name that the file was opened with, or "" after OpenHandle.
func (f *File) Name() string { return f.name }

// Handle returns the file's handle.
func (f *File) Handle() Handle { return f.state.handle }

// FileID returns the file's inode number.
func (f *File) FileID() uint64 { return f.attributesAtOpen.FileID }

// AttributesAtOpen returns the attributes that the file had when it was opened.
func (f *File) AttributesAtOpen() Attributes { return f.attributesAtOpen }

// GetKnownSize returns the newest size that the client has learned, including its unsaved writes. It sends no request.
func (f *File) GetKnownSize() uint64 {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.getSize()
}

// GetRemoteChange returns the change attribute of the newest version, as far as the client has learned,
// that may hold another client's change of the data. It sends no request.
func (f *File) GetRemoteChange() uint64 {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.remoteChange
}

// HasDiscardedWrites reports whether writes of this client to the file may have been discarded since the open.
func (f *File) HasDiscardedWrites() bool {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.getSaveError() != nil
}

// HasLostLock reports whether all I/O of the File fails with ErrLockLost.
func (f *File) HasLostLock() bool {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return errors.Is(f.err, ErrLockLost)
}

func (f *File) isWritable() bool { return f.access&nfs4.ShareAccessWrite != 0 }

// getGrantedAccess returns the access of the server's open.
func (f *File) getGrantedAccess() nfs4.ShareAccess {
	if f.hasLostWriteAccess.Load() {
		return nfs4.ShareAccessRead
	}
	return f.access
}

func (f *File) getStateID() nfs4.StateID {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.stateID
}

// checkAccess returns an error unless the file is usable and permits one of the
// rights in access. It requires state.mutex.
func (f *File) checkAccess(access nfs4.ShareAccess) error {
	switch {
	case f.isClosing:
		return fs.ErrClosed
	case f.state.client.lifetime.Err() != nil:
		return ErrClientClosed
	case f.access&access == 0:
		return syscall.EBADF
	case f.err == nil && f.getGrantedAccess()&access == 0:
		return syscall.EROFS
	case f.err == nil && access == nfs4.ShareAccessWrite:
		return f.writeErr
	default:
		return f.err
	}
}

func (f *File) lockAndCheckAccess(access nfs4.ShareAccess) error {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.checkAccess(access)
}

func (f *File) wrapError(operation string, err error) error {
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	return wrapPathError(operation, f.name, err)
}

// Read implements io.Reader.
func (f *File) Read(p []byte) (int, error) { return f.ReadContext(context.Background(), p) }

// ReadContext is Read with a context.
func (f *File) ReadContext(ctx context.Context, p []byte) (int, error) {
	if err := f.cursorLock.Acquire(ctx, 1); err != nil {
		return 0, f.wrapError("read", err)
	}
	defer f.cursorLock.Release(1)
	count, err := f.read(ctx, p, uint64(f.cursor), 1)
	f.cursor += int64(count)
	return count, f.wrapError("read", err)
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	return f.ReadAtContext(context.Background(), p, offset)
}

// ReadAtContext is ReadAt with a context.
func (f *File) ReadAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, f.wrapError("read", syscall.EINVAL)
	}
	count, err := f.read(ctx, p, uint64(offset), len(p))
	return count, f.wrapError("read", err)
}

// Write implements io.Writer. With os.O_APPEND it writes at the end of the file.
func (f *File) Write(p []byte) (int, error) { return f.WriteContext(context.Background(), p) }

// WriteContext is Write with a context.
func (f *File) WriteContext(ctx context.Context, p []byte) (int, error) {
	if err := f.cursorLock.Acquire(ctx, 1); err != nil {
		return 0, f.wrapError("write", err)
	}
	defer f.cursorLock.Release(1)
	end, count, err := f.write(ctx, p, uint64(f.cursor), writeMode{isAppend: f.flag&os.O_APPEND != 0})
	f.cursor = int64(end)
	return count, f.wrapError("write", err)
}

// WriteAt implements io.WriterAt. It fails on a file opened with os.O_APPEND.
func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	return f.WriteAtContext(context.Background(), p, offset)
}

// WriteAtContext is WriteAt with a context.
func (f *File) WriteAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	switch {
	case f.flag&os.O_APPEND != 0:
		return 0, f.wrapError("write", errWriteAtInAppendMode)
	case offset < 0:
		return 0, f.wrapError("write", syscall.EINVAL)
	}
	_, count, err := f.write(ctx, p, uint64(offset), writeMode{})
	return count, f.wrapError("write", err)
}

// AppendContext writes p at the end of the file, as Write does with os.O_APPEND,
// and returns the offset of its first byte. It does not move the cursor. Until
// the data is saved, an append by another client can move it to a later offset.
func (f *File) AppendContext(ctx context.Context, p []byte) (offset uint64, count int, err error) {
	end, count, err := f.write(ctx, p, 0, writeMode{isAppend: true})
	return end - uint64(count), count, f.wrapError("write", err)
}

// WriteAtEndContext is AppendContext if isAppend, and otherwise WriteAtContext, for a file that ends
// at offset. For any other it writes nothing and returns ErrNotAtEnd.
func (f *File) WriteAtEndContext(ctx context.Context, p []byte, offset uint64, isAppend bool) (int, error) {
	_, count, err := f.write(ctx, p, offset, writeMode{isAppend: isAppend, requiresEnd: true})
	return count, f.wrapError("write", err)
}

// Seek implements io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	return f.seek(context.Background(), offset, whence)
}

func (f *File) seek(ctx context.Context, offset int64, whence int) (int64, error) {
	if err := f.cursorLock.Acquire(ctx, 1); err != nil {
		return 0, f.wrapError("seek", err)
	}
	defer f.cursorLock.Release(1)
	if err := f.lockAndCheckAccess(nfs4.ShareAccessBoth); err != nil {
		return 0, f.wrapError("seek", err)
	}
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += f.cursor
	case io.SeekEnd:
		attributes, err := f.GetAttributes(ctx)
		if err != nil {
			return 0, err
		}
		offset += int64(attributes.Size)
	default:
		offset = -1
	}
	if offset < 0 {
		return 0, f.wrapError("seek", syscall.EINVAL)
	}
	f.cursor = offset
	return offset, nil
}

// Sync returns once every earlier write of this client to the file is saved.
// After a failure, it and Close keep failing: the writes are not retried.
func (f *File) Sync() error { return f.SyncContext(context.Background()) }

// SyncContext is Sync with a context.
func (f *File) SyncContext(ctx context.Context) error { return f.wrapError("sync", f.sync(ctx)) }

// sync is only for a call that promises a save. A mount makes the others under a lock that another host's push can need.
func (f *File) sync(ctx context.Context) error {
	if err := f.saveWrites(ctx); err != nil {
		return err
	}
	return f.state.awaitPushes(ctx)
}

func (f *File) saveWrites(ctx context.Context) error {
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := f.checkAccess(nfs4.ShareAccessBoth); err != nil {
		return err
	}
	if err := s.saveAndWait(ctx); err != nil {
		return err
	}
	return f.getSaveError()
}

// getSaveError requires state.mutex.
func (f *File) getSaveError() error {
	if f.err != nil {
		return f.err
	}
	return f.writeErr
}

// Close saves the earlier writes like Sync, releases the locks of the owners that
// last locked through this File, and closes it.
func (f *File) Close() error { return f.CloseContext(context.Background()) }

// CloseContext is Close with a context. If ctx ends first, saving and closing
// continue in the background.
func (f *File) CloseContext(ctx context.Context) error {
	if !f.beginClose() {
		return f.wrapError("close", fs.ErrClosed)
	}
	return f.wrapError("close", f.awaitCloseAndPushes(ctx))
}

func (f *File) awaitCloseAndPushes(ctx context.Context) error {
	if err := f.awaitClose(ctx); err != nil || !f.isWritable() {
		return err
	}
	return f.state.awaitPushes(ctx)
}

// CloseInBackground is Close without the wait. A failure to save is only logged.
func (f *File) CloseInBackground() { f.beginClose() }

// beginClose returns false if the file was already closing.
func (f *File) beginClose() bool {
	defer f.readAhead.close()
	s := f.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if f.isClosing {
		return false
	}
	f.isClosing = true
	if f.retainOpen() {
		s.removeOpens(func(file *File) bool { return file == f })
	}
	if f.isWritable() || s.locks.isHeldThrough(f) {
		f.closeAfter = s.writes.log.GetLast()
		s.writes.log.Flush()
	}
	return true
}

func (f *File) awaitClose(ctx context.Context) error {
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitUntil(ctx, func() bool { return f.isClosed }); err != nil || !f.isWritable() {
		return err
	}
	return f.getSaveError()
}

// Stat describes the file.
func (f *File) Stat() (fs.FileInfo, error) { return f.getFileInfo(context.Background()) }

func (f *File) getFileInfo(ctx context.Context) (fs.FileInfo, error) {
	attributes, err := f.GetAttributes(ctx)
	if err != nil {
		return nil, err
	}
	return attributes.FileInfo(path.Base(f.name)), nil
}

// GetAttributes returns the current attributes of the file.
func (f *File) GetAttributes(ctx context.Context) (attributes Attributes, err error) {
	if err = f.lockAndCheckAccess(nfs4.ShareAccessBoth); err == nil {
		attributes, err = f.state.client.GetAttributes(ctx, f.state.handle)
	}
	return attributes, f.wrapError("stat", err)
}

// SetAttributes is like Client.SetAttributes, but a change of size needs only
// that the file is open for writing.
func (f *File) SetAttributes(ctx context.Context, update AttributeUpdate) (attributes Attributes, err error) {
	access := nfs4.ShareAccessBoth
	if update.Size != nil {
		access = nfs4.ShareAccessWrite
	}
	if err = f.lockAndCheckAccess(access); err == nil {
		attributes, err = f.state.client.setAttributes(ctx, f.state.handle, f, update)
	}
	return attributes, f.wrapError("setattr", err)
}

// Truncate sets the size of the file.
func (f *File) Truncate(size int64) error { return f.TruncateContext(context.Background(), size) }

// TruncateContext is Truncate with a context.
func (f *File) TruncateContext(ctx context.Context, size int64) error {
	if size < 0 {
		return f.wrapError("truncate", syscall.EINVAL)
	}
	_, err := f.SetAttributes(ctx, AttributeUpdate{Size: new(uint64(size))})
	return err
}
