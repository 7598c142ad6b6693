package nfsserver

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// checkMetadataSpace refuses new names and extended attributes while the members' disks are full. Other
// operations add a bounded amount for each existing file, so running writers can still save their data.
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
	return nil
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
