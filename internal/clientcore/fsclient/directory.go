package fsclient

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// directoryPageSize bounds the encoded entries of one READDIR, in bytes.
const directoryPageSize = 128 << 10

// MkdirAt creates a directory with the permission bits in mode.
func (c *Client) MkdirAt(ctx context.Context, parent Handle, name string, mode uint32) (Attributes, error) {
	return c.create(ctx, location{base: parent}, name, createRequest{mode: syscall.S_IFDIR | mode&permissionMask})
}

// SymlinkAt creates a symbolic link to target.
func (c *Client) SymlinkAt(ctx context.Context, parent Handle, name, target string) (Attributes, error) {
	return c.create(ctx, location{base: parent}, name, createRequest{mode: syscall.S_IFLNK | 0o777, target: target})
}

// MknodAt creates a node as mknod(2) does: mode holds its type and permission bits.
func (c *Client) MknodAt(ctx context.Context, parent Handle, name string, mode, deviceMajor, deviceMinor uint32) (Attributes, error) {
	switch mode & syscall.S_IFMT {
	case 0, syscall.S_IFREG:
		request := openRequest{target: location{base: parent}, leaf: name, name: name, flag: os.O_RDONLY | os.O_CREATE | os.O_EXCL, mode: mode}
		file, err := c.open(ctx, request)
		if err != nil {
			return Attributes{}, err
		}
		return file.attributesAtOpen, file.CloseContext(ctx)
	case syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFBLK, syscall.S_IFCHR:
		device := nfs4.DeviceNumber{Major: deviceMajor, Minor: deviceMinor}
		return c.create(ctx, location{base: parent}, name, createRequest{mode: mode, device: device})
	default:
		return Attributes{}, syscall.EINVAL
	}
}

// createRequest describes a node other than a regular file.
type createRequest struct {
	mode   uint32
	target string
	device nfs4.DeviceNumber
}

func (c *Client) create(ctx context.Context, parent location, name string, request createRequest) (Attributes, error) {
	if isDotName(name) {
		return Attributes{}, syscall.EEXIST
	}
	args := &nfs4.CreateArgs{
		Type:       getFileTypeOfMode(request.mode).wire,
		LinkTarget: request.target,
		Device:     request.device,
		Name:       name,
		Attributes: encodeCreateAttributes(ctx, request.mode),
	}
	return c.callForAttributes(ctx, func(compound *nfs4client.Compound) {
		parent.appendTo(compound)
		compound.Add(args, &nfs4.CreateResult{})
	})
}

// LinkAt creates name in parent as a hard link to file, and returns the file's attributes.
func (c *Client) LinkAt(ctx context.Context, file, parent Handle, name string) (Attributes, error) {
	return c.link(ctx, file, location{base: parent}, name)
}

func (c *Client) link(ctx context.Context, file Handle, parent location, name string) (Attributes, error) {
	if isDotName(name) {
		return Attributes{}, syscall.EEXIST
	}
	var identity nfs4.GetAttrResult
	attributes, err := c.callForAttributes(ctx, func(compound *nfs4client.Compound) {
		location{base: file}.appendTo(compound)
		compound.Add(&nfs4.SaveFHArgs{}, nil)
		parent.appendTo(compound)
		compound.Add(&nfs4.LinkArgs{Name: name}, &nfs4.LinkResult{})
		compound.Add(&nfs4.RestoreFHArgs{}, nil)
		compound.Add(getIdentityArgs, &identity)
	})
	if errors.Is(err, errDeletedAfterRequest) {
		return decodeAttributes(&identity.Attributes), nil
	}
	if errors.Is(err, syscall.EISDIR) {
		err = syscall.EPERM // The errno of link(2) for a directory.
	}
	return attributes, err
}

// RemoveAt removes a file or an empty directory.
func (c *Client) RemoveAt(ctx context.Context, parent Handle, name string) error {
	return c.remove(ctx, location{base: parent}, name)
}

// RmdirAt removes an empty directory. It fails with ENOTDIR for any other node,
// even one that replaces the directory during the call.
func (c *Client) RmdirAt(ctx context.Context, parent Handle, name string) error {
	return c.rmdir(ctx, location{base: parent}, name)
}

// UnlinkAt removes a node other than a directory. It fails with EISDIR for a
// directory, even one that replaces the node during the call.
func (c *Client) UnlinkAt(ctx context.Context, parent Handle, name string) error {
	return c.unlink(ctx, location{base: parent}, name)
}

