package workload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
)

// File writes whole blocks to one file, and remembers what was saved. It is not
// safe for concurrent use.
type File struct {
	// Name is the current name in the directory of the file.
	Name string
	ID   object.FileID

	handle  client.Handle
	open    openFile // nil while the file is closed
	content content
	// versions holds the saved version of each block: the writeCount of its last write.
	versions   []uint32
	writeCount uint32
	// If hasUnsavedWrite, the latest write, to block unsavedIndex, was not confirmed.
	hasUnsavedWrite bool
	unsavedIndex    int
	// isWatched means that a layout of the file listed Config.WatchedAddress.
	isWatched bool
}

// CreateFile creates a file in the directory of c.
func (c *Client) CreateFile(ctx context.Context, name string, blockSize int) (*File, error) {
	start := time.Now()
	file, err := c.files.createFile(ctx, name)
	if err != nil {
		return nil, err
	}
	file.Name = name
	file.content = newContent(c.seed, c.GetPath(name), blockSize)
	if c.Recorder != nil {
		creation := history.Interval{Start: start.UnixNano(), End: time.Now().UnixNano()}
		c.Recorder.VisitFile(file.ID, func(observed *history.File) { observed.Creation = creation })
	}
	return file, nil
}

// GetBlockCount returns the number of saved blocks.
func (f *File) GetBlockCount() int { return len(f.versions) }

func (f *File) getSize() uint64 { return uint64(len(f.versions)) * uint64(f.content.blockSize) }

// SaveBlock writes a new version of a block and waits until it is saved. An
// index of GetBlockCount appends.
func (f *File) SaveBlock(ctx context.Context, index int) error {
	f.writeCount++
	f.hasUnsavedWrite, f.unsavedIndex = true, index
	block := bufferpool.Allocate(f.content.blockSize)[:f.content.blockSize]
	f.content.fillBlock(block, index, f.writeCount)
	_, err := f.open.WriteAtContext(ctx, block, int64(index)*int64(len(block)))
	bufferpool.Release(block)
	if err == nil {
		err = f.open.SyncContext(ctx)
	}
	if err == nil {
		f.confirmWrite()
	}
	return err
}

// AppendBlocks saves count new blocks, one at a time.
func (f *File) AppendBlocks(ctx context.Context, count int) (err error) {
	for ; count > 0 && err == nil; count-- {
		err = f.SaveBlock(ctx, f.GetBlockCount())
	}
	return err
}

func (f *File) confirmWrite() {
	if f.unsavedIndex == len(f.versions) {
		f.versions = append(f.versions, 0)
	}
	f.versions[f.unsavedIndex], f.hasUnsavedWrite = f.writeCount, false
}

// Close closes the file if it is open.
func (f *File) Close(ctx context.Context) error {
	open := f.open
	if f.open = nil; open == nil {
		return nil
	}
	return open.CloseContext(ctx)
}

// Reopen opens the file through successor, after the client that had it open has died.
func (f *File) Reopen(ctx context.Context, successor *Client) error {
	open, err := successor.OpenHandle(ctx, f.handle, os.O_WRONLY)
	if err == nil {
		f.open = open
	}
	return err
}

// ResolveUnsavedWrite finds out whether an unconfirmed write survived the repair.
// Both outcomes are correct.
func (f *File) ResolveUnsavedWrite(ctx context.Context, reader *Client) error {
	if !f.hasUnsavedWrite {
		return nil
	}
	open, err := reader.OpenHandle(ctx, f.handle, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer open.Close()
	written, actual := make([]byte, f.content.blockSize), make([]byte, f.content.blockSize)
	f.content.fillBlock(written, f.unsavedIndex, f.writeCount)
	count, err := open.ReadAtContext(ctx, actual, int64(f.unsavedIndex)*int64(len(actual)))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.Equal(written, actual[:count]) {
		f.confirmWrite()
	}
	f.hasUnsavedWrite = false
	return nil
}
