package nfsserver

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// checkMetadataSpace refuses new names and extended attributes while the members' disks are full. Running writers
// can still save their data. Changes for which a snapshot or the trash retains something continue until the space is exhausted.
func (c *compound) checkMetadataSpace(arguments nfs4.Args) error {
	if !c.IsMetadataFull.Load() || c.replayed != nil {
		return nil
	}
	switch args := arguments.(type) {
	case *nfs4.SetXattrArgs:
		return nfs4.ErrNoSpc
	case *nfs4.CreateArgs:
		return c.refuseNewName(args.Name)
	case *nfs4.LinkArgs:
		return c.refuseNewName(args.Name)
	case *nfs4.OpenArgs:
		if args.Create {
			return c.refuseNewName(args.Name)
		}
	}
	if c.lacksRetentionSpace(arguments) {
		return nfs4.ErrNoSpc
	}
	return nil
}

// lacksRetentionSpace leaves an invalid file handle to the operation.
func (c *compound) lacksRetentionSpace(arguments nfs4.Args) bool {
	current, err := c.getCurrentFile()
	if err != nil {
		return false
	}
	switch args := arguments.(type) {
	case *nfs4.SetAttrArgs, *nfs4.RemoveXattrArgs:
		return c.namespace.LacksSpaceToChange(current)
	case *nfs4.RemoveArgs:
		return c.namespace.LacksSpaceToRemove(namespace.Location{Directory: current, Name: args.Name}, true)
	case *nfs4.RenameArgs:
		source, err := c.getSavedFile()
		return err == nil && (c.namespace.LacksSpaceToRemove(namespace.Location{Directory: source, Name: args.OldName}, false) ||
			c.namespace.LacksSpaceToRemove(namespace.Location{Directory: current, Name: args.NewName}, true))
	}
	return false
}

// refuseNewName leaves an existing name and every other error to the operation, as "mkdir -p" and O_CREAT require.
func (c *compound) refuseNewName(name string) error {
	directory, err := c.getCurrentFile()
	if err == nil {
		_, err = c.lookUpName(directory, name)
	}
	if errors.Is(err, syscall.ENOENT) {
		return nfs4.ErrNoSpc
	}
	return nil
}
