package fsclient

import (
	"io/fs"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Handle identifies a file, directory or other node. It is opaque and stays
// valid across renames and server restarts.
type Handle string

// Attributes describes a node. The Sys method of this package's fs.FileInfo
// values returns a *Attributes.
type Attributes struct {
	Handle Handle
	// FileID is the inode number. It is never reused.
	FileID uint64
	// Mode is st_mode: the syscall.S_IF* type and the permission bits.
	Mode                     uint32
	LinkCount, UID, GID      uint32
	DeviceMajor, DeviceMinor uint32
	// Size includes this client's unsaved writes.
	Size uint64
	// SpaceUsed estimates the bytes outside holes. It is 0 only for an empty file.
	SpaceUsed uint64
	// Change increases whenever data or attributes change at the server.
	Change                             uint64
	AccessTime, ModifyTime, ChangeTime time.Time

	acls                acl.Extension
	hasUnfinishedWrites bool
	isAudited           bool
}

// AttributeUpdate lists attributes to change. A nil field stays unchanged.
type AttributeUpdate struct {
	// Mode holds permission bits, at most 07777.
	Mode, UID, GID         *uint32
	Size                   *uint64
	AccessTime, ModifyTime *time.Time
	// AccessTimeNow and ModifyTimeNow set that time from the server's clock.
	AccessTimeNow, ModifyTimeNow bool
	// An empty ACL removes the present one. AccessACL overrides the permission bits of Mode.
	AccessACL, DefaultACL *acl.ACL
}

const (
	permissionMask = 0o7777
	// nobodyID stands for an owner or group that is not a decimal number.
	nobodyID = 65534
)

// fileType relates the three encodings of a node's type.
type fileType struct {
	wire     nfs4.FileType
	modeBits uint32
	fileMode fs.FileMode
}

var fileTypes = []fileType{
	{nfs4.TypeRegular, syscall.S_IFREG, 0},
	{nfs4.TypeDirectory, syscall.S_IFDIR, fs.ModeDir},
	{nfs4.TypeSymlink, syscall.S_IFLNK, fs.ModeSymlink},
	{nfs4.TypeFIFO, syscall.S_IFIFO, fs.ModeNamedPipe},
	{nfs4.TypeSocket, syscall.S_IFSOCK, fs.ModeSocket},
	{nfs4.TypeBlockDevice, syscall.S_IFBLK, fs.ModeDevice},
	{nfs4.TypeCharacterDevice, syscall.S_IFCHR, fs.ModeDevice | fs.ModeCharDevice},
}

func findFileType(matches func(fileType) bool) fileType {
	if index := slices.IndexFunc(fileTypes, matches); index >= 0 {
		return fileTypes[index]
	}
	return fileType{fileMode: fs.ModeIrregular}
}

func getFileTypeOfMode(mode uint32) fileType {
	return findFileType(func(t fileType) bool { return t.modeBits == mode&syscall.S_IFMT })
}

var specialPermissions = []struct {
	modeBit  uint32
	fileMode fs.FileMode
}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}

func toPermissionBits(mode fs.FileMode) uint32 {
	bits := uint32(mode.Perm())
	for _, permission := range specialPermissions {
		if mode&permission.fileMode != 0 {
			bits |= permission.modeBit
		}
	}
	return bits
}

// FileMode returns Mode in the encoding of package fs.
func (a *Attributes) FileMode() fs.FileMode {
	mode := getFileTypeOfMode(a.Mode).fileMode | fs.FileMode(a.Mode).Perm()
	for _, permission := range specialPermissions {
		if a.Mode&permission.modeBit != 0 {
			mode |= permission.fileMode
		}
	}
	return mode
}

// IsDir reports whether the node is a directory.
func (a *Attributes) IsDir() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFDIR }

func (a *Attributes) isSymlink() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFLNK }
func (a *Attributes) isRegular() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFREG }

// FileInfo returns a copy of the attributes as an fs.FileInfo with the given name.
func (a *Attributes) FileInfo(name string) fs.FileInfo { return &fileInfo{name, *a} }

type fileInfo struct {
	name       string
	attributes Attributes
}

func (i *fileInfo) Name() string       { return i.name }
func (i *fileInfo) Size() int64        { return int64(i.attributes.Size) }
func (i *fileInfo) Mode() fs.FileMode  { return i.attributes.FileMode() }
func (i *fileInfo) ModTime() time.Time { return i.attributes.ModifyTime }
func (i *fileInfo) IsDir() bool        { return i.attributes.IsDir() }
func (i *fileInfo) Sys() any           { return &i.attributes }

