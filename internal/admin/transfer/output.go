package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"
	"time"
)

// cleanupTimeout limits the removal of a temporary file, which follows an interrupt too.
const cleanupTimeout = 5 * time.Second

// outputFile receives the content of one target. Where possible it has a temporary name until it is
// complete, so that an interrupted copy leaves no partial file under the target's name.
type outputFile struct {
	Location
	targetPath string
	file       File
	mode       writeMode
	// marker is the zero value unless the target is truncated and overwritten.
	marker overwriteMarker
}

func (c *copier) openOutput(ctx context.Context, source, target entry) (*outputFile, error) {
	switch {
	case target.info == nil, target.isSymlink(), c.mustSeparateLinks(target) && !c.options.IsUpdate,
		!target.info.Mode().IsRegular() && !target.isWrittenThrough:
		return createTemporary(ctx, source, target)
	case !target.info.Mode().IsRegular():
		file, err := openEntry(ctx, target, os.O_WRONLY)
		return &outputFile{Location: target.Location, targetPath: target.Path, file: file, mode: writeStream}, err
	case c.options.IsUpdate:
		// An interrupted overwrite would leave a partial file that the next update skips as newer.
		return c.createUpdate(ctx, source, target)
	case c.isReplaceable(ctx, source, target):
		// A writable file can be in a directory that is not writable, or at its file limit.
		if output, err := createReplacement(ctx, source, target); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EDQUOT) {
			return output, err
		}
	}
	return openInPlace(ctx, target)
}

// createUpdate is createTemporary for the regular file to which target leads.
func (c *copier) createUpdate(ctx context.Context, source, target entry) (*outputFile, error) {
	resolved, err := resolveFinalLinks(ctx, target.Location)
	if err != nil {
		return nil, err
	}
	if resolved != target.Location {
		// The user has not named this file, so its write protection holds against new content.
		if !c.isCurrent(source, target) {
			file, err := openEntry(ctx, target, os.O_WRONLY)
			if err == nil {
				err = file.Close()
			}
			if err != nil {
				return nil, err
			}
		}
		if err := c.listTemporaries(ctx, resolved.getParent()).removeFiles(ctx, source, resolved); err != nil {
			return nil, err
		}
		target.Location = resolved
	}
	return createTemporary(ctx, source, target)
}

// resolveFinalLinks returns the name of the existing file to which location leads.
func resolveFinalLinks(ctx context.Context, location Location) (Location, error) {
	const maxLinkCount = 40
	for range maxLinkCount {
		if current, err := statEntry(ctx, location, false); err != nil || !current.isSymlink() {
			return location, err
		}
		linkTarget, err := location.FileSystem.Readlink(ctx, location.Path)
		if err != nil {
			return location, err
		}
		// path.Join would remove a ".." that follows a symbolic link.
		if directory, _ := path.Split(location.Path); !path.IsAbs(linkTarget) {
			linkTarget = directory + linkTarget
		}
		location.Path = linkTarget
	}
	return location, syscall.ELOOP
}

// createReplacement is createTemporary for a target that isReplaceable. A server may squash root, so
// it fails with fs.ErrPermission if root lacks the privileges that isReplaceable has assumed.
func createReplacement(ctx context.Context, source, target entry) (*outputFile, error) {
	output, err := createTemporary(ctx, source, target)
	if err != nil || os.Geteuid() != 0 {
		return output, err
	}
	// Only a privileged caller can give a file to root.
	if err := target.FileSystem.SetOwner(ctx, output.Path, 0, target.getIdentity().GID, false); err != nil {
		_ = output.file.Close() // It is empty.
		output.removeUnpublished(ctx)
		return nil, err
	}
	return output, nil
}

// openInPlace marks and truncates the regular file target, once it is known to be writable.
func openInPlace(ctx context.Context, target entry) (*outputFile, error) {
	file, err := openEntry(ctx, target, os.O_WRONLY)
	if err != nil {
		return nil, err
	}
	marker, err := markOverwrite(ctx, target)
	if err == nil {
		err = file.Truncate(0)
	}
	if err != nil {
		return nil, cmp.Or(err, file.Close())
	}
	return &outputFile{Location: target.Location, targetPath: target.Path, file: file, mode: writeSparse, marker: marker}, nil
}

