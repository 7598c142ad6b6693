package nfsserver

import (
	"cmp"
	"context"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sizerefresh"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var writableAttributes = nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrMode, nfs4.AttrOwner, nfs4.AttrOwnerGroup,
	nfs4.AttrTimeAccessSet, nfs4.AttrTimeModifySet, nfs4.AttrModeUmask, nfs4.AttrACL, nfs4.AttrAccessACL, nfs4.AttrDefaultACL)

// settableAttributes is the validated fattr4 of SETATTR, CREATE or OPEN.
type settableAttributes struct {
	changes namespace.Attributes
	size    *uint64
	umask   uint32
}

// decodeSettableAttributes validates attributes for a file of fileType that the user ownerUID owns or creates.
func decodeSettableAttributes(attributes *nfs4.Attributes, fileType namespace.FileType, ownerUID uint32) (settableAttributes, error) {
	var decoded settableAttributes
	mask := attributes.Mask
	switch {
	case attributes.HasUnknown():
		return decoded, nfs4.ErrAttrNotSupp
	case !mask.Subtract(writableAttributes).IsEmpty(), mask.Has(nfs4.AttrMode) && attributes.Mode > namespace.ModeMask:
		return decoded, nfs4.ErrInval
	case mask.Has(nfs4.AttrSize) && attributes.Size > object.MaxLength:
		return decoded, nfs4.ErrFBig
	}
	if mask.Has(nfs4.AttrSize) {
		decoded.size = &attributes.Size
	}
	changes := &decoded.changes
	if mask.Has(nfs4.AttrMode) {
		changes.Mode = &attributes.Mode
	}
	if mask.Has(nfs4.AttrModeUmask) {
		if changes.Mode != nil || attributes.ModeUmask.Umask > uint32(fs.ModePerm) {
			return decoded, nfs4.ErrInval
		}
		changes.Mode, decoded.umask = &attributes.ModeUmask.Mode, attributes.ModeUmask.Umask
	}
	var errs [5]error
	if mask.Has(nfs4.AttrOwner) {
		changes.UID, errs[0] = decodeOwner(attributes.Owner)
	}
	if mask.Has(nfs4.AttrOwnerGroup) {
		changes.GID, errs[1] = decodeOwner(attributes.OwnerGroup)
	}
	if mask.Has(nfs4.AttrTimeAccessSet) {
		changes.AccessTime, errs[2] = decodeSetTime(attributes.TimeAccessSet)
	}
	if mask.Has(nfs4.AttrTimeModifySet) {
		changes.ModifyTime, errs[3] = decodeSetTime(attributes.TimeModifySet)
	}
	changes.AccessACL, changes.DefaultACL, errs[4] = decodeACLs(attributes, fileType, *cmp.Or(changes.UID, &ownerUID))
	return decoded, cmp.Or(errs[:]...)
}

// decodeOwner parses a decimal user or group ID. The largest value is chown's "no change".
func decodeOwner(text string) (*uint32, error) {
	if text == "" {
		return nil, nfs4.ErrInval
	}
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == math.MaxUint32 {
		return nil, nfs4.ErrBadOwner
	}
	return new(uint32(id)), nil
}

func decodeSetTime(value nfs4.SetTime) (*namespace.Timestamp, error) {
	if time.Duration(value.Time.Nanoseconds) >= time.Second {
		return nil, nfs4.ErrInval
	}
	return &namespace.Timestamp{IsExplicit: value.IsClientTime, Nanoseconds: value.Time.UnixNano()}, nil
}

