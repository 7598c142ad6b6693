package workload

import (
	"context"
	"os"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	createFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	createMode  = 0o644
)

// fileSystem performs the operations of the load. Names are relative to the directory of its client.
type fileSystem interface {
	// createFile returns a File without a name and content.
	createFile(ctx context.Context, name string) (*File, error)
	// openForReading takes a path from the root of the cluster.
	openForReading(ctx context.Context, path string) (openFile, error)
	renameFile(ctx context.Context, oldName, newName string) error
	removeFile(ctx context.Context, name string) error
}

// openFile is the part of client.File that the load uses.
type openFile interface {
	ReadAtContext(ctx context.Context, data []byte, offset int64) (int, error)
	WriteAtContext(ctx context.Context, data []byte, offset int64) (int, error)
	SyncContext(ctx context.Context) error
	CloseContext(ctx context.Context) error
}

// libraryFileSystem calls the Go client.
type libraryFileSystem struct {
	client    *client.Client
	directory client.Handle
}

func (l libraryFileSystem) createFile(ctx context.Context, name string) (*File, error) {
	open, err := l.client.OpenAt(ctx, l.directory, name, createFlags, createMode)
	if err != nil {
		return nil, err
	}
	return &File{ID: object.FileID(open.FileID()), handle: open.Handle(), open: open}, nil
}

func (l libraryFileSystem) openForReading(ctx context.Context, path string) (openFile, error) {
	return l.client.Open(ctx, path)
}

func (l libraryFileSystem) renameFile(ctx context.Context, oldName, newName string) error {
	return l.client.RenameAt(ctx, l.directory, oldName, l.directory, newName)
}

func (l libraryFileSystem) removeFile(ctx context.Context, name string) error {
	return l.client.RemoveAt(ctx, l.directory, name)
}
