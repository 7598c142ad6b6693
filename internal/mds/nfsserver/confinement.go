package nfsserver

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// An export rule with a path confines its hosts to that directory, which is their root.
//
// Invariant: the current file of such a host's compound was in the subtree when it became current, or
// is a regular file that the client holds. Only PUTROOTFH, PUTFH and LOOKUPP need a check for that,
// because every other operation moves to an entry of a directory. The path is resolved for each check,
// so no state can disagree with the namespace after a rename, a reconnection or a failover.

func (c *compound) isConfined() bool { return c.peer.access.Path != "" }

// findRoot returns the root directory of the client's host.
func (c *compound) findRoot() (object.FileID, error) {
	if !c.isConfined() {
		return namespace.RootID, nil
	}
	for {
		root, err := c.namespace.ResolveDirectory(c.peer.access.Path)
		if err != nil {
			c.view.IncludePendingChanges()
		}
		if err != nil || !c.watch.isActive || c.watch.root == root {
			return root, err
		}
		c.watchBoundary(root) // A rename can precede the watch, so the path is resolved again.
	}
}

func (c *compound) executePutRootFH() error {
	root, err := c.findRoot()
	if err != nil {
		return err
	}
	if c.isConfined() {
		c.view.IncludePendingChanges() // The path was not resolved through the view.
	}
	c.setCurrentFile(root)
	return nil
}

// checkInSubtree returns NFS4ERR_STALE if the host is confined, and file is outside its subtree.
func (c *compound) checkInSubtree(file object.FileID) error {
	if !c.isConfined() {
		return nil
	}
	var isInside bool
	root, err := c.findRoot()
	if err == nil {
		isInside, err = c.namespace.IsInSubtree(file, root)
	}
	if isInside {
		return nil
	}
	c.view.IncludePendingChanges()
	if err == nil || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) {
		return nfs4.ErrStale
	}
	return replaceError(err, syscall.EAGAIN, nfs4.ErrDelay)
}

// checkDirectoryInSubtree is checkInSubtree, but a client that would take directory for removed gets NFS4ERR_MOVED.
func (c *compound) checkDirectoryInSubtree(directory object.FileID) error {
	err := c.checkInSubtree(directory)
	if errors.Is(err, nfs4.ErrStale) && c.profile.Has(clientstate.TreatsStaleAsRemoved) {
		// The check also fails for a directory that is removed during it.
		if _, err := c.namespace.GetInode(directory); err == nil {
			return nfs4.ErrMoved
		}
	}
	return err
}

// checkReachable is checkInSubtree, but an open file stays usable after another host has moved it out.
// Otherwise its writer could neither save nor close it. After a restart, getReclaimableAccess has the proof.
func (c *compound) checkReachable(inode *namespace.Inode) error {
	if inode.Type == namespace.TypeDirectory {
		return c.checkDirectoryInSubtree(inode.ID)
	}
	err := c.checkInSubtree(inode.ID)
	if err != nil && inode.Type == namespace.TypeRegular && (c.opens.GetAccess(c.client, inode.ID) != 0 || c.getReclaimableAccess(inode.ID)|c.getExpiredConfinedAccess(inode.ID) != 0) {
		return nil
	}
	return err
}

// getReclaimableAccess returns the access to file that the client may reclaim outside its subtree.
// An earlier store version has no confined opens, but layouts and the records of openstate.Table.RecordOpens.
func (c *compound) getReclaimableAccess(file object.FileID) openstate.Share {
	if c.opens.HasRecordedOpen(c.client, file) || c.layouts.HoldsLayout(c.client, file) {
		return openstate.ShareBoth
	}
	return c.opens.GetConfinedAccess(c.client, file, c.peer.access.Path)
}

// getExpiredConfinedAccess returns the access to file that the client had outside its subtree when its lease or its rule ended.
func (c *compound) getExpiredConfinedAccess(file object.FileID) openstate.Share {
	return c.opens.GetExpiredConfinedAccess(file, c.sessions.GetOwnerID(c.client), c.peer.access.Path)
}

// watchBoundary makes a rename that takes a directory out of the subtree discard the client's whole
// cache. That rename changes no subject below the directory, so those would stay usable.
func (c *compound) watchBoundary(root object.FileID) {
	c.watch.root = root
	ancestors, _ := c.namespace.ListAncestors(root) // After an error, the path no longer resolves to root.
	for _, directory := range ancestors {
		c.cacheLeases.Watch(c.client, coherence.NewBoundarySubject(directory))
	}
}

// checkConfinement keeps a client from extending its access to a file that it only holds.
func (c *compound) checkConfinement(arguments nfs4.Args) error {
	if !c.isConfined() || c.replayed != nil {
		return nil
	}
	switch args := arguments.(type) {
	case *nfs4.LinkArgs:
		if c.saved.isSet {
			return c.checkInSubtree(c.saved.file)
		}
	case *nfs4.OpenArgs:
		requested := openstate.Share(args.ShareAccess & nfs4.ShareAccessBoth)
		if args.Claim == nfs4.ClaimPrevious && c.current.isSet {
			requested &^= c.getReclaimableAccess(c.current.file)
		}
		if args.Claim != nfs4.ClaimNull && c.current.isSet && requested&^c.opens.GetAccess(c.client, c.current.file) != 0 {
			return c.checkOpenInSubtree(args, requested)
		}
	case *nfs4.WriteArgs, *nfs4.AllocateArgs, *nfs4.CloneArgs, *nfs4.SetAttrArgs, *nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs:
		if c.current.isSet && c.opens.GetAccess(c.client, c.current.file)&openstate.ShareWrite == 0 {
			return c.checkInSubtree(c.current.file)
		}
	}
	return nil
}

// checkOpenInSubtree is checkInSubtree for an OPEN by handle, but lets a client replace an open that has ended with its lease or its rule.
func (c *compound) checkOpenInSubtree(args *nfs4.OpenArgs, requested openstate.Share) error {
	switch err := c.checkInSubtree(c.current.file); {
	case err == nil || requested&^c.getExpiredConfinedAccess(c.current.file) != 0:
		return err
	case args.Claim == nfs4.ClaimPrevious, args.ShareAccess&nfs4.ShareAccessAsOwner != 0, c.profile.Has(clientstate.RecoversLazily) && c.isStateRecovery():
		return nil
	case c.profile == clientstate.NativeProfile:
		return nfs4.ErrAccess // Only a recovery then repeats the OPEN with ShareAccessAsOwner.
	default:
		return err
	}
}
