package nfsserver

import (
	"errors"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// checkName is namespace.CheckName with the statuses of RFC 8881 section 15.1.7. A name need not be
// UTF-8.
func checkName(name string) error {
	switch err := namespace.CheckName(name); {
	case !errors.Is(err, syscall.EINVAL) || name == "":
		return err
	case strings.Trim(name, ".") == "":
		return nfs4.ErrBadName
	default:
		return nfs4.ErrBadChar
	}
}

// replaceError returns replacement if err is original, and err otherwise.
func replaceError(err error, original syscall.Errno, replacement nfs4.Status) error {
	if errors.Is(err, original) {
		return replacement
	}
	return err
}

// toDirectoryError converts the error of an operation for which RFC 8881 section 15.2 does not
// permit NFS4ERR_SYMLINK.
func toDirectoryError(err error) error { return replaceError(err, syscall.ELOOP, nfs4.ErrNotDir) }

// getCurrentDirectory returns the current file after it checks name, which is to be used in it.
func (c *compound) getCurrentDirectory(name string) (object.FileID, error) {
	directory, err := c.getCurrentFile()
	if err != nil {
		return 0, err
	}
	return directory, checkName(name)
}

func (c *compound) getCurrentInode() (namespace.Inode, error) {
	file, err := c.getCurrentFile()
	if err != nil {
		return namespace.Inode{}, err
	}
	inode, err := c.view.GetInode(file)
	if errors.Is(err, syscall.ESTALE) && c.current.named != nil {
		// The whole compound takes effect before the removal.
		return *c.current.named, nil
	}
	return inode, err
}

func (c *compound) executePutFH(args *nfs4.PutFHArgs) error {
	file, err := c.namespace.Handles.Decode(args.FileHandle)
	if errors.Is(err, namespace.ErrMalformedHandle) {
		return nfs4.ErrBadHandle
	} else if err != nil {
		return err
	}
	c.setCurrentFile(file)
	inode, err := c.view.GetInode(file)
	if err == nil {
		if err := c.checkReachable(&inode); err != nil {
			return err
		}
	}
	switch {
	case c.replayed != nil:
		return nil
	case namespace.IsInSnapshot(file) && errors.Is(err, syscall.ESTALE) && c.opens.GetAccess(c.client, file) != 0:
		return nil // The snapshot has been deleted, and the client must still be able to close the file.
	case err != nil || inode.LinkCount > 0 || c.isLayoutUpdateNext():
		return err
	}
	// The trash or an expired open keeps the inode of a deleted file, but only ESTALE makes Linux look up a cached name again.
	if c.profile.Has(clientstate.CachesNames) && c.opens.IsKeptOnlyForOtherOwners(file, c.sessions.GetOwnerID(c.client)) {
		return nfs4.ErrStale
	}
	return c.opens.CheckInUse(file)
}

// isLayoutUpdateNext reports whether the next operation concerns a layout, which can outlast the last open of a deleted file.
func (c *compound) isLayoutUpdateNext() bool {
	following := c.operations[c.nextIndex+1:]
	return len(following) > 0 && (following[0].isLayoutUpdate() || following[0].opcode == nfs4.OpLayoutError)
}

func (c *compound) executeGetFH() (*nfs4.GetFHResult, error) {
	file, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	return &nfs4.GetFHResult{FileHandle: c.namespace.Handles.Encode(file)}, nil
}

func (c *compound) executeLookup(name string) error {
	if c.resumesCreate() {
		return nil // The file exists, whatever has happened to its path since.
	}
	directory, err := c.getCurrentDirectory(name)
	if err != nil {
		return err
	}
	inode, err := c.lookUpName(directory, name)
	// A replayed change has succeeded, whatever has happened to its path since.
	if err != nil && c.replayed == nil {
		return err
	}
	location := namespace.Location{Directory: directory, Name: name}
	if c.replayed == nil && c.isCachedByLinux(&inode) && c.nameHistory.RefuseLookup(c.startTime, c.client, location, &inode) {
		return nfs4.ErrStale
	}
	c.setCurrentNamedFile(&inode)
	c.current.location = location
	return nil
}

func (c *compound) executeLookupParent() error {
	directory, err := c.getCurrentFile()
	if err != nil {
		return err
	}
	if root, err := c.findRoot(); err != nil {
		return err
	} else if directory == root {
		return nfs4.ErrNoEnt
	}
	parent, err := c.view.LookupParent(c.credentials, directory)
	if err != nil {
		return err
	}
	c.setCurrentFile(parent)
	// Another host can have moved directory since its own check.
	return c.checkDirectoryInSubtree(parent)
}

func (c *compound) executeSecInfo(args *nfs4.SecInfoArgs) (*nfs4.SecInfoResult, error) {
	return c.finishSecInfo(c.executeLookup(args.Name))
}

func (c *compound) executeSecInfoNoName(args *nfs4.SecInfoNoNameArgs) (*nfs4.SecInfoResult, error) {
	if args.Parent {
		return c.finishSecInfo(c.executeLookupParent())
	}
	_, err := c.getCurrentFile()
	return c.finishSecInfo(err)
}

// finishSecInfo consumes the current filehandle (RFC 8881 section 2.6.3.1.1.8).
func (c *compound) finishSecInfo(lookupError error) (*nfs4.SecInfoResult, error) {
	if lookupError != nil {
		return nil, toDirectoryError(lookupError)
	}
	c.clearCurrentFile()
	return &nfs4.SecInfoResult{Flavors: []rpc.AuthFlavor{rpc.AuthSys}}, nil
}
