package nfsserver

import (
	"bytes"
	"errors"
	"strconv"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// fileCapacity is the total number of files that statfs reports. The namespace has no fixed limit.
const fileCapacity uint64 = 1 << 40

var (
	version42Attributes = nfs4.NewBitmap(nfs4.AttrChangeAttributeType, nfs4.AttrModeUmask, nfs4.AttrXattrSupport)
	version41Attributes = nfs4.KnownAttributes.Subtract(version42Attributes)
	// contentAttributes tell a client that a file has new data.
	contentAttributes = nfs4.NewBitmap(nfs4.AttrChange, nfs4.AttrSize)

	// constantAttributes holds the attributes that are the same for every file at all times.
	constantAttributes = nfs4.Attributes{
		LinkSupport:     true,
		SymlinkSupport:  true,
		FSID:            nfs4.FSID{Major: 1},
		UniqueHandles:   true,
		ACLSupport:      acl.SupportedACETypes,
		CanSetTime:      true,
		CasePreserving:  true,
		ChownRestricted: true,
		Homogeneous:     true,
		MaxFileSize:     object.MaxLength,
		MaxLink:         namespace.MaxLinkCount,
		MaxName:         namespace.MaxNameLength,
		MaxRead:         maxIOSize,
		MaxWrite:        maxIOSize,
		NoTruncate:      true,
		TimeDelta:       nfs4.Time{Nanoseconds: 1},
		FSLayoutTypes:   []nfs4.LayoutType{nfs4.LayoutTypeFlexFiles},
		LayoutBlockSize: maxIOSize,
		XattrSupport:    true,
		// The attribute grows, but not with each write to a data server. If Linux ordered
		// replies by it, it would accept a size from before its own latest append.
		ChangeAttributeType: nfs4.ChangeTypeUndefined,
	}
)

func (c *compound) getSupportedAttributes() nfs4.Bitmap {
	if c.minorVersion < 2 {
		return version41Attributes
	}
	return nfs4.KnownAttributes
}

// initializeAttributes sets the mask of attributes to the supported part of requested, and fills in
// the attributes of the file system.
func (c *compound) initializeAttributes(attributes *nfs4.Attributes, requested nfs4.Bitmap) error {
	if !requested.Intersect(nfs4.WriteOnlyAttributes).IsEmpty() {
		return nfs4.ErrInval
	}
	*attributes = constantAttributes
	supported := c.getSupportedAttributes()
	if !c.hasAuditedTrees() {
		requested = requested.Subtract(nfs4.NewBitmap(nfs4.AttrIsAudited))
	}
	attributes.Mask = requested.Intersect(supported)
	attributes.SupportedAttributes = supported.Subtract(privateACLAttributes).Subtract(nfs4.NewBitmap(nfs4.AttrHasUnfinishedWrites, nfs4.AttrIsAudited))
	attributes.SupportedExclusiveCreate = writableAttributes.Intersect(attributes.SupportedAttributes)
	if requested.Has(nfs4.AttrSupportedAttributes) && c.profile.Has(clientstate.UsesKernelLayoutDriver) {
		attributes.SupportedAttributes.Set(nfs4.AttrMDSThreshold)
	}
	if requested.Has(nfs4.AttrFSLayoutTypes) && !c.offersLayouts() {
		attributes.FSLayoutTypes = nil
	}
	if requested.Has(nfs4.AttrLeaseTime) {
		// Rounding down makes clients renew early, never late.
		attributes.LeaseTime = uint32(max(c.sessions.GetLeasePeriod()/time.Second, 1))
	}
	return nil
}

// checkContentAccess returns NFS4ERR_DELAY while the client must not learn the size or change
// attribute of inode. The caller must read inode first: a layout turns stale before newer data is
// committed, so only a later check covers the values that were read.
func (c *compound) checkContentAccess(inode *namespace.Inode) error {
	if inode.Type != namespace.TypeRegular {
		return nil
	}
	return c.layouts.CheckAttributeAccess(c.client, inode.ID)
}

// fillFileAttributes completes attributes, from initializeAttributes, with those of inode.
func (c *compound) fillFileAttributes(attributes *nfs4.Attributes, inode *namespace.Inode) error {
	if !attributes.Mask.Intersect(contentAttributes).IsEmpty() {
		if err := c.checkContentAccess(inode); err != nil {
			return err
		}
	}
	if !attributes.Mask.Intersect(capacityAttributes).IsEmpty() {
		c.fillCapacity(attributes, inode)
	}
	attributes.Type = nfs4.FileType(inode.Type)
	attributes.Change, attributes.Size = inode.Change, inode.Size
	if inode.Type == namespace.TypeDirectory {
		attributes.Change ^= c.getDirectoryChangeMask()
	}
	attributes.FileID, attributes.MountedOnFileID = uint64(inode.ID), uint64(inode.ID)
	attributes.Mode, attributes.LinkCount = inode.Mode, inode.LinkCount
	attributes.RawDevice = nfs4.DeviceNumber(inode.Device)
	attributes.SpaceUsed = inode.GetSpaceUsed()
	attributes.TimeAccess = nfs4.NewTime(inode.AccessTime)
	attributes.TimeMetadata = nfs4.NewTime(inode.ChangeTime)
	attributes.TimeModify = nfs4.NewTime(inode.ModifyTime)
	attributes.ACLExtension = inode.ACLs
	attributes.IsAudited = attributes.Mask.Has(nfs4.AttrIsAudited) && c.namespace.IsAudited(inode.ID)
	if attributes.Mask.Has(nfs4.AttrACL) {
		attributes.ACL = inode.ACLs.EncodeNFS4(inode.Mode, inode.Type == namespace.TypeDirectory)
	}
	if attributes.Mask.Has(nfs4.AttrFileHandle) {
		attributes.FileHandle = c.namespace.Handles.Encode(inode.ID)
	}
	if attributes.Mask.Has(nfs4.AttrOwner) {
		attributes.Owner = strconv.FormatUint(uint64(inode.UID), 10)
	}
	if attributes.Mask.Has(nfs4.AttrOwnerGroup) {
		attributes.OwnerGroup = strconv.FormatUint(uint64(inode.GID), 10)
	}
	return nil
}

// executeGetAttr returns a result that is valid until its next call.
func (c *compound) executeGetAttr(args *nfs4.GetAttrArgs) (*nfs4.GetAttrResult, error) {
	file, err := c.getCurrentFile()
	mask := c.selectReclaimAttributes(args.Mask)
	if err == nil && c.isOptionalForLinux() && c.layouts.HasUnfinishedWrites(file) {
		mask = mask.Subtract(contentAttributes)
	}
	isProvisional := err == nil && mask.Has(nfs4.AttrProvisionalSize) && c.layouts.HasUnfinishedWrites(file)
	var minimumSize uint64
	if err == nil && !c.current.isWritten && !isProvisional && !mask.Intersect(contentAttributes).IsEmpty() {
		if c.blocksReclaim() && c.layouts.HasUnfinishedWrites(file) {
			c.isReplayDeferred = true
			return nil, nfs4.ErrDelay
		}
		minimumSize, err = c.refreshAttributes(file)
	}
	if c.current.openCause == openedOnRequest && (err != nil || c.layouts.CheckAttributeAccess(c.client, file) != nil) {
		// Every call of the host would wait for a repetition of this OPEN. The request that has caused it waits instead.
		mask, err = nfs4.NewBitmap(), nil
	}
	// If the file was deleted during the refresh, getCurrentInode decides whether that is an error.
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return nil, err
	}
	inode, err := c.getCurrentInode()
	if err != nil {
		return nil, err
	}
	if inode.Type == namespace.TypeRegular && !c.current.isWritten && mask.Has(nfs4.AttrSize) {
		inode.Size = max(c.layouts.LimitSize(c.client, inode.ID, inode.Size), minimumSize)
	}
	result := &c.attributeResult
	if err := c.initializeAttributes(&result.Attributes, c.selectCloseAttributes(mask, &inode)); err != nil {
		return nil, err
	}
	if err := c.fillFileAttributes(&result.Attributes, &inode); err != nil {
		return nil, err
	}
	if c.isSizeTrustedByLinux(&inode) {
		result.Attributes.Mask = result.Attributes.Mask.Subtract(nfs4.NewBitmap(nfs4.AttrSize))
	} else if result.Attributes.Mask.Has(nfs4.AttrSize) && c.isCachedByLinux(&inode) {
		c.recordRevealedSize(&inode)
	}
	if mask.Has(nfs4.AttrChange) && inode.Type == namespace.TypeDirectory {
		c.recordObservation(namespace.Location{Directory: inode.ID})
	} else if mask.Has(nfs4.AttrChange) {
		if err := c.recordRevealedChange(&inode); err != nil {
			return nil, err
		}
	}
	if mask.Has(nfs4.AttrMDSThreshold) {
		c.relayNewOpen(inode.ID, &result.Attributes)
	}
	return result, nil
}

// compareAttributes implements VERIFY and NVERIFY, which differ only in the two results.
func (c *compound) compareAttributes(expected *nfs4.Attributes, resultIfEqual, resultIfDifferent error) error {
	if c.replayed != nil {
		return nil
	}
	if expected.Mask.Has(nfs4.AttrType) {
		c.typeVerified, c.isIDVerified = c.current, expected.Mask.Has(nfs4.AttrFileID)
	}
	actual, err := c.executeGetAttr(&nfs4.GetAttrArgs{Mask: expected.Mask})
	switch {
	case err != nil:
		return err
	case expected.Mask.Has(nfs4.AttrReadDirError):
		return nfs4.ErrInval
	case actual.Attributes.Mask != expected.Mask:
		return nfs4.ErrAttrNotSupp
	case bytes.Equal(xdr.Marshal(expected), xdr.Marshal(&actual.Attributes)):
		return resultIfEqual
	default:
		return resultIfDifferent
	}
}
