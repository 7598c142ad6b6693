package namespace

import (
	"fmt"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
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
	// bucket is read-only, except after lockLocations.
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
	view := n.BeginView()
	return view.getDirectory(caller, id, required)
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
			r.bucket = r.bucket.clone()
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
	if t.isSnapshotDirectory(r.Location) {
		return false, syscall.EROFS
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

// Lookup is View.Lookup with all submitted changes.
func (n *Namespace) Lookup(caller Credentials, directory object.FileID, name string) (Inode, error) {
	view := n.BeginView()
	return view.Lookup(caller, directory, name)
}
