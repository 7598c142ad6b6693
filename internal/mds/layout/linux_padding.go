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
type paddedWrite struct{ offset, dataHash uint64 }

func describeWrite(offset uint64, data []byte) paddedWrite {
	return paddedWrite{offset, xxh3.Hash(data)}
}

func (m *Manager) recordPaddedWrite(key layoutKey, write paddedWrite) {
	m.paddedWrites.Store(key, &write)
	time.AfterFunc(flushbarrier.WriteBackTimeout, func() { m.paddedWrites.CompareAndDelete(key, &write) })
}

// mayWritePadding reports whether the last page of a contended file can be outdated on the Linux host client. It unlocks entry meanwhile.
func (m *Manager) mayWritePadding(entry *filestate.Entry, client clientstate.Key) bool {
	file := entry.File.ID
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	inode, err := m.Namespace.GetInode(file)
	return err == nil && m.awaitOpens() && padding.MayBeCached(inode.Size, m.opens.GetOwnSize(client, file))
}

// writeUnlessPadded is storeData, but returns NFS4ERR_IO for a Linux host's write whose padding would erase another client's append.
// Linux then discards its pages. The bytes beyond the size are stored, because they are new whatever has caused the zeros.
func (m *Manager) writeUnlessPadded(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte, isUnstable bool) error {
	if !m.awaitOpens() {
		return nfs4.ErrDelay
	}
	if refused, isFound := m.paddedWrites.Load(layoutKey{client: client, file: file}); isFound && *refused.(*paddedWrite) == describeWrite(offset, data) {
		return nfs4.ErrIO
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
		if uint64(len(stored)) == storedLength && write.ErasesAppend(stored) {
			m.recordPaddedWrite(layoutKey{client: client, file: file}, describeWrite(offset, data))
			err := m.storeData(ctx, client, file, write.FileSize, data[storedLength:], false)
			m.Logger.Warn("refused zeros of a Linux host that would erase another client's append", "file", file, "client", client, "size", write.FileSize, "error", err)
			if err == nil {
				m.opens.SetOwnSize(client, file, endOffset)
			}
			return nfs4.ErrIO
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
