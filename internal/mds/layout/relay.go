package layout

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RelayWrite sends a write to the mirrors for the holder of a layout, which cannot reach one of them.
// The write has the epoch of that layout and needs a commit, exactly as if the client had sent it.
func (m *Manager) RelayWrite(ctx context.Context, client clientstate.Key, file object.FileID, stateID nfs4.StateID, offset uint64, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	err := m.UpdateFile(file, func(entry *filestate.Entry) error {
		layout := findLayout(entry, client, stateID)
		// A delayed request must not get the epoch of a later grant.
		if layout == nil || !layout.HasWrite || layout.PrecedesGrant(stateID.Sequence) || !entry.File.CanRelayWrite(client) {
			return nfs4.ErrBadStateID
		}
		return m.writeMirrors(ctx, entry, client, entry.File.DescribeGrant(), offset, data)
	})
	return toStatus(err, nfs4.ErrDelay)
}

// isWithdrawn reports whether client asks for layouts although it may get none.
func (m *Manager) isWithdrawn(client clientstate.Key) bool {
	return m.Sessions.GetDataPath(client).IsWithdrawn()
}
