package nfs4

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Attribute numbers. AttrXxx selects the field Xxx of Attributes.
const (
	AttrSupportedAttributes      = 0
	AttrType                     = 1
	AttrFileHandleExpireType     = 2
	AttrChange                   = 3
	AttrSize                     = 4
	AttrLinkSupport              = 5
	AttrSymlinkSupport           = 6
	AttrNamedAttributes          = 7
	AttrFSID                     = 8
	AttrUniqueHandles            = 9
	AttrLeaseTime                = 10
	AttrReadDirError             = 11
	AttrACL                      = 12
	AttrACLSupport               = 13
	AttrCanSetTime               = 15
	AttrCaseInsensitive          = 16
	AttrCasePreserving           = 17
	AttrChownRestricted          = 18
	AttrFileHandle               = 19
	AttrFileID                   = 20
	AttrFilesAvailable           = 21
	AttrFilesFree                = 22
	AttrFilesTotal               = 23
	AttrHomogeneous              = 26
	AttrMaxFileSize              = 27
	AttrMaxLink                  = 28
	AttrMaxName                  = 29
	AttrMaxRead                  = 30
	AttrMaxWrite                 = 31
	AttrMode                     = 33
	AttrNoTruncate               = 34
	AttrLinkCount                = 35
	AttrOwner                    = 36
	AttrOwnerGroup               = 37
	AttrRawDevice                = 41
	AttrSpaceAvailable           = 42
	AttrSpaceFree                = 43
	AttrSpaceTotal               = 44
	AttrSpaceUsed                = 45
	AttrTimeAccess               = 47
	AttrTimeAccessSet            = 48
	AttrTimeDelta                = 51
	AttrTimeMetadata             = 52
	AttrTimeModify               = 53
	AttrTimeModifySet            = 54
	AttrMountedOnFileID          = 55
	AttrFSLayoutTypes            = 62
	AttrLayoutBlockSize          = 65
	AttrMDSThreshold             = 68
	AttrSupportedExclusiveCreate = 75
	AttrChangeAttributeType      = 79
	AttrModeUmask                = 81
	AttrXattrSupport             = 82
	// AttrACLExtension, AttrAccessACL and AttrDefaultACL are private. Unlike AttrACL, they preserve the mask of a POSIX ACL.
	AttrACLExtension = 120
	AttrAccessACL    = 121
	AttrDefaultACL   = 122
	// AttrIsAudited is private. It asks a mount for REPORT_DENIAL, and is absent while no tree is audited.
	AttrIsAudited = 124
	// AttrHasUnfinishedWrites is private. It is true in a READDIR entry whose size and mtime may lack writes for which a GETATTR would wait.
	AttrHasUnfinishedWrites = 125
	// AttrProvisionalSize is private, and has no value. In a GETATTR it accepts a size without a Linux host's unfinished writes.
	AttrProvisionalSize = 126
)

// ChangeTypeUndefined is the Attributes.ChangeAttributeType that promises no order (RFC 7862 section 12.2.3).
const ChangeTypeUndefined = 4

// KnownAttributes is the set of attributes that Attributes can hold.
var KnownAttributes = NewBitmap(
	AttrSupportedAttributes, AttrType, AttrFileHandleExpireType, AttrChange, AttrSize,
	AttrLinkSupport, AttrSymlinkSupport, AttrNamedAttributes, AttrFSID,
	AttrUniqueHandles, AttrLeaseTime, AttrReadDirError, AttrACLSupport, AttrCanSetTime,
	AttrCaseInsensitive, AttrCasePreserving, AttrChownRestricted, AttrFileHandle,
	AttrFileID, AttrFilesAvailable, AttrFilesFree, AttrFilesTotal, AttrHomogeneous,
	AttrMaxFileSize, AttrMaxLink, AttrMaxName, AttrMaxRead, AttrMaxWrite, AttrMode,
	AttrNoTruncate, AttrLinkCount, AttrOwner, AttrOwnerGroup, AttrRawDevice,
	AttrSpaceAvailable, AttrSpaceFree, AttrSpaceTotal, AttrSpaceUsed, AttrTimeAccess,
	AttrTimeAccessSet, AttrTimeDelta, AttrTimeMetadata, AttrTimeModify,
	AttrTimeModifySet, AttrMountedOnFileID, AttrFSLayoutTypes, AttrLayoutBlockSize,
	AttrSupportedExclusiveCreate, AttrChangeAttributeType, AttrXattrSupport,
	AttrACL, AttrModeUmask, AttrACLExtension, AttrAccessACL, AttrDefaultACL, AttrHasUnfinishedWrites, AttrIsAudited,
)