func (c *compound) executeSetAttr(args *nfs4.SetAttrArgs) (*nfs4.SetAttrResult, error) {
	if _, isReplayed := c.takeReplayedResult(); isReplayed {
		return &nfs4.SetAttrResult{AttributesSet: args.Attributes.Mask}, nil
	}
	inode, err := c.getCurrentInode()
	if err != nil {
		return nil, err
	}
	if args.Attributes.Mask.Has(nfs4.AttrModeUmask) {
		return nil, nfs4.ErrInval // It is only for a new file (RFC 8275 section 3).
	}
	decoded, err := decodeSettableAttributes(&args.Attributes, inode.Type, inode.UID)
	if err != nil {
		return nil, err
	}
	isTruncateByName := c.isLinuxTruncateByName(&inode, args.Attributes.Mask)
	if isTruncateByName && c.nameHistory.RefuseTruncate(time.Now(), c.client, inode.ID) {
		return nil, nfs4.ErrStale
	}
	if decoded.size != nil && inode.Type == namespace.TypeRegular {
		if decoded.changes.HasWriteOpen, err = c.checkWriteStateID(inode.ID, args.StateID); err != nil {
			return nil, err
		}
	}
	if !args.Attributes.Mask.IsEmpty() {
		if err := c.setAttributes(inode.ID, decoded.size, decoded.changes); err != nil {
			return nil, err
		}
	}
	if isTruncateByName {
		c.nameHistory.RecordTruncate(c.client, inode.ID)
	}
	return &nfs4.SetAttrResult{AttributesSet: args.Attributes.Mask}, nil
}

// setAttributes applies size, unless it is nil, and changes to file: all of them or none.
func (c *compound) setAttributes(file object.FileID, size *uint64, changes namespace.Attributes) error {
	changes.IsTruncation = size != nil
	inode, err := c.namespace.GetInode(file)
	if err != nil {
		return err
	}
	if changes.ChangesPermissions() {
		defer c.layouts.AwaitCapture(namespace.TypedID{ID: file, Type: inode.Type})
	}
	if changed := inode; changes.ChangesPermissions() && c.credentials.CheckAttributes(&inode, changes) == nil {
		changes.AssignPermissions(&changed)
		defer c.RecordTakeover(&inode, &changed)()
	}
	hasExplicitModifyTime := changes.ModifyTime != nil && changes.ModifyTime.IsExplicit
	// The commit of an earlier write would clear a set-ID bit, and a later write under the same layout would keep it.
	setsSetIDBit := changes.Mode != nil && *changes.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0
	if inode.Type != namespace.TypeRegular || size == nil && !hasExplicitModifyTime && !setsSetIDBit {
		_, err := c.namespace.SetAttributes(c.credentials, file, changes, c.recordAttributeChange)
		return err
	}
	// This check keeps a caller without permission from causing a recall. ApplyAttributes repeats it
	// under the inode lock.
	if err := c.credentials.CheckAttributes(&inode, changes); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	if slices.ContainsFunc(c.operations[:c.nextIndex], func(op operation) bool { return op.opcode == nfs4.OpLayoutReturn }) {
		// The client returns no newer layout before it has this reply, so a wait for that
		// return would end in a recall timeout. It gets NFS4ERR_DELAY instead.
		cancel()
	}
	if size != nil {
		endChange, err := c.announceTruncate(ctx, file)
		defer endChange()
		if err != nil {
			return err
		}
	}
	_, err = c.layouts.SetAttributes(ctx, c.client, file, size, c.recordAttributeChange, func(inode *namespace.Inode) error {
		if size != nil {
			if err := c.admitTruncate(); err != nil {
				return err
			}
		}
		err := c.namespace.ApplyAttributes(c.credentials, inode, changes)
		if err == nil && size != nil && *size < inode.Size {
			inode.WasShortened = true
			c.opens.RecordTruncate(file, sizerefresh.Version{Size: inode.Size, Change: inode.Change})
		}
		return err
	})
	if size != nil && err == nil {
		c.opens.SetOwnSize(c.client, file, *size)
	}
	if size != nil && (!changes.HasWriteOpen || c.operations[c.nextIndex].opcode == nfs4.OpOpen) {
		c.opens.RecordResize(file)
	}
	return err
}
