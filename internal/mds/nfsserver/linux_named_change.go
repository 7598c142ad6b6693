package nfsserver

import (
	"slices"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sillyrename"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkChangeByName returns NFS4ERR_STALE if a Linux host may be changing or removing a file through a path that it has lost.
func (c *compound) checkChangeByName(arguments nfs4.Args) error {
	if !c.profile.Has(clientstate.CachesNames) || c.replayed != nil || !c.current.isSet {
		return nil
	}
	isStale := false
	switch args := arguments.(type) {
	case *nfs4.SetAttrArgs:
		isStale = c.refuseAttributeChange(args.Attributes.Mask == nfs4.NewBitmap(nfs4.AttrSize) && args.StateID == nfs4.AnonymousStateID)
	case *nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs:
		isStale = c.refuseAttributeChange(false)
	case *nfs4.RemoveArgs:
		// Linux does not repeat the REMOVE of a silly-renamed file.
		isStale = !strings.HasPrefix(args.Name, sillyrename.Prefix) && c.refuseChange(c.current.file, args.Name)
	case *nfs4.RenameArgs:
		isStale = c.saved.isSet && c.refuseRename(args)
	}
	if isStale {
		return nfs4.ErrStale
	}
	return nil
}

// recordStaleHandle returns err, the result of a PUTFH.
func (c *compound) recordStaleHandle(err error) error {
	if err != nil && c.profile.Has(clientstate.CachesNames) && nfs4.ToStatus(err) == nfs4.ErrStale {
		c.nameHistory.RecordStaleHandle(time.Now(), c.client)
	}
	return err
}

// refuseAttributeChange exempts a file of which the host may have a descriptor. A call on that sends the same
// request, and is not repeated. Only a truncate tells the two apart, by its stateid and its missing mtime.
func (c *compound) refuseAttributeChange(isTruncateByName bool) bool {
	file := c.current.file
	if inode, err := c.namespace.GetInode(file); err != nil || inode.Type != namespace.TypeRegular ||
		!isTruncateByName && c.opens.GetAccess(c.client, file) != 0 || !c.refuseChange(file, "") {
		return false
	}
	if isTruncateByName {
		c.nameHistory.RefuseTruncate(time.Now(), c.client, file) // This refusal counts for that check too.
	}
	return true
}

// refuseRename exempts both halves of the replacement of an open file. Linux does not repeat the first, and a refusal of the second would delete the target.
func (c *compound) refuseRename(args *nfs4.RenameArgs) bool {
	if strings.HasPrefix(args.NewName, sillyrename.Prefix) {
		return false
	}
	refusePath := func(directory object.FileID, name string) bool {
		pathFiles := c.listPathFiles(directory)
		return c.nameHistory.RefuseRename(time.Now(), c.client, namespace.Location{Directory: directory, Name: name}, pathFiles)
	}
	// One refusal counts for both paths.
	isSourceStale, isTargetStale := refusePath(c.saved.file, args.OldName), refusePath(c.current.file, args.NewName)
	return (isSourceStale || isTargetStale) && !c.mayBeMovedAside(args.NewName)
}

// mayBeMovedAside reports whether name in the current directory may have been renamed to a temporary name. It reads the
// directory, because sillyrename.Table does not outlast a restart. A directory of more than one page may hold any name.
func (c *compound) mayBeMovedAside(name string) bool {
	if _, err := c.namespace.Lookup(c.credentials, c.current.file, name); err == nil {
		return false
	}
	entries, isEnd, err := c.namespace.ReadDirectory(namespace.Credentials{}, c.current.file, 0, namespace.MaxPageLength)
	return err != nil || !isEnd || slices.ContainsFunc(entries, func(entry namespace.Entry) bool { return strings.HasPrefix(entry.Name, sillyrename.Prefix) })
}

// refuseChange is namecache.History.RefuseChange for name in target.
func (c *compound) refuseChange(target object.FileID, name string) bool {
	pathFiles := c.listPathFiles(target)
	return c.nameHistory.RefuseChange(time.Now(), c.client, namespace.Location{Directory: target, Name: name}, pathFiles)
}

// listPathFiles returns target and its ancestors, whose forgotten removals it adds to the history.
func (c *compound) listPathFiles(target object.FileID) (pathFiles []object.FileID) {
	for file := target; file != 0 && file != namespace.RootID && len(pathFiles) < maxPathDepth; {
		inode, _ := c.namespace.GetInode(file) // A removed directory has no parent.
		c.nameHistory.AddForgottenRemovals(&inode)
		pathFiles, file = append(pathFiles, file), inode.Parent
	}
	return pathFiles
}
