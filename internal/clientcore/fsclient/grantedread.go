package fsclient

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// GetSizeForWrite takes the write grant, so that the size includes the unsaved writes of its previous holder too.
func (f *File) GetSizeForWrite(ctx context.Context) (uint64, error) {
	s := f.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	err := f.checkAccess(nfs4.ShareAccessWrite)
	if err == nil {
		err = f.awaitWriteGrant(ctx, true)
	}
	return s.getSize(), f.wrapError("write", err)
}

// ReadForWrite returns the bytes that a write of length bytes at offset would replace. It needs no read access.
func (f *File) ReadForWrite(ctx context.Context, offset uint64, length int) ([]byte, error) {
	for {
		size, err := f.GetSizeForWrite(ctx)
		if err != nil || offset >= size {
			return nil, err
		}
		replaced := make([]byte, min(uint64(length), size-offset))
		if _, err = f.readRange(ctx, replaced, offset); !errors.Is(err, errSizeOutdated) {
			return replaced, f.wrapError("write", err)
		}
	}
}

// ErrChanged is the result of File.WriteIfUnchanged after another client's change.
var ErrChanged = errors.New("another client may have changed the file")

// WriteIfUnchanged is WriteAtContext for data that depends on the file's content since GetRemoteChange returned
// remoteChange. With ErrChanged, it may have written a prefix of data, which precedes the other client's change.
func (f *File) WriteIfUnchanged(ctx context.Context, data []byte, offset, remoteChange uint64) error {
	_, _, err := f.write(ctx, data, offset, writeMode{remoteChange: &remoteChange})
	return f.wrapError("write", err)
}
