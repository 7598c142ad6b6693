package fusefs

import (
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// openFile is an open regular file.
type openFile struct {
	node                   *node
	file                   *client.File
	isReadable, isWritable bool
	// isDirect means that reads and writes bypass the page cache. A write-only
	// file saves a copy that way, and only the client knows an append's offset.
	isDirect bool
}

func newOpenFile(n *node, file *client.File, flags uint32) *openFile {
	access := flags & syscall.O_ACCMODE
	return &openFile{
		node:       n,
		file:       file,
		isReadable: access != syscall.O_WRONLY,
		isWritable: access != syscall.O_RDONLY,
		isDirect:   access == syscall.O_WRONLY || (access == syscall.O_RDWR && flags&syscall.O_APPEND != 0),
	}
}

func (f *openFile) adjustOpenCounts(delta int32) {
	if f.isReadable {
		f.node.readerCount.Add(delta)
	}
	if f.isReadable && f.isWritable {
		f.node.readWriterCount.Add(delta)
	}
}

// toClientFlags omits O_APPEND and O_SYNC: fcntl can change them, so each WRITE states them.
func toClientFlags(flags uint32) int {
	return int(flags & (syscall.O_ACCMODE | syscall.O_CREAT | syscall.O_EXCL | syscall.O_TRUNC))
}

func (fs *fileSystem) Open(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	if fs.endStatAheadAtOpen(&in.InHeader) {
		return fs.toWalkStatus(&in.InHeader, syscall.ESTALE)
	}
	n := fs.nodes.get(in.NodeId)
	file, err := fs.client.OpenHandle(ctx, n.handle, toClientFlags(in.Flags))
	if err != nil {
		return fs.toWalkStatus(&in.InHeader, err)
	}
	return fs.toStatus(fs.finishOpen(ctx, newOpenFile(n, file, in.Flags), out))
}

func (fs *fileSystem) Create(interrupted <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	file, err := fs.client.OpenAt(ctx, fs.getHandle(in.NodeId), name, toClientFlags(in.Flags)|syscall.O_CREAT, in.Mode&permissionMask)
	if errors.Is(err, syscall.ELOOP) {
		// Another host has just created a symbolic link. ESTALE repeats the path walk.
		err = syscall.ESTALE
	}
	if err != nil {
		return fs.toWalkStatus(&in.InHeader, err)
	}
	n := fs.fillEntry(&out.EntryOut, in.NodeId, new(file.AttributesAtOpen()))
	if err = fs.finishOpen(ctx, newOpenFile(n, file, in.Flags), &out.OpenOut); err != nil {
		fs.nodes.release(n.id, 1)
	}
	return fs.toStatus(err)
}

// finishOpen revalidates the kernel's cache before the reply. Leaving that to the
// kernel, by omitting FOPEN_KEEP_CACHE, would let a concurrent open overtake it.
func (fs *fileSystem) finishOpen(ctx context.Context, open *openFile, out *fuse.OpenOut) error {
	if err := fs.revalidate(open.node, open.file.AttributesAtOpen().Change); err != nil {
		return errors.Join(err, open.file.CloseContext(ctx))
	}
	if !open.isWritable && !open.node.mayHavePages.Load() {
		open.file.PrefetchSmallFile()
	}
	open.adjustOpenCounts(1)
	out.Fh, out.OpenFlags = fs.registerOpen(open), fuse.FOPEN_KEEP_CACHE
	if open.isDirect {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	return nil
}

func (fs *fileSystem) Read(interrupted <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	open := getOpen[openFile](fs, in.Fh)
	open.node.mayHavePages.Store(true)
	count, err := open.file.ReadAtContext(ctx, buffer[:in.Size], int64(in.Offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fs.toStatus(err)
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

func (fs *fileSystem) Write(interrupted <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	open := getOpen[openFile](fs, in.Fh)
	// If the write is later discarded, the change attribute will not show it.
	defer open.node.isStale.Store(true)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		// These are dirty pages of a mapping, which no caller may abandon.
		count, err := open.file.WriteAt(data, int64(in.Offset))
		return uint32(count), fs.toStatus(err)
	}
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		if err := fs.clearSetIDBits(ctx, open.node); err != nil {
			return 0, fs.toStatus(err)
		}
	}
	offset, count, err := open.write(ctx, in, data)
	if count > 0 {
		err = errors.Join(err, fs.reconcilePageCache(open, in, offset, uint64(count)))
	}
	// The kernel follows a synchronous write with FSYNC only if it is cached.
	if err == nil && open.isDirect && in.Flags&syscall.O_DSYNC != 0 {
		err = open.file.SyncContext(ctx)
	}
	return uint32(count), fs.toStatus(err)
}

func (f *openFile) write(ctx context.Context, in *fuse.WriteIn, data []byte) (offset uint64, count int, err error) {
	if in.Flags&syscall.O_APPEND != 0 {
		return f.file.AppendContext(ctx, data)
	}
	count, err = f.file.WriteAtContext(ctx, data, int64(in.Offset))
	return in.Offset, count, err
}

// reconcilePageCache drops the pages that a write at offset has made out of date.
func (fs *fileSystem) reconcilePageCache(open *openFile, in *fuse.WriteIn, offset, length uint64) error {
	switch {
	case open.isDirect && open.node.readerCount.Load() > 0:
		// Other hosts have appended the bytes between the two offsets.
		start := min(offset, in.Offset)
		return fs.invalidate(open.node, start, max(offset, in.Offset)+length-start)
	case !open.isDirect && offset != in.Offset:
		// O_APPEND was set after the open, and the kernel cached the data at the end
		// that it knew. It keeps a page locked until the reply.
		start := min(offset, in.Offset) // in is invalid after the reply.
		go func() { fs.toStatus(fs.invalidate(open.node, start, 0)) }()
	}
	return nil
}

func (fs *fileSystem) Fsync(interrupted <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	return fs.toStatus(getOpen[openFile](fs, in.Fh).file.SyncContext(ctx))
}

// Flush is close(2): it saves the file and releases the process's fcntl locks.
func (fs *fileSystem) Flush(interrupted <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	open := getOpen[openFile](fs, in.Fh)
	var err error
	if open.isWritable {
		err = open.file.SyncContext(ctx)
	}
	return fs.toStatus(errors.Join(err, fs.releaseProcessLocks(ctx, open, in.LockOwner)))
}

// Release follows the last close and munmap. The kernel does not wait for it.
func (fs *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	open := getOpen[openFile](fs, in.Fh)
	fs.openByID.Delete(in.Fh)
	open.adjustOpenCounts(-1)
	if hasLockOwners := open.node.locks.recordClose(open, true); !hasLockOwners {
		fs.releasedFiles.addFile(open.file)
		return
	}
	fs.connection.PrepareToWait(in.Unique)
	if err := open.file.Close(); err != nil && !errors.Is(err, client.ErrClientClosed) {
		fs.logger.Error("closing a file failed", "file", open.node.id, "error", err)
	}
	open.node.locks.removeOwnersOf(open)
}