var directoryType = nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrType), Type: nfs4.TypeDirectory}

type expectedDirectoryKey struct{}

// WithExpectedDirectory makes an rmdir, or a rename, fail with ENOTDIR or ENOENT unless the entry that it would
// remove is the directory with fileID. A file system adapter needs that if its kernel then takes that directory for deleted.
func WithExpectedDirectory(ctx context.Context, fileID uint64) context.Context {
	return context.WithValue(ctx, expectedDirectoryKey{}, fileID)
}

func newDirectoryComparison(ctx context.Context) *nfs4.VerifyArgs {
	if fileID, isExpected := ctx.Value(expectedDirectoryKey{}).(uint64); isExpected {
		return &nfs4.VerifyArgs{Attributes: nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrType, nfs4.AttrFileID), Type: nfs4.TypeDirectory, FileID: fileID}}
	}
	return &nfs4.VerifyArgs{Attributes: directoryType}
}

func (c *Client) rmdir(ctx context.Context, parent location, name string) error {
	if isDotName(name) {
		return syscall.EINVAL
	}
	return c.removeIfVerified(ctx, parent, name, newDirectoryComparison(ctx))
}

func (c *Client) unlink(ctx context.Context, parent location, name string) error {
	if isDotName(name) {
		return syscall.EISDIR
	}
	return c.removeIfVerified(ctx, parent, name, &nfs4.NVerifyArgs{Attributes: directoryType})
}

// removeIfVerified removes name if it passes comparison. REMOVE takes any type of node
// (RFC 8881 section 18.25.4), but a mirrorfs server keeps to the type that was compared.
func (c *Client) removeIfVerified(ctx context.Context, parent location, name string, comparison nfs4.Args) error {
	err := c.callSession(ctx, nfs4client.Request{
		Credential: c.getCredential(ctx),
		Build: func(compound *nfs4client.Compound) {
			parent.appendTo(compound)
			compound.Add(&nfs4.SaveFHArgs{}, nil)
			compound.Add(&nfs4.LookupArgs{Name: name}, nil)
			compound.Add(comparison, nil)
			compound.Add(&nfs4.RestoreFHArgs{}, nil)
			compound.Add(&nfs4.RemoveArgs{Name: name}, &nfs4.RemoveResult{})
		},
	})
	switch {
	case errors.Is(err, nfs4.ErrNotSame):
		return syscall.ENOTDIR
	case errors.Is(err, nfs4.ErrSame):
		return syscall.EISDIR
	}
	return translateError(err)
}

func (c *Client) remove(ctx context.Context, parent location, name string) error {
	return c.callAt(ctx, parent, nfs4.Operation{Args: &nfs4.RemoveArgs{Name: name}, Result: &nfs4.RemoveResult{}})
}

// RenameAt moves an entry atomically, replacing any entry at the destination.
func (c *Client) RenameAt(ctx context.Context, oldParent Handle, oldName string, newParent Handle, newName string) error {
	return c.rename(ctx, location{base: oldParent}, location{base: newParent}, &nfs4.RenameArgs{OldName: oldName, NewName: newName})
}

// RenameNoReplaceAt is RenameAt, but fails with EEXIST if the destination exists.
func (c *Client) RenameNoReplaceAt(ctx context.Context, oldParent Handle, oldName string, newParent Handle, newName string) error {
	return c.rename(ctx, location{base: oldParent}, location{base: newParent}, &nfs4.RenameArgs{OldName: oldName, NewName: newName, IsExclusive: true})
}

func (c *Client) rename(ctx context.Context, oldParent, newParent location, args *nfs4.RenameArgs) error {
	err := c.callSession(ctx, nfs4client.Request{Credential: c.getCredential(ctx), Build: func(compound *nfs4client.Compound) {
		if ctx.Value(expectedDirectoryKey{}) != nil {
			newParent.appendTo(compound)
			appendLookup(compound, args.NewName)
			compound.Add(newDirectoryComparison(ctx), nil)
		}
		oldParent.appendTo(compound)
		compound.Add(&nfs4.SaveFHArgs{}, nil)
		newParent.appendTo(compound)
		compound.Add(args, &nfs4.RenameResult{})
	}})
	if errors.Is(err, nfs4.ErrNotSame) {
		return syscall.ENOTDIR
	}
	return translateError(err)
}

