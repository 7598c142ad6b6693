package layout

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/padding"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// paddedWrite identifies a refused write. Linux repeats it if the reply is lost or canceled, when it no longer extends the file.
type paddedWrite struct {
	offset, dataHash uint64
	// start and end are the indexes of the padding in the data.
	start, end int
}

// refusePaddedWrite stores data without its padding, and then returns NFS4ERR_IO, after which Linux discards its pages.
func (m *Manager) refusePaddedWrite(ctx context.Context, key layoutKey, write *paddedWrite, data []byte) error {
	if err := m.storeData(ctx, key.client, key.file, write.offset, data[:write.start], false); err != nil {
		return err
	}
	if err := m.storeData(ctx, key.client, key.file, write.offset+uint64(write.end), data[write.end:], false); err != nil {
		return err
	}
	m.opens.SetOwnSize(key.client, key.file, write.offset+uint64(len(data)))
	m.Logger.Warn("refused zeros of a Linux host that would erase another client's append", "file", key.file, "client", key.client, "offset", write.offset)
	return nfs4.ErrIO
}

// mayWritePadding reports whether the last page of a contended file can be outdated on the Linux host client. It unlocks entry meanwhile.
func (m *Manager) mayWritePadding(entry *filestate.Entry, client clientstate.Key) bool {
	file := entry.File.ID
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	inode, err := m.Namespace.GetInode(file)
	return err == nil && m.awaitOpens() && padding.MayBeCached(inode.Size, m.opens.GetOwnSize(client, file))
}

// writeUnlessPadded is storeData, but refuses a Linux host's write whose padding would erase another client's append.
func (m *Manager) writeUnlessPadded(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte, isUnstable bool) error {
	if !m.awaitOpens() {
		return nfs4.ErrDelay
	}
	key := layoutKey{client: client, file: file}
	if value, isFound := m.paddedWrites.Load(key); isFound {
		if refused := value.(*paddedWrite); refused.offset == offset && refused.dataHash == xxh3.Hash(data) {
			return m.refusePaddedWrite(ctx, key, refused, data)
		}
	}
	write := padding.Write{Offset: offset, Data: data, OwnSize: m.opens.GetOwnSize(client, file)}
	write.FileSize, _ = m.getContiguousSize(client, file)
	endOffset := offset + uint64(len(data))
	if write.MayHavePadding() {
		storedLength := write.FileSize - offset
		stored, _, err := m.Read(ctx, client, file, offset, make([]byte, storedLength))
		if err != nil {
			return err
		}
		// A shorter result follows a concurrent truncate.
		if uint64(len(stored)) < storedLength {
			return nfs4.ErrDelay
		}
		if start, isFound := write.FindPadding(stored); isFound {
			refused := &paddedWrite{offset: offset, dataHash: xxh3.Hash(data), start: start, end: len(stored)}
			m.paddedWrites.Store(key, refused)
			time.AfterFunc(flushbarrier.WriteBackTimeout, func() { m.paddedWrites.CompareAndDelete(key, refused) })
			return m.refusePaddedWrite(ctx, key, refused, data)
		}
	}
	err := m.storeData(ctx, client, file, offset, data, isUnstable)
	// A WRITE beyond the size may have overtaken one with padding.
	if err == nil && endOffset > write.FileSize && (offset <= write.FileSize || write.OwnSize >= write.FileSize) {
		_, flushEnd := m.getContiguousSize(client, file)
		m.opens.SetOwnSize(client, file, max(endOffset, flushEnd))
	}
	return err
}

// getContiguousSize returns the size of file without the WRITEs that have overtaken others of their flush, and the end of those of client.
func (m *Manager) getContiguousSize(client clientstate.Key, file object.FileID) (size, flushEnd uint64) {
	const unknownClient = 0
	inode, _ := m.Namespace.GetInode(file) // storeData reports the error.
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return inode.Size, 0
	}
	defer m.Files.Unlock(entry)
	return entry.HiddenTail.LimitSize(unknownClient, inode.Size), entry.HiddenTail.GetFlushEnd(client)
}
