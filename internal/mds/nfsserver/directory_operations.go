package nfsserver

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func toChangeInfo(change namespace.ChangeInfo) nfs4.ChangeInfo {
	return nfs4.ChangeInfo{Atomic: true, Before: change.Before, After: change.After}
}

// getReplayedChangeInfo describes a change to file that preceded a restart. The result is not
// atomic, so the client discards what it has cached. It is zero if the value is unavailable.
func (c *compound) getReplayedChangeInfo(file object.FileID) nfs4.ChangeInfo {
	inode, err := c.namespace.GetInode(file)
	if err != nil || c.checkContentAccess(&inode) != nil {
		return nfs4.ChangeInfo{}
	}
	return nfs4.ChangeInfo{After: inode.Change}
}

// describeRemovedFile returns the attributes that answer the rest of a successful
// compound if its file no longer exists.
func (c *compound) describeRemovedFile(file object.FileID, fileType namespace.FileType) *namespace.Inode {
	return &namespace.Inode{ID: file, Type: fileType, UID: c.credentials.UID, GID: c.credentials.GID}
}

// toUnlinkError converts an error of REMOVE or RENAME, which may not return NFS4ERR_PERM for a sticky
// directory (RFC 8881 section 15.2).
func toUnlinkError(err error) error {
	return replaceError(toDirectoryError(err), syscall.EPERM, nfs4.ErrAccess)
}

func (c *compound) executeCreate(args *nfs4.CreateArgs) (*nfs4.CreateResult, error) {
	directory, err := c.getCurrentDirectory(args.Name)
	if err != nil {
		return nil, err
	}
	if args.Type <= nfs4.TypeRegular || args.Type > nfs4.TypeFIFO {
		return nil, nfs4.ErrBadType
	}
	decoded, err := decodeSettableAttributes(&args.Attributes, namespace.FileType(args.Type), c.credentials.UID)
	if err != nil {
		return nil, err
	}
	if decoded.size != nil {
		return nil, nfs4.ErrInval
	}
	if file, isReplayed := c.takeReplayedResult(); isReplayed {
		c.setCurrentNamedFile(c.describeRemovedFile(file, namespace.FileType(args.Type)))
		return &nfs4.CreateResult{ChangeInfo: c.getReplayedChangeInfo(directory), AttributesSet: args.Attributes.Mask}, nil
	}
	location := namespace.Location{Directory: directory, Name: args.Name}
	defer c.sillyRenames.ExcludeRenames(c.client, location)()
	inode, change, err := c.namespace.Create(c.credentials, directory, args.Name, namespace.CreateRequest{
		Type:          namespace.FileType(args.Type),
		Attributes:    decoded.changes,
		Umask:         decoded.umask,
		Device:        namespace.Device(args.Device),
		SymlinkTarget: args.LinkTarget,
	}, c.recordChange)
	if err != nil {
		return nil, toDirectoryError(err)
	}
	c.recordNewName(location)
	c.setCurrentNamedFile(&inode)
	return &nfs4.CreateResult{ChangeInfo: toChangeInfo(change), AttributesSet: args.Attributes.Mask}, nil
}

// createRegularFile creates an empty file for OPEN, or returns EEXIST. attributesSet includes a
// requested size, which the caller must apply if it is not zero.
func (c *compound) createRegularFile(
	directory object.FileID, name string, attributes *nfs4.Attributes, verifier *[8]byte,
) (inode namespace.Inode, change nfs4.ChangeInfo, attributesSet nfs4.Bitmap, err error) {
	decoded, err := decodeSettableAttributes(attributes, namespace.TypeRegular, c.credentials.UID)
	if err != nil {
		return inode, change, attributesSet, err
	}
	request := namespace.CreateRequest{Type: namespace.TypeRegular, Attributes: decoded.changes, Umask: decoded.umask, Verifier: verifier}
	location := namespace.Location{Directory: directory, Name: name}
	defer c.sillyRenames.ExcludeRenames(c.client, location)()
	inode, directoryChange, err := c.namespace.Create(c.credentials, directory, name, request, c.recordChange)
	if err != nil {
		return inode, change, attributesSet, err
	}
	c.recordNewName(location)
	c.recordFlaggedInode(directory, inode.ID)
	return inode, toChangeInfo(directoryChange), attributes.Mask, nil
}

func (c *compound) executeReadLink() (*nfs4.ReadLinkResult, error) {
	file, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	target, err := c.namespace.ReadSymlink(file)
	if err != nil {
		return nil, replaceError(err, syscall.EINVAL, nfs4.ErrWrongType)
	}
	return &nfs4.ReadLinkResult{Target: target}, nil
}

func (c *compound) executeLink(args *nfs4.LinkArgs) (*nfs4.LinkResult, error) {
	file, err := c.getSavedFile()
	if err != nil {
		return nil, err
	}
	directory, err := c.getCurrentDirectory(args.Name)
	if err != nil {
		return nil, err
	}
	if linked, isReplayed := c.takeReplayedResult(); isReplayed {
		c.saved.file, c.saved.named = linked, c.describeRemovedFile(linked, namespace.TypeRegular)
		return &nfs4.LinkResult{ChangeInfo: c.getReplayedChangeInfo(directory)}, nil
	}
	location := namespace.Location{Directory: directory, Name: args.Name}
	defer c.sillyRenames.ExcludeRenames(c.client, location)()
	change, err := c.namespace.Link(c.credentials, file, directory, args.Name, c.recordChange)
	if err != nil {
		return nil, err
	}
	c.recordNewName(location)
	// A file whose only earlier name is that of its creation has been in no other directory.
	if inode, err := c.namespace.GetInode(file); err != nil || inode.LinkCount > 2 || inode.NameRemovalCount > 0 {
		c.nameHistory.RemoveFlaggedInode(c.client, directory, file)
	}
	c.saved.named = c.describeRemovedFile(file, namespace.TypeRegular)
	return &nfs4.LinkResult{ChangeInfo: toChangeInfo(change)}, nil
}

