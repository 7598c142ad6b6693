package fsclient

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// GetSizeForWrite takes the write grant, so that the size includes the unsaved writes of its previous holder too.
func (f *File) GetSizeForWrite(ctx context.Context) (uint64, error) {
	size, _, err := f.obtainGrant(ctx)
	return size, err
}

// obtainGrant is GetSizeForWrite that also returns the read-write layout.
func (f *File) obtainGrant(ctx context.Context) (size uint64, grant *layout, err error) {
	s := f.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	err = f.checkAccess(nfs4.ShareAccessWrite)
	if err == nil {
		err = f.awaitWriteGrant(ctx, true)
	}
	return s.getSize(), s.layouts.write, f.wrapError("write", err)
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

// maxUpdateAttemptCount bounds the repetitions of UpdateRange, each of which follows the loss of a write grant.
const maxUpdateAttemptCount = 4

// UpdateRange passes the bytes that ReadForWrite returns to update, and writes the part that it returns at its offset.
// No other client's change comes in between. update can run several times. The error is ErrChanged if each attempt has lost its grant.
func (f *File) UpdateRange(ctx context.Context, offset uint64, length int, update func(current []byte) (changed []byte, changedOffset uint64)) (err error) {
	defer f.state.deferRecallsForUpdate()()
	for range maxUpdateAttemptCount {
		var grant *layout
		if _, grant, err = f.obtainGrant(ctx); err != nil {
			return err
		}
		var current []byte
		if current, err = f.ReadForWrite(ctx, offset, length); err != nil {
			return err
		}
		changed, changedOffset := update(current)
		if _, _, err = f.write(ctx, changed, changedOffset, writeMode{grant: grant}); !errors.Is(err, ErrChanged) {
			break
		}
	}
	return f.wrapError("write", err)
}
