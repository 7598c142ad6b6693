package namespace

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Only the data servers know where the holes of a file are. The inode estimates their total from
// the changes of the size and the committed bytes, and each verification corrects it. Programs such as
// cp search for holes only if the used space is below the size. The estimate never decides that a range is a hole.

func (i *Inode) getDataBytes() uint64 { return i.Size - min(i.holeBytes, i.Size) }

// GetSpaceUsed returns the bytes outside holes, in whole blocks. It is 0 only for an empty file: tar
// takes 0 as proof that a file has no data, and a client may have writes that it has not committed.
func (i *Inode) GetSpaceUsed() uint64 {
	dataBytes := max(i.getDataBytes(), min(i.Size, 1))
	return (dataBytes + object.BlockSize - 1) / object.BlockSize * object.BlockSize
}

// SetSize follows a truncate, or writes of writtenBytes. It assumes that those filled holes, and that a
// truncate removed holes first.
func (i *Inode) SetSize(size, writtenBytes uint64) {
	i.holeBytes = size - min(size, i.getDataBytes()+min(writtenBytes, size))
	i.trailingHoleBytes = size - min(size, i.GetDataEnd())
	i.Size = size
}

// CopySize gives the inode the size and the holes of source.
func (i *Inode) CopySize(source *Inode) {
	i.Size, i.holeBytes, i.trailingHoleBytes = source.Size, source.holeBytes, source.trailingHoleBytes
}

// GetDataEnd returns an offset after which the file has no committed write.
func (i *Inode) GetDataEnd() uint64 { return i.Size - min(i.Size, i.trailingHoleBytes) }

// RaiseDataEnd accounts for committed writes that end at end.
func (i *Inode) RaiseDataEnd(end uint64) {
	i.Size = max(i.Size, end)
	i.trailingHoleBytes = min(i.trailingHoleBytes, i.Size-end)
}

// RecordDataBytes replaces the estimate of file id, which has no writer, by the count of its verified mirrors.
func (n *Namespace) RecordDataBytes(id object.FileID, dataBytes uint64) error {
	current, err := n.GetInode(id)
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	holeBytes := current.Size - min(dataBytes, current.Size)
	if err != nil || current.holeBytes == holeBytes {
		return err
	}
	return n.amendInode(id, func(inode *Inode) { inode.holeBytes = holeBytes })
}
