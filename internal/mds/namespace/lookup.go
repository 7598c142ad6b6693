package namespace

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

// MaxNameLength is the largest length of a name, in bytes.
const MaxNameLength = 255

// Location is a name in a directory.
type Location struct {
	Directory object.FileID
	Name      string
}

// CheckName returns nil if a directory entry can have name: 1 to MaxNameLength bytes of any value
// but NUL and '/', and neither "." nor "..".
func CheckName(name string) error {
	switch {
	case len(name) > MaxNameLength:
		return syscall.ENAMETOOLONG
	case name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		return syscall.EINVAL
	}
	return nil
}

// resolution is the state of a Location, read without a lock.
type resolution struct {
	Location
	bucket *bucket
	// fileID is 0 if the name is absent.
	fileID object.FileID

	// directory and file are the working copies of a transaction; see lockLocations.
	directory, file *Inode
}

// resolveLocation checks the name of r and reads its entry. It does not check the directory.
func (n *Namespace) resolveLocation(r *resolution) (err error) {
	if err := CheckName(r.Name); err != nil {
		return err
	}
	if r.bucket, err = n.readBucket(r.Directory, n.hashName(r.Name)); err != nil {
		return err
	}
	r.fileID = r.bucket.findFile(r.Name)
	return nil
}

func (n *Namespace) getDirectory(caller Credentials, id object.FileID, required Permission) (Inode, error) {
	directory, err := n.GetInode(id)
	if err != nil {
		return Inode{}, err
	}
	return directory, caller.checkDirectory(&directory, required)
}

// lockLocations begins a transaction on newID, otherID (either may be 0), and the directory and the
// file of each location. The files are known only after a lookup, and the lookup can read the disk,
// so it precedes the locks and is repeated until it is still valid under them.
func (n *Namespace) lockLocations(
	caller Credentials, newID, otherID object.FileID, locations ...*resolution,
) (*transaction, error) {
	for {
		var idBuffer [maxLockedInodes]object.FileID
		ids := idBuffer[:0]
		if otherID != 0 {
			ids = append(ids, otherID)
		}
		for _, r := range locations {
			if err := n.resolveLocation(r); err != nil {
				return nil, err
			}
			ids = append(ids, r.Directory, r.fileID)
		}
		t, err := n.beginTransaction(newID, ids...)
		if err != nil {
			return nil, err
		}
		isValid := true
		for i := 0; i < len(locations) && isValid; i++ {
			isValid, err = t.validateResolution(caller, locations[i])
		}
		if isValid {
			return t, nil
		}
		t.release()
		if err != nil {
			return nil, err
		}
	}
}

// validateResolution checks search permission on the directory of r. It reports whether the bucket
// is still current, and if so sets the working copies. It returns false with every error.
func (t *transaction) validateResolution(caller Credentials, r *resolution) (isValid bool, err error) {
	if r.directory, err = t.getInode(r.Directory); err != nil {
		return false, err
	}
	if err := caller.checkDirectory(r.directory, PermissionExecute); err != nil {
		return false, err
	}
	if !t.namespace.buckets.isCurrent(r.bucket) {
		return false, nil
	}
	r.file = nil
	if r.fileID != 0 {
		if r.file, err = t.getInode(r.fileID); err != nil {
			return false, newDanglingEntryError(r)
		}
	}
	return true, nil
}

func newDanglingEntryError(r *resolution) error {
	return fmt.Errorf("entry %q of directory %d refers to absent inode %d", r.Name, r.Directory, r.fileID)
}

// Lookup returns the inode that name refers to in directory. It returns ELOOP if directory is a
// symbolic link.
func (n *Namespace) Lookup(caller Credentials, directory object.FileID, name string) (Inode, error) {
	r := resolution{Location: Location{directory, name}}
	for {
		previousID := r.fileID
		if _, err := n.getDirectory(caller, directory, PermissionExecute); err != nil {
			return Inode{}, err
		}
		if err := n.resolveLocation(&r); err != nil {
			return Inode{}, err
		}
		if r.fileID == 0 {
			return Inode{}, syscall.ENOENT
		}
		inode, err := n.GetInode(r.fileID)
		isUnlinked := errors.Is(err, syscall.ESTALE) || err == nil && inode.LinkCount == 0
		if !isUnlinked {
			return inode, err
		}
		// The name was removed or replaced after its entry was read.
		if r.fileID == previousID {
			return Inode{}, newDanglingEntryError(&r)
		}
	}
}

// LookupParent returns the parent of directory. The root is its own parent.
func (n *Namespace) LookupParent(caller Credentials, directory object.FileID) (object.FileID, error) {
	inode, err := n.getDirectory(caller, directory, PermissionExecute)
	if err != nil {
		return 0, err
	}
	return inode.Parent, nil
}
