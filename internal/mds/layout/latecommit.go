package layout

import (
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A client commits writes under a later grant if their own has ended: it was revoked, or the reply to its
// commit was lost. An explicit mtime or a new set-ID bit may have come in between.
//
// Invariant: such a late commit undoes neither. Both changes need a file without an intent, so each write
// grant is wholly before or after them, and the epoch of the commit's last write tells which.

const setIDBits = namespace.ModeSetUID | namespace.ModeSetGID

// recordAttributeEpochs follows an explicit change of inode, whose mode was previousMode.
// A truncate alone needs no epoch, because the writes before it are committed by CommitSuperseded.
func (m *Manager) recordAttributeEpochs(inode *namespace.Inode, previousMode uint32, isTruncate bool) {
	hasNewBit := inode.Mode&^previousMode&setIDBits != 0
	if hasNewBit || !isTruncate {
		inode.AttributeEpoch = m.Registry.AllocateEpoch()
	}
	if hasNewBit {
		inode.SetIDEpoch = inode.AttributeEpoch
	}
}

// precedesEpoch reports whether a commit's last write was made before epoch. Linux hosts state none.
func precedesEpoch(last object.WritePosition, epoch object.Epoch) bool {
	return last.Epoch != 0 && last.Epoch < epoch
}

// clearEarlierSetIDBits calls clearSetIDBits, unless the bits were set after the write last.
func (m *Manager) clearEarlierSetIDBits(file *recovery.File, last object.WritePosition, clearSetIDBits func() error) error {
	if precedesEpoch(last, file.GrantEpoch) {
		if inode, err := m.Namespace.GetInode(file.ID); err != nil || precedesEpoch(last, inode.SetIDEpoch) {
			return err
		}
	}
	return clearSetIDBits()
}

// describeWriteLayout returns the layout of grant. Handles that permit writes cost a file its
// set-ID bits, because they work without a commit. A request that isForCommit does not get those.
func (m *Manager) describeWriteLayout(holder hostcert.Serial, file object.FileID, grant recovery.Grant, isForCommit bool) (nfs4.FlexFilesLayout, error) {
	access, flags := filehandle.AccessReadWrite, uint32(0)
	if grant.IsWriteOnly {
		flags = nfs4.FlexFilesNoReadIO
	}
	if isForCommit {
		inode, err := m.Namespace.GetInode(file)
		if err != nil {
			return nfs4.FlexFilesLayout{}, err
		}
		if inode.Mode&setIDBits != 0 {
			access, flags = filehandle.AccessRead, nfs4.FlexFilesCommitOnly|nfs4.FlexFilesNoReadIO
		}
	}
	body, err := m.describeLayout(holder, file, grant.Mirrors, grant.Epoch, access)
	body.Flags = flags
	return body, err
}
