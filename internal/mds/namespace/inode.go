package namespace

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// FileType is the type of an inode. The values equal those of nfs_ftype4.
type FileType uint32

// The file types.
const (
	// AnyType is the type of no inode. As an expected type, it matches all.
	AnyType FileType = iota
	TypeRegular
	TypeDirectory
	TypeBlockDevice
	TypeCharacterDevice
	TypeSymlink
	TypeSocket
	TypeFIFO
)

// IsDevice reports whether t is a block or character device.
func (t FileType) IsDevice() bool { return t == TypeBlockDevice || t == TypeCharacterDevice }

// Bits of Inode.Mode.
const (
	ModeSetUID uint32 = 0o4000
	ModeSetGID uint32 = 0o2000
	ModeSticky uint32 = 0o1000
	// ModeMask covers all valid bits.
	ModeMask uint32 = 0o7777

	modeGroupExecute uint32 = 0o010
	modeAnyExecute   uint32 = 0o111
)

const (
	// MaxLinkCount is the largest LinkCount.
	MaxLinkCount = 1<<31 - 1
	// directorySize is the Size of every directory.
	directorySize = 4096
)

// Device is the number of a device node.
type Device struct {
	Major, Minor uint32
}

// Inode holds the attributes of a file. Timestamps are nanoseconds since the Unix epoch.
//
// Invariants: LinkCount is the number of directory entries that name the inode, or for a directory
// 2 plus its subdirectories. Only a regular file exists with LinkCount 0, and it then has an orphan
// record or a trash entry, or is a content file. Change grows with every change to the inode, its entries or its extended attributes.
type Inode struct {
	ID        object.FileID
	Type      FileType
	Mode      uint32
	UID       uint32
	GID       uint32
	LinkCount uint32
	// ACLs extends Mode. With an access ACL, the group bits of Mode are its mask.
	ACLs acl.Extension
	// MirrorCount is the required number of mirrors of a regular file. New children inherit the
	// value of a directory, where 0 selects Config.DefaultMirrorCount.
	MirrorCount uint32
	Size        uint64
	Change      uint64
	AccessTime  int64
	ModifyTime  int64
	ChangeTime  int64
	// MoveTime is when a directory last got another parent, or 0. Unlike its ctime, it outlasts changes of its entries.
	MoveTime int64
	Device   Device
	// CommittedWrite is the last write that a layout commit has named, or zero.
	CommittedWrite object.WritePosition
	// AttributeEpoch follows each write grant that preceded the latest explicit mtime or chmod with a set-ID bit, and SetIDEpoch
	// each one that preceded the latest new set-ID bit. A late commit of such a grant's writes must not undo that change.
	AttributeEpoch, SetIDEpoch object.Epoch
	// Verifier identifies the exclusive create that made a regular file, if HasVerifier is set.
	Verifier    [8]byte
	HasVerifier bool
	// WasShortened means that a truncate has ever lowered Size, so that a client may have a larger one from before a restart.
	WasShortened bool
	// Parent is the directory of one link, and cookie that link's position in it. Parent is 0 after
	// that link is removed, so it is always set only for a directory.
	Parent object.FileID
	cookie uint64
	// NameRemovalCount counts the names that were removed, replaced or renamed.
	NameRemovalCount uint32
	// entryCount is the number of entries of a directory.
	entryCount uint64
	// xattrCount is the number of extended attributes, and xattrBytes the sum of their value lengths.
	xattrCount uint32
	xattrBytes uint32
	quota      quotaCharge
	// trashCount is the number of trash entries that retain a regular file.
	trashCount uint32
	// holeBytes estimates the part of Size that is holes; see GetSpaceUsed.
	holeBytes uint64
	// trailingHoleBytes is the part of Size that is known to follow all committed writes.
	trailingHoleBytes uint64
	// history is nil until the inode is created or changed while a snapshot exists.
	history *inodeHistory
}

// inodeRecord is the stored form of an Inode. The ID is in the key.
type inodeRecord Inode

// These flags in the stored type announce the optional fields.
const (
	hasQuotaFlag          FileType = 1 << 31
	hasTrashFlag          FileType = 1 << 30
	hasCommittedWriteFlag FileType = 1 << 29
	hasHolesFlag          FileType = 1 << 28
	hasNameRemovalsFlag   FileType = 1 << 27
	hasTrailingHoleFlag   FileType = 1 << 26
	hasEpochsFlag         FileType = 1 << 25
	hasACLsFlag           FileType = 1 << 24
	hasMoveTimeFlag       FileType = 1 << 22
	hasHistoryFlag        FileType = 1 << 16
)

// wasShortenedFlag in the stored type is Inode.WasShortened.
const wasShortenedFlag FileType = 1 << 23

