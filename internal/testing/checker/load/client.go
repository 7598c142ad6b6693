package load

import (
	"context"
	"io/fs"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// Client is the part of client.Client that the load calls. Tests wrap it to plant bugs.
type Client interface {
	OpenAt(ctx context.Context, parent client.Handle, name string, flag int, mode uint32) (File, error)
	Lookup(ctx context.Context, parent client.Handle, name string) (client.Attributes, error)
	ReadDirPage(ctx context.Context, directory client.Handle, cookie uint64) (entries []client.DirectoryEntry, isEnd bool, err error)
	MkdirAt(ctx context.Context, parent client.Handle, name string, mode uint32) (client.Attributes, error)
	LinkAt(ctx context.Context, file, parent client.Handle, name string) (client.Attributes, error)
	RemoveAt(ctx context.Context, parent client.Handle, name string) error
	RenameAt(ctx context.Context, oldParent client.Handle, oldName string, newParent client.Handle, newName string) error
	RenameNoReplaceAt(ctx context.Context, oldParent client.Handle, oldName string, newParent client.Handle, newName string) error
	MkdirAll(ctx context.Context, name string, perm fs.FileMode) error
	RemoveAll(ctx context.Context, name string) error
	Resolve(ctx context.Context, name string) (client.Attributes, error)
	Shutdown(ctx context.Context) error
	Abort()
}

// File is the part of client.File that the load calls.
type File interface {
	AttributesAtOpen() client.Attributes
	ReadAtContext(ctx context.Context, p []byte, offset int64) (int, error)
	WriteAtContext(ctx context.Context, p []byte, offset int64) (int, error)
	AppendContext(ctx context.Context, p []byte) (offset uint64, count int, err error)
	TruncateContext(ctx context.Context, size int64) error
	Allocate(ctx context.Context, offset, length int64) error
	FindData(ctx context.Context, offset int64) (int64, error)
	FindHole(ctx context.Context, offset int64) (int64, error)
	SyncContext(ctx context.Context) error
	Lock(ctx context.Context, lock client.Lock) error
	Unlock(ctx context.Context, lock client.Lock) error
	CloseContext(ctx context.Context) error
}

type realClient struct{ *client.Client }

func (c realClient) OpenAt(ctx context.Context, parent client.Handle, name string, flag int, mode uint32) (File, error) {
	file, err := c.Client.OpenAt(ctx, parent, name, flag, mode)
	if err != nil {
		return nil, err
	}
	return file, nil
}
