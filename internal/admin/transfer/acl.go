package transfer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

// Permissions is the mode and the ACLs of a file.
type Permissions struct {
	Mode fs.FileMode
	ACLs acl.Extension
	// IncludesACLs is false if the ACLs are to stay unchanged, or if the file cannot have any.
	IncludesACLs bool
}

// dropACLs returns a mode that grants nobody more than p does.
func (p Permissions) dropACLs() Permissions {
	return Permissions{Mode: p.Mode &^ fs.FileMode(p.getAccessACL().GetDeniedModeBits())}
}

// getAccessACL is never empty, so that setting it sets the mode too. Removing an ACL would give its mask to the group.
func (p Permissions) getAccessACL() acl.ACL { return p.ACLs.GetAccessOrMode(uint32(p.Mode.Perm())) }

func readPermissions(file entry) (Permissions, error) {
	if file.isSymlink() {
		return Permissions{Mode: file.info.Mode()}, nil
	}
	acls, err := file.FileSystem.ReadACLs(file.Path, file.info)
	if errors.Is(err, unix.ENOTSUP) {
		return Permissions{Mode: file.info.Mode()}, nil
	}
	return Permissions{Mode: file.info.Mode(), ACLs: acls, IncludesACLs: true}, err
}

// readCopiedPermissions returns the permissions for a copy of source. An archive copy also loses the ACLs that it has inherited.
func (c *copier) readCopiedPermissions(source entry) (Permissions, error) {
	permissions, err := readPermissions(source)
	if !c.options.IsArchive {
		return permissions.dropACLs(), err
	}
	permissions.IncludesACLs = !source.isSymlink()
	return permissions, err
}

// protectDirectory precedes the copies into an existing directory. It takes from target the rights that it is
// about to lose, so that those expose no new entry. The final attributes report a failure.
func (c *copier) protectDirectory(ctx context.Context, source, target entry) {
	final, err := c.readCopiedPermissions(source)
	if err != nil {
		return
	}
	if c.options.IsArchive && !hasReplicatedOwnerOf(target, source) {
		_ = copyOwner(ctx, source, target.Location)
	}
	current, _ := readPermissions(target) // After an error, it has no ACL.
	restricted := Permissions{Mode: target.info.Mode()&^(fs.ModePerm&^final.Mode) | ownerPermissions}
	if final.IncludesACLs && current.ACLs != final.ACLs {
		// No mode can remove the entries of an ACL alone.
		if restricted = final; final.Mode&ownerPermissions != ownerPermissions {
			restricted = Permissions{Mode: final.dropACLs().Mode | ownerPermissions, IncludesACLs: true}
		}
	} else if restricted.Mode == target.info.Mode() {
		return
	}
	_ = target.FileSystem.SetAttributes(ctx, target.Path, restricted, Times{Modify: target.info.ModTime()})
}

// hasPermissionsOf reports whether target is known to have the mode and the ACLs of source.
func hasPermissionsOf(target, source entry) bool {
	actual, targetErr := readPermissions(target)
	expected, sourceErr := readPermissions(source)
	return cmp.Or(targetErr, sourceErr) == nil && actual.Mode == expected.Mode && actual.ACLs == expected.ACLs
}

// ReadACLs implements FileSystem.
func (Local) ReadACLs(path string, info fs.FileInfo) (acl.Extension, error) {
	acls, err := readLocalACLs(path, info.IsDir())
	return acls, wrapPathError("read the ACL of", path, err)
}

func readLocalACLs(path string, isDirectory bool) (acl.Extension, error) {
	var defaults acl.ACL
	access, err := readLocalACL(path, acl.AccessXattrName)
	if err == nil && isDirectory {
		defaults, err = readLocalACL(path, acl.DefaultXattrName)
	}
	return acl.NewExtension(access, defaults), err
}

func readLocalACL(path, xattrName string) (acl.ACL, error) {
	if _, err := unix.Getxattr(path, xattrName, nil); errors.Is(err, unix.ENODATA) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value := make([]byte, maxXattrSize)
	size, err := unix.Getxattr(path, xattrName, value)
	if err != nil {
		return nil, err
	}
	return acl.DecodeXattr(value[:size])
}

// setLocalPermissions falls back to dropACLs if the ACLs cannot be set, and returns that failure as aclErr.
func setLocalPermissions(path string, permissions Permissions) (aclErr, modeErr error) {
	if permissions.IncludesACLs {
		if aclErr = wrapPathError("set the ACL of", path, setLocalACLs(path, permissions)); aclErr != nil {
			permissions = permissions.dropACLs()
		}
	}
	return aclErr, os.Chmod(path, permissions.Mode)
}

func setLocalACLs(path string, permissions Permissions) error {
	// On a mount, this read costs much less than a change.
	current, err := readLocalACLs(path, permissions.Mode.IsDir())
	if current == permissions.ACLs && (err == nil || errors.Is(err, unix.ENOTSUP)) {
		return nil
	}
	err = unix.Setxattr(path, acl.AccessXattrName, permissions.getAccessACL().EncodeXattr(), 0)
	if err == nil && permissions.Mode.IsDir() {
		err = unix.Setxattr(path, acl.DefaultXattrName, permissions.ACLs.GetDefault().EncodeXattr(), 0)
	}
	return err
}
