package layout

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ExtendFile is SetAttributes with the larger of minimumSize and the file's size.
func (m *Manager) ExtendFile(ctx context.Context, client clientstate.Key, id object.FileID, minimumSize uint64, hook namespace.BatchHook, change func(*namespace.Inode) error) error {
	hasGrown := false
	_, err := m.changeWithoutWriter(ctx, client, id, nil, hook, func(file *recovery.File, inode *namespace.Inode) error {
		if err := change(inode); err != nil || minimumSize <= inode.Size {
			return err
		}
		if err := m.resizeInode(file, inode, minimumSize); err != nil {
			return err
		}
		// The mirrors keep their length. It can exceed minimumSize if they hold writes whose layout commit was lost.
		file.Truncate(inode.Size, object.MaxLength)
		hasGrown = true
		return nil
	})
	if err == nil && hasGrown {
		m.awaitRecall(ctx, client, id)
	}
	return err
}