func (r *inodeRecord) CodeXDR(c *xdr.Codec) {
	storedType := r.Type
	if r.WasShortened {
		storedType |= wasShortenedFlag
	}
	if r.quota.id != 0 {
		storedType |= hasQuotaFlag
	}
	if r.trashCount != 0 {
		storedType |= hasTrashFlag
	}
	if r.CommittedWrite.Count != 0 {
		storedType |= hasCommittedWriteFlag
	}
	if r.AttributeEpoch != 0 {
		storedType |= hasEpochsFlag
	}
	if r.holeBytes != 0 {
		storedType |= hasHolesFlag
	}
	if r.NameRemovalCount != 0 {
		storedType |= hasNameRemovalsFlag
	}
	if r.trailingHoleBytes != 0 {
		storedType |= hasTrailingHoleFlag
	}
	if !r.ACLs.IsZero() {
		storedType |= hasACLsFlag
	}
	if r.MoveTime != 0 {
		storedType |= hasMoveTimeFlag
	}
	if r.history != nil {
		storedType |= hasHistoryFlag
	}
	if xdr.Uint32(c, &storedType); c.IsDecoding() {
		r.Type = storedType &^ (hasQuotaFlag | hasTrashFlag | hasCommittedWriteFlag | hasHolesFlag | hasNameRemovalsFlag | hasTrailingHoleFlag | hasEpochsFlag | hasACLsFlag | hasMoveTimeFlag | hasHistoryFlag)
		if r.history = nil; storedType&hasHistoryFlag != 0 {
			r.history = new(inodeHistory)
		}
		r.ACLs = acl.Extension{}
		r.NameRemovalCount, r.MoveTime = 0, 0
		r.holeBytes, r.trailingHoleBytes = 0, 0
		r.quota = quotaCharge{}
		r.Type, r.WasShortened = r.Type&^wasShortenedFlag, storedType&wasShortenedFlag != 0
		r.trashCount = 0
		r.AttributeEpoch, r.SetIDEpoch = 0, 0
		r.CommittedWrite = object.WritePosition{}
	}
	if storedType&hasTrashFlag != 0 {
		xdr.Uint32(c, &r.trashCount)
	}
	if storedType&hasCommittedWriteFlag != 0 {
		xdr.Uint64(c, &r.CommittedWrite.Epoch)
		xdr.Uint64(c, &r.CommittedWrite.Count)
	}
	if storedType&hasEpochsFlag != 0 {
		xdr.Uint64(c, &r.AttributeEpoch)
		xdr.Uint64(c, &r.SetIDEpoch)
	}
	if storedType&hasHolesFlag != 0 {
		xdr.Uint64(c, &r.holeBytes)
	}
	if storedType&hasNameRemovalsFlag != 0 {
		xdr.Uint32(c, &r.NameRemovalCount)
	}
	if storedType&hasTrailingHoleFlag != 0 {
		xdr.Uint64(c, &r.trailingHoleBytes)
	}
	if storedType&hasMoveTimeFlag != 0 {
		xdr.Int64(c, &r.MoveTime)
	}
	if storedType&hasQuotaFlag != 0 {
		r.quota.CodeXDR(c)
	}
	if storedType&hasACLsFlag != 0 {
		r.ACLs.CodeXDR(c)
	}
	if storedType&hasHistoryFlag != 0 {
		r.history.CodeXDR(c)
	}
	xdr.Uint32(c, &r.Mode)
	xdr.Uint32(c, &r.UID)
	xdr.Uint32(c, &r.GID)
	xdr.Uint32(c, &r.LinkCount)
	xdr.Uint32(c, &r.MirrorCount)
	xdr.Uint64(c, &r.Size)
	xdr.Uint64(c, &r.Change)
	xdr.Int64(c, &r.AccessTime)
	xdr.Int64(c, &r.ModifyTime)
	xdr.Int64(c, &r.ChangeTime)
	xdr.Uint64(c, &r.Parent)
	xdr.Uint64(c, &r.cookie)
	xdr.Uint32(c, &r.xattrCount)
	xdr.Uint32(c, &r.xattrBytes)
	switch r.Type {
	case TypeRegular:
		xdr.Bool(c, &r.HasVerifier)
		if r.HasVerifier {
			xdr.FixedOpaque(c, r.Verifier[:])
		}
	case TypeDirectory:
		xdr.Uint64(c, &r.entryCount)
	case TypeBlockDevice, TypeCharacterDevice:
		xdr.Uint32(c, &r.Device.Major)
		xdr.Uint32(c, &r.Device.Minor)
	case TypeSymlink, TypeSocket, TypeFIFO:
	default:
		c.FailInvalid("file type", uint32(r.Type))
	}
}

// readInode reads inode id from the metastore, which is never behind the cache.
func (n *Namespace) readInode(id object.FileID, inode *Inode) (found bool, err error) {
	inode.ID = id
	return readRecord(n.leader, makeFileKey(inodeTable, id), (*inodeRecord)(inode))
}
