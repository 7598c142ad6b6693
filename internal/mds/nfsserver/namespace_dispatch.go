package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// executeNamespaceOperation executes an operation that creates no open, lock or layout state. The
// result is nil for an operation that returns only a status.
func (c *compound) executeNamespaceOperation(args nfs4.Args) (xdr.Value, error) {
	switch args := args.(type) {
	case *nfs4.PutFHArgs:
		return nil, c.recordStaleHandle(c.executePutFH(args))
	case *nfs4.PutRootFHArgs, *nfs4.PutPubFHArgs:
		return nil, c.executePutRootFH()
	case *nfs4.GetFHArgs:
		return c.executeGetFH()
	case *nfs4.SaveFHArgs:
		return nil, c.saveCurrentFile()
	case *nfs4.RestoreFHArgs:
		return nil, c.restoreSavedFile()
	case *nfs4.LookupArgs:
		return nil, c.executeLookup(args.Name)
	case *nfs4.LookupParentArgs:
		return nil, c.executeLookupParent()
	case *nfs4.SecInfoArgs:
		return c.executeSecInfo(args)
	case *nfs4.SecInfoNoNameArgs:
		return c.executeSecInfoNoName(args)
	case *nfs4.AccessArgs:
		return c.executeAccess(args)
	case *nfs4.GetAttrArgs:
		return c.executeOrderedGetAttr(args)
	case *nfs4.VerifyArgs:
		return nil, c.compareAttributes(&args.Attributes, nil, nfs4.ErrNotSame)
	case *nfs4.NVerifyArgs:
		return nil, c.compareAttributes(&args.Attributes, nfs4.ErrSame, nil)
	case *nfs4.SetAttrArgs:
		return c.executeSetAttr(args)
	case *nfs4.ReadDirArgs:
		return c.executeReadDir(args)
	case *nfs4.ReadLinkArgs:
		return c.executeReadLink()
	case *nfs4.CreateArgs:
		return c.executeCreate(args)
	case *nfs4.LinkArgs:
		return c.executeLink(args)
	case *nfs4.RemoveArgs:
		return c.executeRemove(args)
	case *nfs4.RenameArgs:
		return c.executeRename(args)
	case *nfs4.GetXattrArgs:
		return c.executeGetXattr(args)
	case *nfs4.SetXattrArgs:
		return c.executeSetXattr(args)
	case *nfs4.ListXattrsArgs:
		return c.executeListXattrs(args)
	case *nfs4.RemoveXattrArgs:
		return c.executeRemoveXattr(args)
	case *nfs4.ReportDenialArgs:
		return nil, c.checkDenialReport(args)
	default:
		return nil, nfs4.ErrNotSupp
	}
}