// isReplaceable reports whether a new file gives the result that overwriting the regular file target
// would: the same owner, mode, ACL and xattrs, no link to the old content, and no bypassed write protection.
func (c *copier) isReplaceable(ctx context.Context, source, target entry) bool {
	const ownerWrite = 0o200
	identity := target.getIdentity()
	keepsOwner := c.options.IsArchive && os.Geteuid() == 0 || identity.isOwnedByCaller() && !mayInheritOtherGroup(ctx, target)
	isWritable := target.info.Mode()&ownerWrite != 0 || os.Geteuid() == 0
	if identity.LinkCount != 1 || !keepsOwner || !isWritable || !source.info.Mode().IsRegular() {
		return false
	}
	unresolved, err := statEntry(ctx, target.Location, false)
	if err != nil || !unresolved.info.Mode().IsRegular() {
		return false
	}
	if permissions, err := readPermissions(target); err != nil || !permissions.ACLs.IsZero() {
		return false
	}
	xattrs, err := target.FileSystem.ReadXattrs(ctx, target.Path)
	return err == nil && len(xattrs) == 0 && (c.options.IsArchive || !mayInheritACL(ctx, target))
}

// mayInheritACL reports whether a new file beside target could get an ACL from its directory.
func mayInheritACL(ctx context.Context, target entry) bool {
	directory, err := statEntry(ctx, target.getParent(), true)
	if err != nil {
		return true
	}
	permissions, err := readPermissions(directory)
	inherited, _ := permissions.ACLs.DeriveChild(0, 0, false)
	return err != nil || !inherited.IsZero()
}

// mayInheritOtherGroup reports whether a new file beside target could get another group from its directory.
func mayInheritOtherGroup(ctx context.Context, target entry) bool {
	directory, err := statEntry(ctx, target.getParent(), true)
	return err != nil || directory.info.Mode()&fs.ModeSetgid != 0 && directory.getIdentity().GID != target.getIdentity().GID
}

func createTemporary(ctx context.Context, source, target entry) (*outputFile, error) {
	// The copy of a regular file gets its mode later, and that of a pipe does not.
	permissions := fs.FileMode(0o600)
	if !source.info.Mode().IsRegular() {
		permissions = 0o644
	}
	temporary := makeTemporaryLocation(target.Location)
	file, err := target.FileSystem.Open(ctx, temporary.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	output := &outputFile{Location: temporary, targetPath: target.Path, file: file, mode: writeSparse}
	if err != nil && ctx.Err() != nil {
		// An interrupted create may have taken effect.
		output.removeUnpublished(ctx)
	}
	return output, err
}

// checkReplacement returns an error if an archive copy must keep target, because output has not got its attributes. The
// owner of target is accepted too, so that a copy under root squash can update its own files. A missing ACL is
// accepted, because the mode of output then grants less.
func (c *copier) checkReplacement(ctx context.Context, source, target entry, output *outputFile, attributeErr error) error {
	isCurrent := c.isCurrent(source, target)
	// New content from a user other than root always belongs to that user.
	needsCheck := isCurrent || attributeErr != nil && os.Geteuid() == 0
	if !c.options.IsArchive || target.info == nil || output.Path == output.targetPath || !needsCheck {
		return nil
	}
	replacement, err := statEntry(ctx, output.Location, false)
	if err != nil {
		return err
	}
	actual, expected, former := replacement.getIdentity(), source.getIdentity(), target.getIdentity()
	if actual.UID != expected.UID && actual.UID != former.UID || actual.GID != expected.GID && actual.GID != former.GID {
		return fmt.Errorf("the target is unchanged: its replacement has the owner %d:%d, expected %d:%d", actual.UID, actual.GID, expected.UID, expected.GID)
	}
	if isCurrent && attributeErr != nil && (!c.isCurrent(source, replacement) || !c.hasXattrsOf(ctx, replacement, source)) {
		return errors.New("the target is unchanged: its replacement lacks attributes of the source")
	}
	return nil
}

// publish gives the file the target's name.
func (o *outputFile) publish(ctx context.Context) error {
	if o.Path == o.targetPath {
		return nil
	}
	err := o.FileSystem.Rename(ctx, o.Path, o.targetPath)
	if err == nil {
		o.Path = o.targetPath
	}
	return err
}

func (o *outputFile) removeUnpublished(ctx context.Context) {
	if o.Path != o.targetPath {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = o.FileSystem.Unlink(ctx, o.Path) // The failure of the copy is reported instead.
	}
}
