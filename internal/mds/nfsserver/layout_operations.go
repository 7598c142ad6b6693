package nfsserver

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// getLayoutFile returns the current file of a layout operation.
func (c *compound) getLayoutFile(layoutType nfs4.LayoutType) (namespace.Inode, error) {
	inode, err := c.getCurrentRegularFile()
	switch status := nfs4.ToStatus(err); {
	case status == nfs4.ErrIsDir || status == nfs4.ErrSymlink:
		err = nfs4.ErrWrongType
	case status == nfs4.OK && layoutType != nfs4.LayoutTypeFlexFiles:
		err = nfs4.ErrUnknownLayoutType
	}
	return inode, err
}

func (c *compound) getLayout(args *nfs4.LayoutGetArgs) (*nfs4.LayoutGetResult, error) {
	if c.replayed != nil {
		return nil, nfs4.ErrLayoutTryLater
	}
	c.updateDataPath(clientstate.EventLayoutGet)
	if c.wouldBypassTLS() {
		return nil, nfs4.ErrLayoutUnavailable
	}
	inode, err := c.getLayoutFile(args.LayoutType)
	if err != nil {
		return nil, err
	}
	if args.IOMode != nfs4.IOModeRead && args.IOMode != nfs4.IOModeReadWrite {
		return nil, nfs4.ErrBadIOMode
	}
	args.StateID = c.resolveStateID(args.StateID)
	if err := c.authorizeLayout(&inode, args); err != nil {
		return nil, err
	}
	if args.IOMode == nfs4.IOModeRead {
		if err := c.checkCachedSize(inode.ID, args.StateID, inode.Size); err != nil {
			return nil, err
		}
		// Read layouts expire within hours, so this covers a file that stays open for days.
		if err := c.recordAccess(inode.ID); err != nil {
			return nil, err
		}
	}
	isWrite := args.IOMode == nfs4.IOModeReadWrite
	if isWrite {
		if err := c.checkRelayedWrites(inode.ID); err != nil {
			return nil, err
		}
	}
	if isWrite && c.isOpenWithGrant() && c.hasGrantSideEffect(&inode) {
		return nil, nfs4.ErrLayoutTryLater
	}
	if isWrite && c.credentials.UID == 0 && inode.Mode&(namespace.ModeSetUID|namespace.ModeSetGID) != 0 && c.isCachedByLinux(&inode) {
		// This grant would keep the bits, and all users of the host would write under it. A WRITE names its own user.
		return nil, nfs4.ErrLayoutUnavailable
	}
	if c.hasRequest {
		c.request.NoteLayoutGet(inode.ID)
		c.recordOpenWithGrant(inode.ID)
	}
	result, err := c.layouts.GetLayout(c.newIOContext(), c.client, inode.ID, args)
	if err == nil {
		c.current.stateID = result.StateID
		if isWrite && !c.isOpenWithGrant() {
			c.current.isWritten = true
		}
	}
	// This check follows the grant, so a concurrent OPEN that it misses recalls the layout.
	if err == nil && isWrite && c.profile.Has(clientstate.UsesWriteBack) && c.opens.MayBeMappedElsewhere(c.client, inode.ID) {
		result.Layouts[0].FlexFiles.Flags |= nfs4.FlexFilesWriteThrough
	}
	if err == nil && isWrite && !result.IsCommitOnly() {
		// The layout lets the client change the content without a commit.
		err = c.namespace.ClearSetIDBits(c.credentials, inode.ID)
	}
	return result, err
}

// hasGrantSideEffect reports whether a write layout would clear set-ID bits or replace a
// mirror. An open alone must do neither, so the client has to ask again when it writes.
func (c *compound) hasGrantSideEffect(inode *namespace.Inode) bool {
	return inode.Mode&(namespace.ModeSetUID|namespace.ModeSetGID) != 0 || inode.Size > 0 && c.layouts.HasOfflineMirror(inode.ID)
}

// authorizeLayout requires an open for writing behind a read-write layout,
// because only an open can reclaim its write intent (RFC 9737 section 2).
func (c *compound) authorizeLayout(inode *namespace.Inode, args *nfs4.LayoutGetArgs) error {
	if err := c.checkGrace(false); err != nil {
		return err
	}
	if !isLayoutStateID(args.StateID) {
		// Another OPEN by the same owner may have advanced the sequence number.
		if err := c.opens.CheckAccess(c.client, inode.ID, nfs4.StateID{Other: args.StateID.Other}, 0); err != nil {
			return err
		}
	}
	switch access := c.opens.GetAccess(c.client, inode.ID); {
	case args.IOMode == nfs4.IOModeReadWrite && access&openstate.ShareWrite == 0:
		return nfs4.ErrOpenMode
	case access == 0:
		return checkDataPermission(c.credentials, inode, openstate.ShareRead, c.hidesExecutions())
	}
	return nil
}