// ReadlinkHandle returns the target of a symbolic link.
func (c *Client) ReadlinkHandle(ctx context.Context, handle Handle) (string, error) {
	var result nfs4.ReadLinkResult
	if err := c.callAt(ctx, location{base: handle}, nfs4.Operation{Args: &nfs4.ReadLinkArgs{}, Result: &result}); err != nil {
		return "", err
	}
	return result.Target, nil
}

// DirectoryEntry is an entry of a directory, other than "." and "..".
type DirectoryEntry struct {
	Name string
	// Cookie resumes the listing after this entry. It is greater than 2.
	Cookie     uint64
	Attributes Attributes
}

// ReadDirPage returns the next entries of a directory after cookie, which is 0
// at the start. It returns at least one entry unless isEnd is true.
func (c *Client) ReadDirPage(ctx context.Context, directory Handle, cookie uint64) (entries []DirectoryEntry, isEnd bool, err error) {
	releaseClock := c.files.getReleaseClock()
	entries, isEnd, isCached := c.cache.findPage(directory, cookie, c.getCredential(ctx))
	if !isCached {
		if entries, isEnd, err = c.readDirPage(ctx, directory, cookie, getListingMask()); err != nil {
			return nil, false, err
		}
	}
	for index := range entries {
		if err := c.mergeListedFile(ctx, &entries[index].Attributes, releaseClock); err != nil {
			return nil, false, err
		}
	}
	return entries, isEnd, nil
}

// mergeListedFile is mergeOpenFile for attributes that were requested at releaseClock.
func (c *Client) mergeListedFile(ctx context.Context, attributes *Attributes, releaseClock uint64) error {
	if c.mergeOpenFile(attributes); !attributes.isRegular() || !c.files.wasReleasedSince(attributes.Handle, releaseClock) {
		return nil
	}
	// A close has overtaken the listing, which may lack writes that are no longer retained.
	switch current, err := c.fetchAttributes(ctx, attributes.Handle); {
	case err == nil:
		*attributes = current
	case !errors.Is(err, syscall.ESTALE):
		return err
	}
	return nil
}

// ReadDirNamePage is ReadDirPage without the need for search permission. The
// attributes of its entries hold only FileID and the type bits of Mode.
func (c *Client) ReadDirNamePage(ctx context.Context, directory Handle, cookie uint64) (entries []DirectoryEntry, isEnd bool, err error) {
	return c.readDirPage(ctx, directory, cookie, nfs4.NewBitmap(nfs4.AttrType, nfs4.AttrFileID))
}

func (c *Client) readDirPage(ctx context.Context, directory Handle, cookie uint64, mask nfs4.Bitmap) (entries []DirectoryEntry, isEnd bool, err error) {
	var result nfs4.ReadDirResult
	args := &nfs4.ReadDirArgs{Cookie: cookie, DirectoryCount: directoryPageSize, MaxCount: directoryPageSize, Mask: mask}
	if err := c.callAt(ctx, location{base: directory}, nfs4.Operation{Args: args, Result: &result}); err != nil {
		return nil, false, err
	}
	if len(result.Entries) == 0 && !result.EOF {
		return nil, false, fmt.Errorf("directory page after cookie %d is empty but not the last: %w", cookie, syscall.EIO)
	}
	entries = make([]DirectoryEntry, len(result.Entries))
	for index := range entries {
		wire := &result.Entries[index]
		entries[index] = DirectoryEntry{wire.Name, wire.Cookie, decodeAttributes(&wire.Attributes)}
	}
	return entries, result.EOF, nil
}

// directoryReader lists a directory one entry at a time.
type directoryReader struct {
	client *Client
	handle Handle
	cookie uint64
	page   []DirectoryEntry
	isEnd  bool
}

// readEntry returns nil after the last entry.
func (r *directoryReader) readEntry(ctx context.Context) (entry *DirectoryEntry, err error) {
	if len(r.page) == 0 && !r.isEnd {
		r.page, r.isEnd, err = r.client.ReadDirPage(ctx, r.handle, r.cookie)
	}
	if len(r.page) == 0 {
		return nil, err
	}
	entry, r.page = &r.page[0], r.page[1:]
	r.cookie = entry.Cookie
	return entry, nil
}
