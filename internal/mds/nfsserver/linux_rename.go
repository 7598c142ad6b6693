package nfsserver

import (
	"errors"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sillyrename"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// trackSillyRename precedes each RENAME. The function that it returns takes the result.
func (c *compound) trackSillyRename(source, target namespace.Location) (finish func(error)) {
	release := c.sillyRenames.ExcludeRenames(c.client, source, target)
	if source.Directory == target.Directory && strings.HasPrefix(target.Name, sillyrename.Prefix) && c.profile.Has(clientstate.CachesNames) {
		release()
		rename := c.sillyRenames.BeginRename(c.client, source, target.Name)
		return func(err error) {
			if err != nil {
				rename.EndPending()
			}
		}
	}
	rename := c.sillyRenames.FindRename(target)
	return func(err error) {
		defer release()
		if rename == nil || rename.Client != c.client || !rename.IsPending() || nfs4.ToStatus(err) == nfs4.ErrDelay {
			return
		}
		defer rename.EndPending()
		if err == nil {
			return
		}
		// An error means that the file is closed, or that another one has taken its name. Either is the later change.
		if inode, err := c.namespace.Lookup(c.credentials, target.Directory, rename.TemporaryName); err == nil {
			_, _ = c.namespace.Link(c.credentials, inode.ID, target.Directory, target.Name, c.newLinkHook(target))
		}
	}
}

// lookUpName is Lookup in the compound's view, but waits for the replacement of a name that another Linux host has moved aside.
func (c *compound) lookUpName(directory object.FileID, name string) (namespace.Inode, error) {
	location := namespace.Location{Directory: directory, Name: name}
	c.recordObservation(location)
	for awaited := (*sillyrename.Rename)(nil); ; {
		inode, err := c.view.Lookup(c.credentials, directory, name)
		switch {
		case err == nil && c.isCachedByLinux(&inode):
			c.nameHistory.RecordLookup(c.startTime, c.client, inode.ID)
		case err == nil && inode.NameRemovalCount > 0 && c.profile.Has(clientstate.CachesNames):
			c.nameHistory.RecordDirectoryLookup(c.startTime, c.client, inode.ID)
		case err != nil && c.profile.Has(clientstate.CachesNames):
			c.nameHistory.TakePrecedingRefusal(c.client)
		}
		if !errors.Is(err, syscall.ENOENT) {
			return inode, err
		}
		rename := c.sillyRenames.FindRename(location)
		if rename == nil || rename == awaited || rename.Client == c.client {
			return inode, err
		}
		rename.AwaitReplacement()
		awaited = rename
	}
}
