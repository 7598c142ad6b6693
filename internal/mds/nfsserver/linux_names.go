package nfsserver

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/namecache"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/stalls"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxPathDepth is the highest number of components within PATH_MAX.
const maxPathDepth = 2048

func (c *compound) recordObservation(location namespace.Location) {
	if c.profile.Has(clientstate.CachesNames) {
		c.nameHistory.RecordObservation(time.Now(), c.client, location)
	}
}

// recordNewName follows the creation of the name at location.
func (c *compound) recordNewName(location namespace.Location) {
	c.nameHistory.RecordCreation(c.startTime, location)
	c.recordObservation(location)
}

// recordNameRemoval attributes a removal to no client, as is right for an operator's command: every Linux host may still cache the name.
func (s *Server) recordNameRemoval(location namespace.Location, file namespace.TypedID) {
	s.nameHistory.RecordRemoval(time.Now(), 0, location, file)
}

// recordRemoval follows the recordNameRemoval that the compound has caused.
func (c *compound) recordRemoval(location namespace.Location, file namespace.TypedID) {
	if file.ID != 0 {
		c.nameHistory.RecordRemover(c.client, location, file)
	}
}

// recordNamedOpen follows an OPEN for writing by name with the result err.
func (o *opening) recordNamedOpen(err error) {
	var file object.FileID
	if err == nil {
		file = o.request.File
	}
	o.nameHistory.RecordNamedOpen(time.Now(), o.client, file)
}

// recordRefusedOpen follows the refusal of an OPEN of file by filehandle.
func (o *opening) recordRefusedOpen(file object.FileID) {
	if o.request.Access&openstate.ShareWrite != 0 {
		o.nameHistory.RecordRefusedOpen(time.Now(), o.client, file, o.hasOutdatedPages)
	}
}

// recordAcceptedOpen follows a successful OPEN, before which current was the current file.
func (o *opening) recordAcceptedOpen(current object.FileID) {
	if !o.profile.Has(clientstate.CachesNames) || o.request.IsReclaim || o.request.IsRecovery {
		return
	}
	var location namespace.Location
	if o.args.Claim == nfs4.ClaimNull {
		location = namespace.Location{Directory: current, Name: o.args.Name}
	}
	o.nameHistory.RecordOpen(time.Now(), o.client, o.request.File, location, o.request.Access&openstate.ShareWrite != 0)
}

// getExpectedType returns the type of the file that a REMOVE may remove from location.
func (c *compound) getExpectedType(location namespace.Location) (namespace.FileType, error) {
	if c.typeVerified.location == location {
		return c.typeVerified.named.Type, nil
	}
	if !c.profile.Has(clientstate.CachesNames) {
		return namespace.AnyType, nil
	}
	inode, err := c.namespace.Lookup(c.credentials, location.Directory, location.Name)
	if err == nil && (c.nameHistory.MayExpectOtherType(c.client, location, inode.Type) || c.nameHistory.MayTrustUnknownRemoval(c.client, location, inode.Type)) {
		err = nfs4.ErrStale
	}
	return inode.Type, err
}