// executeRemove is atomic with an earlier LOOKUP of the name whose type the compound
// has verified. That lets a client implement rmdir(2) and unlink(2).
func (c *compound) executeRemove(args *nfs4.RemoveArgs) (*nfs4.RemoveResult, error) {
	directory, err := c.getCurrentDirectory(args.Name)
	if err != nil {
		return nil, err
	}
	if _, isReplayed := c.takeReplayedResult(); isReplayed {
		return &nfs4.RemoveResult{ChangeInfo: c.getReplayedChangeInfo(directory)}, nil
	}
	location := namespace.Location{Directory: directory, Name: args.Name}
	result, err := c.removeName(location)
	if errors.Is(err, namespace.ErrTypeMismatch) || errors.Is(err, namespace.ErrOtherDirectory) {
		return nil, nfs4.ErrDelay // The comparison in the repeated compound decides.
	} else if err != nil {
		return nil, toUnlinkError(err)
	}
	c.recordRemoval(location, result.Removed)
	if result.Orphan != 0 {
		if orphan, err := c.namespace.GetInode(result.Orphan); err == nil {
			c.opens.RecordUnlink(c.client, orphan.ID, orphan.NameRemovalCount)
		}
		c.ReleaseUnlinkedFile(result.Orphan)
	}
	c.awaitCaptureOfUnlinked(result.Removed)
	return &nfs4.RemoveResult{ChangeInfo: toChangeInfo(result.Change)}, nil
}

// awaitCaptureOfUnlinked omits a removed directory, which had no file left.
func (c *compound) awaitCaptureOfUnlinked(file namespace.TypedID) {
	if file.Type == namespace.TypeRegular {
		c.layouts.AwaitCapture(file)
	}
}

func (c *compound) removeName(location namespace.Location) (namespace.RemoveResult, error) {
	defer c.sillyRenames.ExcludeRenames(c.client, location)()
	expectedType, err := c.getExpectedType(location)
	if err != nil {
		return namespace.RemoveResult{}, err
	}
	return c.namespace.RemoveOfType(c.credentials, location, namespace.TypedID{ID: c.findVerifiedDirectory(location), Type: expectedType}, c.recordChange)
}

// findVerifiedDirectory returns the directory that a comparison of the compound has found at location, or 0. A mount's kernel
// takes that one for deleted after a change of the name, so the change must not remove another.
func (c *compound) findVerifiedDirectory(location namespace.Location) object.FileID {
	if !c.isIDVerified || c.typeVerified.location != location || c.typeVerified.named.Type != namespace.TypeDirectory {
		return 0
	}
	return c.typeVerified.named.ID
}

func (c *compound) executeRename(args *nfs4.RenameArgs) (*nfs4.RenameResult, error) {
	source, target := namespace.Location{Name: args.OldName}, namespace.Location{Name: args.NewName}
	var err error
	if source.Directory, err = c.getSavedFile(); err != nil {
		return nil, err
	}
	if target.Directory, err = c.getCurrentDirectory(target.Name); err != nil {
		return nil, err
	}
	if err := checkName(source.Name); err != nil {
		return nil, err
	}
	if _, isReplayed := c.takeReplayedResult(); isReplayed {
		return &nfs4.RenameResult{
			Source: c.getReplayedChangeInfo(source.Directory),
			Target: c.getReplayedChangeInfo(target.Directory),
		}, nil
	}
	if change, isLinked := c.linkReplacedFile(source, target); isLinked {
		return &nfs4.RenameResult{Source: change, Target: change}, nil
	}
	rename := c.renameWithinQuota
	if args.IsExclusive {
		rename = c.namespace.RenameExclusive
	} else if verified := c.findVerifiedDirectory(target); verified != 0 {
		rename = func(caller namespace.Credentials, source, target namespace.Location, hook namespace.BatchHook) (namespace.RenameResult, error) {
			return c.namespace.RenameOverDirectory(caller, source, target, verified, hook)
		}
	}
	finishTracking := c.trackSillyRename(source, target)
	result, err := rename(c.credentials, source, target, c.recordChange)
	finishTracking(err)
	switch {
	case errors.Is(err, namespace.ErrTypeMismatch):
		return nil, nfs4.ErrExist // RFC 8881 section 18.26.3
	case errors.Is(err, namespace.ErrOtherDirectory):
		return nil, nfs4.ErrDelay // The comparison in the repeated compound decides.
	case err != nil:
		return nil, toUnlinkError(err)
	}
	c.recordRemoval(source, result.Moved)
	c.nameHistory.RecordMove(result.Moved.ID)
	c.recordRemoval(target, result.Replaced)
	c.recordNewName(target)
	if source.Directory != target.Directory {
		c.nameHistory.RemoveFlaggedInode(c.client, target.Directory, result.Moved.ID)
	}
	if result.Orphan != 0 {
		c.ReleaseUnlinkedFile(result.Orphan)
	}
	if c.awaitCaptureOfUnlinked(result.Replaced); source.Directory != target.Directory {
		c.layouts.AwaitCapture(result.Moved)
	}
	return &nfs4.RenameResult{Source: toChangeInfo(result.Source), Target: toChangeInfo(result.Target)}, nil
}
