package client

import "context"

// Root returns the handle of the root directory.
func (c *Client) Root() Handle {
	return c.core().Root()
}

// Lookup returns the attributes of the entry name in parent. name may be "." or "..".
func (c *Client) Lookup(ctx context.Context, parent Handle, name string) (Attributes, error) {
	return c.core().Lookup(ctx, parent, name)
}

// GetAttributes returns the current attributes of a node.
func (c *Client) GetAttributes(ctx context.Context, handle Handle) (Attributes, error) {
	return c.core().GetAttributes(ctx, handle)
}

// SetAttributes saves this client's unsaved writes to a node, changes its
// attributes and returns the new ones.
func (c *Client) SetAttributes(ctx context.Context, handle Handle, update AttributeUpdate) (Attributes, error) {
	return c.core().SetAttributes(ctx, handle, update)
}

// CheckAccess returns EACCES unless the caller has all rights in mask, a
// combination of R_OK (4), W_OK (2) and X_OK (1).
func (c *Client) CheckAccess(ctx context.Context, handle Handle, mask uint32) error {
	return c.core().CheckAccess(ctx, handle, mask)
}

// StatFSHandle returns the capacity of the quota in which a file counts, or else that of the store.
func (c *Client) StatFSHandle(ctx context.Context, handle Handle) (FileSystemStatus, error) {
	return c.core().StatFSHandle(ctx, handle)
}

// OpenAt opens the entry name of parent. With os.O_CREATE it creates a missing
// file with the permission bits in mode. A symbolic link gives ELOOP.
func (c *Client) OpenAt(ctx context.Context, parent Handle, name string, flag int, mode uint32) (*File, error) {
	return toFile(c.core().OpenAt(ctx, parent, name, flag, mode))
}

// OpenHandle opens a regular file. flag is as for OpenFile, without os.O_CREATE.
func (c *Client) OpenHandle(ctx context.Context, handle Handle, flag int) (*File, error) {
	return toFile(c.core().OpenHandle(ctx, handle, flag))
}

// ReadDirPage returns the next entries of a directory after cookie, which is 0
// at the start. It returns at least one entry unless isEnd is true.
func (c *Client) ReadDirPage(ctx context.Context, directory Handle, cookie uint64) (entries []DirectoryEntry, isEnd bool, err error) {
	return c.core().ReadDirPage(ctx, directory, cookie)
}

// ReadDirNamePage is ReadDirPage without the need for search permission. The
// attributes of its entries hold only FileID and the type bits of Mode.
func (c *Client) ReadDirNamePage(ctx context.Context, directory Handle, cookie uint64) (entries []DirectoryEntry, isEnd bool, err error) {
	return c.core().ReadDirNamePage(ctx, directory, cookie)
}

// MkdirAt creates a directory with the permission bits in mode.
func (c *Client) MkdirAt(ctx context.Context, parent Handle, name string, mode uint32) (Attributes, error) {
	return c.core().MkdirAt(ctx, parent, name, mode)
}

// MknodAt creates a node as mknod(2) does: mode holds its type and permission bits.
func (c *Client) MknodAt(ctx context.Context, parent Handle, name string, mode, deviceMajor, deviceMinor uint32) (Attributes, error) {
	return c.core().MknodAt(ctx, parent, name, mode, deviceMajor, deviceMinor)
}

// SymlinkAt creates a symbolic link to target.
func (c *Client) SymlinkAt(ctx context.Context, parent Handle, name, target string) (Attributes, error) {
	return c.core().SymlinkAt(ctx, parent, name, target)
}

// ReadlinkHandle returns the target of a symbolic link.
func (c *Client) ReadlinkHandle(ctx context.Context, handle Handle) (string, error) {
	return c.core().ReadlinkHandle(ctx, handle)
}

// LinkAt creates name in parent as a hard link to file, and returns the file's attributes.
func (c *Client) LinkAt(ctx context.Context, file, parent Handle, name string) (Attributes, error) {
	return c.core().LinkAt(ctx, file, parent, name)
}

// RenameAt moves an entry atomically, replacing any entry at the destination.
func (c *Client) RenameAt(ctx context.Context, oldParent Handle, oldName string, newParent Handle, newName string) error {
	return c.core().RenameAt(ctx, oldParent, oldName, newParent, newName)
}

// RenameNoReplaceAt is RenameAt, but fails with EEXIST if the destination exists.
func (c *Client) RenameNoReplaceAt(ctx context.Context, oldParent Handle, oldName string, newParent Handle, newName string) error {
	return c.core().RenameNoReplaceAt(ctx, oldParent, oldName, newParent, newName)
}

// RemoveAt removes a file or an empty directory.
func (c *Client) RemoveAt(ctx context.Context, parent Handle, name string) error {
	return c.core().RemoveAt(ctx, parent, name)
}

// RmdirAt removes an empty directory. It fails with ENOTDIR for any other node,
// even one that replaces the directory during the call.
func (c *Client) RmdirAt(ctx context.Context, parent Handle, name string) error {
	return c.core().RmdirAt(ctx, parent, name)
}

// UnlinkAt removes a node other than a directory. It fails with EISDIR for a
// directory, even one that replaces the node during the call.
func (c *Client) UnlinkAt(ctx context.Context, parent Handle, name string) error {
	return c.core().UnlinkAt(ctx, parent, name)
}

// GetXattr returns the value of an extended attribute, or ENODATA. Names are in
// the user namespace and carry no "user." prefix.
func (c *Client) GetXattr(ctx context.Context, handle Handle, name string) ([]byte, error) {
	return c.core().GetXattr(ctx, handle, name)
}

// SetXattr sets an extended attribute. flags is 0, XattrCreate or XattrReplace.
func (c *Client) SetXattr(ctx context.Context, handle Handle, name string, value []byte, flags int) error {
	return c.core().SetXattr(ctx, handle, name, value, flags)
}

// ListXattrs returns the names of a node's extended attributes.
func (c *Client) ListXattrs(ctx context.Context, handle Handle) ([]string, error) {
	return c.core().ListXattrs(ctx, handle)
}

// RemoveXattr removes an extended attribute.
func (c *Client) RemoveXattr(ctx context.Context, handle Handle, name string) error {
	return c.core().RemoveXattr(ctx, handle, name)
}
