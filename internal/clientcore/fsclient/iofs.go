package fsclient

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"
)

// FS returns a read-only view of the store whose calls all use ctx. It also
// implements fs.StatFS, fs.ReadDirFS, fs.ReadFileFS and fs.ReadLinkFS.
func (c *Client) FS(ctx context.Context) fs.FS { return fileSystem{c, ctx} }

type fileSystem struct {
	client *Client
	ctx    context.Context
}

var _ interface {
	fs.StatFS
	fs.ReadDirFS
	fs.ReadFileFS
	fs.ReadLinkFS
} = fileSystem{}

// callWithValidPath runs call unless name breaks the rules of fs.ValidPath.
func callWithValidPath[T any](ctx context.Context, operation, name string, call func(context.Context, string) (T, error)) (T, error) {
	if !fs.ValidPath(name) {
		var zero T
		return zero, wrapPathError(operation, name, fs.ErrInvalid)
	}
	return call(ctx, name)
}

func (f fileSystem) Open(name string) (fs.File, error) {
	return callWithValidPath(f.ctx, "open", name, f.openFileOrDirectory)
}

func (f fileSystem) Stat(name string) (fs.FileInfo, error) {
	return callWithValidPath(f.ctx, "stat", name, f.client.Stat)
}

func (f fileSystem) Lstat(name string) (fs.FileInfo, error) {
	return callWithValidPath(f.ctx, "lstat", name, f.client.Lstat)
}

func (f fileSystem) ReadLink(name string) (string, error) {
	return callWithValidPath(f.ctx, "readlink", name, f.client.Readlink)
}

func (f fileSystem) ReadFile(name string) ([]byte, error) {
	return callWithValidPath(f.ctx, "open", name, f.client.ReadFile)
}

func (f fileSystem) ReadDir(name string) ([]fs.DirEntry, error) {
	directory, err := callWithValidPath(f.ctx, "readdir", name, f.openDirectory)
	if err != nil {
		return nil, err
	}
	entries, err := directory.ReadDir(-1)
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, err
}

func (f fileSystem) openFileOrDirectory(ctx context.Context, name string) (fs.File, error) {
	file, err := f.client.Open(ctx, name)
	if err == nil {
		return contextFile{file, ctx}, nil
	}
	if !errors.Is(err, syscall.EISDIR) {
		return nil, err
	}
	directory, err := f.openDirectory(ctx, name)
	if err != nil {
		return nil, err
	}
	return directory, nil
}

func (f fileSystem) openDirectory(ctx context.Context, name string) (*directoryFile, error) {
	attributes, err := f.client.resolve(ctx, name)
	if err != nil {
		return nil, wrapPathError("open", name, err)
	}
	return &directoryFile{
		ctx:    ctx,
		name:   name,
		info:   attributes.FileInfo(path.Base(name)),
		reader: directoryReader{client: f.client, handle: attributes.Handle},
	}, nil
}

// contextFile is the read-only part of a File, bound to a context.
type contextFile struct {
	file *File
	ctx  context.Context
}

func (f contextFile) Read(p []byte) (int, error) { return f.file.ReadContext(f.ctx, p) }
func (f contextFile) Stat() (fs.FileInfo, error) { return f.file.getFileInfo(f.ctx) }
func (f contextFile) Close() error               { return f.file.CloseContext(f.ctx) }

func (f contextFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.file.ReadAtContext(f.ctx, p, offset)
}

func (f contextFile) Seek(offset int64, whence int) (int64, error) {
	return f.file.seek(f.ctx, offset, whence)
}

// directoryFile implements fs.ReadDirFile.
type directoryFile struct {
	ctx    context.Context
	name   string
	info   fs.FileInfo
	reader directoryReader
}

func (d *directoryFile) Stat() (fs.FileInfo, error) { return d.info, nil }
func (d *directoryFile) Close() error               { return nil }

func (d *directoryFile) Read([]byte) (int, error) {
	return 0, wrapPathError("read", d.name, syscall.EISDIR)
}

func (d *directoryFile) ReadDir(count int) ([]fs.DirEntry, error) {
	var entries []fs.DirEntry
	for count <= 0 || len(entries) < count {
		entry, err := d.reader.readEntry(d.ctx)
		if err != nil {
			return entries, wrapPathError("readdir", d.name, err)
		}
		if entry == nil {
			break
		}
		entries = append(entries, fs.FileInfoToDirEntry(entry.Attributes.FileInfo(entry.Name)))
	}
	if count > 0 && len(entries) == 0 {
		return nil, io.EOF
	}
	return entries, nil
}