// WriteOnlyAttributes is the set of attributes that can be set but not read.
var WriteOnlyAttributes = NewBitmap(AttrTimeAccessSet, AttrTimeModifySet, AttrModeUmask, AttrAccessACL, AttrDefaultACL)

// maxACECount is what fits the 64 KiB in which Linux passes an ACL.
const maxACECount = 4096

// ModeUmask is the mode of a new file, and the umask that applies unless the file inherits an ACL (RFC 8275).
type ModeUmask struct{ Mode, Umask uint32 }

// SetTime sets a timestamp to Time if IsClientTime is true, and otherwise to
// the time of the server.
type SetTime struct {
	IsClientTime bool
	Time         Time
}

// CodeXDR implements xdr.Value.
func (v *SetTime) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.IsClientTime)
	if v.IsClientTime {
		v.Time.CodeXDR(c)
	}
}

// Attributes is an fattr4. Only the fields that Mask selects are coded.
type Attributes struct {
	Mask Bitmap

	SupportedAttributes  Bitmap
	Type                 FileType
	FileHandleExpireType uint32
	Change               uint64
	Size                 uint64
	LinkSupport          bool
	SymlinkSupport       bool
	NamedAttributes      bool
	FSID                 FSID
	UniqueHandles        bool
	LeaseTime            uint32
	ReadDirError         Status
	ACL                  []acl.ACE
	ACLSupport           uint32
	CanSetTime           bool
	CaseInsensitive      bool
	CasePreserving       bool
	ChownRestricted      bool
	FileHandle           FileHandle
	FileID               uint64
	FilesAvailable       uint64
	FilesFree            uint64
	FilesTotal           uint64
	Homogeneous          bool
	MaxFileSize          uint64
	MaxLink              uint32
	MaxName              uint32
	MaxRead              uint64
	MaxWrite             uint64
	Mode                 uint32
	NoTruncate           bool
	LinkCount            uint32
	Owner                string
	OwnerGroup           string
	RawDevice            DeviceNumber
	SpaceAvailable       uint64
	SpaceFree            uint64
	SpaceTotal           uint64
	SpaceUsed            uint64
	TimeAccess           Time
	TimeAccessSet        SetTime
	TimeDelta            Time
	TimeMetadata         Time
	TimeModify           Time
	TimeModifySet        SetTime
	MountedOnFileID      uint64
	FSLayoutTypes        []LayoutType
	LayoutBlockSize      uint32
	// MDSThreshold is only encoded, and so is not among KnownAttributes.
	MDSThreshold             []SizeThreshold
	SupportedExclusiveCreate Bitmap
	ChangeAttributeType      uint32
	ModeUmask                ModeUmask
	XattrSupport             bool
	HasUnfinishedWrites      bool
	IsAudited                bool
	ACLExtension             acl.Extension
	// AccessACL and DefaultACL are results of acl.ACL.EncodeXattr.
	AccessACL, DefaultACL string
}

// HasUnknown reports whether Mask exceeds KnownAttributes. Such a value decodes
// without an error and without any field except Mask, so that a server can
// answer ErrAttrNotSupp. It cannot be encoded.
func (v *Attributes) HasUnknown() bool { return !v.Mask.Subtract(KnownAttributes).IsEmpty() }

// CodeXDR implements xdr.Value.
func (v *Attributes) CodeXDR(c *xdr.Codec) {
	v.Mask.CodeXDR(c)
	if c.IsDecoding() && v.HasUnknown() {
		var ignored []byte
		xdr.Opaque(c, &ignored, MaxDataLength)
		return
	}
	xdr.Nested(c, MaxDataLength, func(c *xdr.Codec) {
		for number := range v.Mask.All() {
			v.codeAttribute(c, number)
		}
	})
}