// isCachedNameStale reports whether a Linux host may be opening inode through a name that it has lost. A host that
// has the file open may be using /proc instead, which looks the same. One that has removed the last name itself is.
func (o *opening) isCachedNameStale(inode *namespace.Inode) bool {
	isUnlinked := inode.LinkCount == 0
	if !o.profile.Has(clientstate.CachesNames) || isUnlinked && o.opens.HasUnlinked(o.client, inode.ID, inode.NameRemovalCount) {
		return false
	}
	heldAccess := o.opens.GetAccess(o.client, inode.ID)
	if isUnlinked && heldAccess == 0 {
		return true
	}
	if o.isStateRecovery() {
		return false
	}
	attempt := namecache.OpenAttempt{
		Client: o.client, File: inode.ID, ArrivalTime: o.startTime, PrecedingRefusal: o.precedingRefusal,
		IsWrite: o.request.Access&openstate.ShareWrite != 0, IsUnlinked: isUnlinked, IsOpen: heldAccess != 0,
	}
	o.nameHistory.AddForgottenRemovals(inode)
	ctx, sessions, client := o.ctx, o.sessions, o.client // The function below outlasts the compound.
	verdict := o.nameHistory.AwaitVerdict(&attempt, func(duration, timeout time.Duration) {
		stalls.AwaitRunningTime(ctx, sessions, client, duration, timeout)
	})
	if verdict == namecache.VerdictUnknown && isUnlinked {
		return true
	}
	if verdict == namecache.VerdictRefuse || !attempt.IsUnnamed && o.isCachedPathStale(inode.Parent, namecache.RefusalByHandle) {
		return true
	}
	o.hasOutdatedPages = attempt.IsWrite && heldAccess == openstate.ShareRead && o.refuseOutdatedPages(inode)
	return o.hasOutdatedPages
}

// refuseOutdatedPages reports whether an OPEN for writing by filehandle must be refused, so that the host discards its pages of inode.
// Beside a reader, that OPEN already counts as a writer, for which Linux keeps them. Its repetition by name does not.
func (o *opening) refuseOutdatedPages(inode *namespace.Inode) bool {
	// A denied open discards nothing. The host may have accepted the current change attribute beside an earlier writer.
	return o.isSystemCall() && o.checkOpenable(inode) == nil && !o.nameHistory.AwaitsRepetition(time.Now(), o.client, inode.ID) &&
		o.opens.RefuseWriterOnce(o.client, inode.ID) && o.incrementChange(inode.ID) == nil
}

// isLinuxTruncateByName reports whether a SETATTR with mask comes from O_TRUNC or truncate. That of ftruncate also has the mtime.
func (c *compound) isLinuxTruncateByName(inode *namespace.Inode, mask nfs4.Bitmap) bool {
	return mask == nfs4.NewBitmap(nfs4.AttrSize) && c.isCachedByLinux(inode)
}

// isStateRecovery reports whether a Linux host restores an open that it has lost, as with its lease. A refusal would
// be final for its descriptors. Linux asks for nfs4.AttrMDSThreshold only in the OPEN of a system call.
func (c *compound) isStateRecovery() bool {
	return slices.ContainsFunc(c.operations[c.nextIndex:], func(following operation) bool {
		args, isGetAttr := following.args.(*nfs4.GetAttrArgs)
		return isGetAttr && !args.Mask.Has(nfs4.AttrMDSThreshold)
	})
}

// isSystemCall reports whether a Linux host is known to send the OPEN for a program.
func (o *opening) isSystemCall() bool {
	return slices.ContainsFunc(o.operations[o.nextIndex:], func(following operation) bool {
		args, isGetAttr := following.args.(*nfs4.GetAttrArgs)
		return isGetAttr && args.Mask.Has(nfs4.AttrMDSThreshold)
	})
}

// isCachedPathStale reports whether a Linux host may be opening a file for writing through a former name of directory or an ancestor.
func (o *opening) isCachedPathStale(directory object.FileID, step namecache.PathRefusal) (isStale bool) {
	if o.request.Access&openstate.ShareWrite == 0 || !o.profile.Has(clientstate.CachesNames) {
		return false
	}
	for depth := 0; directory != 0 && directory != namespace.RootID && depth < maxPathDepth; depth++ {
		inode, _ := o.namespace.GetInode(directory) // A removed directory has no parent.
		o.nameHistory.AddForgottenRemovals(&inode)
		attempt := namecache.OpenAttempt{Client: o.client, File: directory, IsWrite: true, ArrivalTime: o.startTime}
		isStale = o.nameHistory.RefusePath(attempt, step) || isStale
		directory = inode.Parent
	}
	return isStale
}