// getAttributesArgs requests everything that Attributes holds.
var getAttributesArgs = &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(
	nfs4.AttrType, nfs4.AttrChange, nfs4.AttrSize, nfs4.AttrFileHandle, nfs4.AttrFileID,
	nfs4.AttrMode, nfs4.AttrLinkCount, nfs4.AttrOwner, nfs4.AttrOwnerGroup, nfs4.AttrRawDevice,
	nfs4.AttrSpaceUsed, nfs4.AttrTimeAccess, nfs4.AttrTimeMetadata, nfs4.AttrTimeModify, nfs4.AttrACLExtension, nfs4.AttrIsAudited,
)}

// getIdentityArgs requests enough to describe a deleted file. The server never delays these attributes.
var getIdentityArgs = &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(
	nfs4.AttrType, nfs4.AttrFileHandle, nfs4.AttrFileID, nfs4.AttrMode, nfs4.AttrOwner, nfs4.AttrOwnerGroup,
)}

func decodeAttributes(wire *nfs4.Attributes) Attributes {
	return Attributes{
		Handle:      Handle(wire.FileHandle),
		FileID:      wire.FileID,
		Mode:        findFileType(func(t fileType) bool { return t.wire == wire.Type }).modeBits | wire.Mode&permissionMask,
		LinkCount:   wire.LinkCount,
		UID:         decodeID(wire.Owner),
		GID:         decodeID(wire.OwnerGroup),
		DeviceMajor: wire.RawDevice.Major,
		DeviceMinor: wire.RawDevice.Minor,
		Size:        wire.Size,
		SpaceUsed:   wire.SpaceUsed,
		Change:      wire.Change,
		AccessTime:  decodeTime(wire.TimeAccess),
		ModifyTime:  decodeTime(wire.TimeModify),
		ChangeTime:  decodeTime(wire.TimeMetadata),
		acls:        wire.ACLExtension,

		hasUnfinishedWrites: wire.HasUnfinishedWrites,
		isAudited:           wire.IsAudited,
	}
}

func decodeID(text string) uint32 {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nobodyID
	}
	return uint32(id)
}

func decodeTime(wire nfs4.Time) time.Time { return time.Unix(wire.Seconds, int64(wire.Nanoseconds)) }

func encodeSetTime(value *time.Time, isNow bool) nfs4.SetTime {
	if isNow {
		return nfs4.SetTime{}
	}
	return nfs4.SetTime{IsClientTime: true, Time: nfs4.Time{Seconds: value.Unix(), Nanoseconds: uint32(value.Nanosecond())}}
}

func (u *AttributeUpdate) toWire() (wire nfs4.Attributes) {
	if u.Mode != nil {
		wire.Mask.Set(nfs4.AttrMode)
		wire.Mode = *u.Mode & permissionMask
	}
	if u.UID != nil {
		wire.Mask.Set(nfs4.AttrOwner)
		wire.Owner = strconv.FormatUint(uint64(*u.UID), 10)
	}
	if u.GID != nil {
		wire.Mask.Set(nfs4.AttrOwnerGroup)
		wire.OwnerGroup = strconv.FormatUint(uint64(*u.GID), 10)
	}
	if u.Size != nil {
		wire.Mask.Set(nfs4.AttrSize)
		wire.Size = *u.Size
	}
	if u.AccessTime != nil || u.AccessTimeNow {
		wire.Mask.Set(nfs4.AttrTimeAccessSet)
		wire.TimeAccessSet = encodeSetTime(u.AccessTime, u.AccessTimeNow)
	}
	if u.ModifyTime != nil || u.ModifyTimeNow {
		wire.Mask.Set(nfs4.AttrTimeModifySet)
		wire.TimeModifySet = encodeSetTime(u.ModifyTime, u.ModifyTimeNow)
	}
	if u.AccessACL != nil {
		wire.Mask.Set(nfs4.AttrAccessACL)
		wire.AccessACL = string(u.AccessACL.EncodeXattr())
	}
	if u.DefaultACL != nil {
		wire.Mask.Set(nfs4.AttrDefaultACL)
		wire.DefaultACL = string(u.DefaultACL.EncodeXattr())
	}
	return wire
}