func (v *Attributes) codeAttribute(c *xdr.Codec, number uint32) {
	switch number {
	case AttrSupportedAttributes:
		v.SupportedAttributes.CodeXDR(c)
	case AttrType:
		xdr.Uint32(c, &v.Type)
	case AttrFileHandleExpireType:
		xdr.Uint32(c, &v.FileHandleExpireType)
	case AttrChange:
		xdr.Uint64(c, &v.Change)
	case AttrSize:
		xdr.Uint64(c, &v.Size)
	case AttrLinkSupport:
		xdr.Bool(c, &v.LinkSupport)
	case AttrSymlinkSupport:
		xdr.Bool(c, &v.SymlinkSupport)
	case AttrNamedAttributes:
		xdr.Bool(c, &v.NamedAttributes)
	case AttrFSID:
		v.FSID.CodeXDR(c)
	case AttrUniqueHandles:
		xdr.Bool(c, &v.UniqueHandles)
	case AttrLeaseTime:
		xdr.Uint32(c, &v.LeaseTime)
	case AttrReadDirError:
		xdr.Uint32(c, &v.ReadDirError)
	case AttrACL:
		xdr.Slice(c, &v.ACL, maxACECount)
	case AttrACLSupport:
		xdr.Uint32(c, &v.ACLSupport)
	case AttrCanSetTime:
		xdr.Bool(c, &v.CanSetTime)
	case AttrCaseInsensitive:
		xdr.Bool(c, &v.CaseInsensitive)
	case AttrCasePreserving:
		xdr.Bool(c, &v.CasePreserving)
	case AttrChownRestricted:
		xdr.Bool(c, &v.ChownRestricted)
	case AttrFileHandle:
		v.FileHandle.CodeXDR(c)
	case AttrFileID:
		xdr.Uint64(c, &v.FileID)
	case AttrFilesAvailable:
		xdr.Uint64(c, &v.FilesAvailable)
	case AttrFilesFree:
		xdr.Uint64(c, &v.FilesFree)
	case AttrFilesTotal:
		xdr.Uint64(c, &v.FilesTotal)
	case AttrHomogeneous:
		xdr.Bool(c, &v.Homogeneous)
	case AttrMaxFileSize:
		xdr.Uint64(c, &v.MaxFileSize)
	case AttrMaxLink:
		xdr.Uint32(c, &v.MaxLink)
	case AttrMaxName:
		xdr.Uint32(c, &v.MaxName)
	case AttrMaxRead:
		xdr.Uint64(c, &v.MaxRead)
	case AttrMaxWrite:
		xdr.Uint64(c, &v.MaxWrite)
	case AttrMode:
		xdr.Uint32(c, &v.Mode)
	case AttrNoTruncate:
		xdr.Bool(c, &v.NoTruncate)
	case AttrLinkCount:
		xdr.Uint32(c, &v.LinkCount)
	case AttrOwner:
		xdr.String(c, &v.Owner, MaxOpaqueLength)
	case AttrOwnerGroup:
		xdr.String(c, &v.OwnerGroup, MaxOpaqueLength)
	case AttrRawDevice:
		v.RawDevice.CodeXDR(c)
	case AttrSpaceAvailable:
		xdr.Uint64(c, &v.SpaceAvailable)
	case AttrSpaceFree:
		xdr.Uint64(c, &v.SpaceFree)
	case AttrSpaceTotal:
		xdr.Uint64(c, &v.SpaceTotal)
	case AttrSpaceUsed:
		xdr.Uint64(c, &v.SpaceUsed)
	case AttrTimeAccess:
		v.TimeAccess.CodeXDR(c)
	case AttrTimeAccessSet:
		v.TimeAccessSet.CodeXDR(c)
	case AttrTimeDelta:
		v.TimeDelta.CodeXDR(c)
	case AttrTimeMetadata:
		v.TimeMetadata.CodeXDR(c)
	case AttrTimeModify:
		v.TimeModify.CodeXDR(c)
	case AttrTimeModifySet:
		v.TimeModifySet.CodeXDR(c)
	case AttrMountedOnFileID:
		xdr.Uint64(c, &v.MountedOnFileID)
	case AttrFSLayoutTypes:
		xdr.SliceFunc(c, &v.FSLayoutTypes, maxListLength, xdr.Uint32)
	case AttrLayoutBlockSize:
		xdr.Uint32(c, &v.LayoutBlockSize)
	case AttrMDSThreshold:
		xdr.Slice(c, &v.MDSThreshold, maxListLength)
	case AttrSupportedExclusiveCreate:
		v.SupportedExclusiveCreate.CodeXDR(c)
	case AttrChangeAttributeType:
		xdr.Uint32(c, &v.ChangeAttributeType)
	case AttrXattrSupport:
		xdr.Bool(c, &v.XattrSupport)
	case AttrModeUmask:
		xdr.Uint32(c, &v.ModeUmask.Mode)
		xdr.Uint32(c, &v.ModeUmask.Umask)
	case AttrIsAudited:
		xdr.Bool(c, &v.IsAudited)
	case AttrHasUnfinishedWrites:
		xdr.Bool(c, &v.HasUnfinishedWrites)
	case AttrACLExtension:
		v.ACLExtension.CodeXDR(c)
	case AttrAccessACL:
		xdr.String(c, &v.AccessACL, MaxDataLength)
	case AttrDefaultACL:
		xdr.String(c, &v.DefaultACL, MaxDataLength)
	default:
		c.FailInvalid("attribute", number)
	}
}