func (c *compound) reclaimLayout(args *nfs4.ReclaimLayoutArgs) (*nfs4.ReclaimLayoutResult, error) {
	inode, err := c.getLayoutFile(nfs4.LayoutTypeFlexFiles)
	if err != nil {
		return nil, err
	}
	return &nfs4.ReclaimLayoutResult{IsValid: c.layouts.ReclaimLayout(c.client, inode.ID, args)}, nil
}

func (c *compound) returnLayout(args *nfs4.LayoutReturnArgs) (*nfs4.LayoutReturnResult, error) {
	if c.replayed != nil {
		return &nfs4.LayoutReturnResult{}, nil
	}
	var inode namespace.Inode
	var err error
	switch {
	case args.LayoutType != nfs4.LayoutTypeFlexFiles:
		err = nfs4.ErrUnknownLayoutType
	case args.IOMode < nfs4.IOModeRead || args.IOMode > nfs4.IOModeAny:
		err = nfs4.ErrBadIOMode
	case args.ReturnType == nfs4.ReturnFile:
		inode, err = c.getLayoutFile(args.LayoutType)
	case args.Reclaim:
		err = nfs4.ErrInval
	case args.ReturnType == nfs4.ReturnFSID:
		_, err = c.getCurrentFile()
	case args.ReturnType != nfs4.ReturnAll:
		err = nfs4.ErrInval
	}
	if err != nil {
		return nil, err
	}
	args.StateID = c.resolveStateID(args.StateID)
	result, err := c.layouts.ReturnLayout(c.client, inode.ID, args)
	if err == nil && result.StateID != nil {
		c.current.stateID = *result.StateID
	} else if err == nil && args.ReturnType == nfs4.ReturnFile {
		c.current.stateID = nfs4.AnonymousStateID // RFC 8881 section 18.44.3
	}
	return result, err
}

func (c *compound) reportLayoutError(args *nfs4.LayoutErrorArgs) error {
	inode, err := c.getLayoutFile(nfs4.LayoutTypeFlexFiles)
	if err != nil {
		return err
	}
	args.StateID = c.resolveStateID(args.StateID)
	return c.layouts.ReportLayoutError(c.client, inode.ID, args)
}

func (c *compound) getDeviceInfo(args *nfs4.GetDeviceInfoArgs) (*nfs4.GetDeviceInfoResult, error) {
	if args.LayoutType != nfs4.LayoutTypeFlexFiles {
		return nil, nfs4.ErrUnknownLayoutType
	}
	return c.layouts.GetDeviceInfo(args)
}

// recordLostReports passes on the error reports of a compound that is rejected
// with NFS4ERR_BADSESSION. Linux discards them instead of sending them again.
func (c *compound) recordLostReports() (hasReports bool) {
	if c.peer.access.IsReadOnly {
		return false
	}
	for _, op := range c.operations {
		var deviceErrors []nfs4.DeviceError
		var stateID nfs4.StateID
		switch args := op.args.(type) {
		case *nfs4.PutFHArgs:
			c.clearCurrentFile()
			if file, err := c.namespace.Handles.Decode(args.FileHandle); err == nil {
				c.setCurrentFile(file)
			}
		case *nfs4.LayoutErrorArgs:
			stateID, deviceErrors = args.StateID, args.Errors
		case *nfs4.LayoutReturnArgs:
			stateID = args.StateID
			for _, report := range args.FlexFiles.IOErrors {
				deviceErrors = append(deviceErrors, report.Errors...)
			}
		}
		deviceErrors = slices.DeleteFunc(deviceErrors, func(e nfs4.DeviceError) bool { return e.Opcode == nfs4.OpRead })
		if len(deviceErrors) == 0 {
			continue
		}
		hasReports = true
		if c.awaitFiles() != nil {
			break
		}
		if inode, err := c.getCurrentRegularFile(); err == nil {
			c.layouts.RecordLostReports(inode.ID, stateID, deviceErrors)
		}
	}
	return hasReports
}
