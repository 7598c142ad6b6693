package ds

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// checkRunIsCurrent precedes a READ. Linux checks no reply for an old state, but a host that has used
// this server since a snapshot needs a new connection after a revert. Such a connection waits for the MDS once.
func (c *nfsConnection) checkRunIsCurrent(ctx context.Context, request *rpc.Request) error {
	if request.Credential.UID != object.LinuxReaderUser && !isLinuxWriter(request) || c.flushRecorder.isPolledSince(c.serial) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	if c.flushRecorder.awaitPoll(ctx, c.serial) != nil {
		return nfs3.ErrStale // Linux tries the other mirrors, and then asks the MDS.
	}
	return nil
}

// readWithinSize is readObject, but under a Linux host's read layout it returns no byte beyond a size
// that the MDS has stated. Linux reads beyond its own size, and an uncommitted tail can yet be removed.
func (c *nfsConnection) readWithinSize(ctx context.Context, request *rpc.Request, handle filehandle.Handle, offset uint64, buffer []byte) (nfs3.ReadResult, error) {
	if err := c.checkRunIsCurrent(ctx, request); err != nil {
		return nfs3.ReadResult{}, err
	}
	read := func() (nfs3.ReadResult, error) { return c.readObject(ctx, getAccount(request), handle, offset, buffer) }
	if request.Credential.UID != object.LinuxReaderUser || c.config.ExecuteIndirectCall == nil {
		return read()
	}
	key := flushKey{handle.Object, handle.Epoch}
	size := max(handle.FileSize, c.flushes.getReadableSize(key))
	result, err := read()
	endOffset := offset + uint64(len(result.Data))
	if err != nil || endOffset <= max(offset, size) {
		return result, err
	}
	reply, err := c.passToMDS(ctx, request, handle, fencing.ErrStale, object.IndirectCall{Procedure: object.IndirectGetSize, EndOffset: endOffset})
	if err != nil {
		return nfs3.ReadResult{}, err
	}
	size = max(size, reply.Size)
	c.flushes.updateFlush(key, func(f *flush) { f.readableSize = max(f.readableSize, size) })
	// The tail can have been replaced before the MDS answered.
	if result, err = read(); offset+uint64(len(result.Data)) > size {
		result.Data, result.EOF = result.Data[:size-min(size, offset)], true
	}
	return result, err
}

// getReadableSize adds no entry, so that readers evict none of a writer.
func (t *flushTable) getReadableSize(key flushKey) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.flushes != nil {
		if f, found := t.flushes.loadValue(key); found {
			return f.readableSize
		}
	}
	return 0
}
