package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

// remote adapts a client to FileSystem. It inherits the methods whose signatures match.
type remote struct {
	*client.Client
	// openFile, if not nil, saves the lookups of its own name for changes of attributes.
	openFile *client.File
}

// NewRemote returns the file system of the cluster to which files is connected.
func NewRemote(files *client.Client) FileSystem { return remote{Client: files} }

// Lstat requires a directory before a final "/" or "/.", which the client ignores, and follows a symbolic link there.
func (r remote) Lstat(ctx context.Context, name string) (fs.FileInfo, error) {
	if !strings.HasSuffix(name, "/") && !strings.HasSuffix(name, "/.") {
		return r.Client.Lstat(ctx, name)
	}
	info, err := r.Stat(ctx, name)
	if err == nil && !info.IsDir() {
		return nil, wrapPathError("lstat", name, syscall.ENOTDIR)
	}
	return info, err
}

func (r remote) ListDirectory(ctx context.Context, name string) iter.Seq2[fs.FileInfo, error] {
	return func(yield func(fs.FileInfo, error) bool) {
		for entry, err := range r.ReadDir(ctx, name) {
			if !yield(entry.Attributes.FileInfo(entry.Name), err) {
				return
			}
		}
	}
}

func hasProvisionalAttributes(listed entry) bool {
	attributes, isRemote := listed.info.Sys().(*client.Attributes)
	return isRemote && fsclient.IsProvisional(attributes)
}

func (r remote) Open(ctx context.Context, name string, flag int, mode fs.FileMode) (File, error) {
	file, err := r.OpenFile(ctx, name, flag, mode)
	if err != nil {
		return nil, err
	}
	return remoteFile{File: file, client: r.Client, ctx: ctx}, nil
}

func (r remote) Mkfifo(ctx context.Context, name string, mode fs.FileMode) error {
	parentName, baseName := path.Split(name)
	parent, err := r.Resolve(ctx, parentName)
	if err != nil {
		return err
	}
	_, err = r.MknodAt(ctx, parent.Handle, baseName, syscall.S_IFIFO|uint32(mode.Perm()), 0, 0)
	return wrapPathError("mkfifo", name, err)
}

func (r remote) SetAttributes(ctx context.Context, name string, permissions Permissions, times Times) error {
	update := client.AttributeUpdate{ModifyTime: &times.Modify}
	if !times.Access.IsZero() {
		update.AccessTime = &times.Access
	}
	isLink := permissions.Mode.Type() == fs.ModeSymlink
	if !isLink {
		update.Mode = new(toPermissionBits(permissions.Mode))
	}
	if permissions.IncludesACLs {
		update.AccessACL, update.DefaultACL = new(permissions.getAccessACL()), new(permissions.ACLs.GetDefault())
	}
	return r.applyUpdate(ctx, "set the mode and mtime of", name, update, isLink)
}

func (r remote) SetOwner(ctx context.Context, name string, uid, gid uint32, isLink bool) error {
	return r.applyUpdate(ctx, "set the owner of", name, client.AttributeUpdate{UID: &uid, GID: &gid}, isLink)
}

func (r remote) applyUpdate(ctx context.Context, operation, name string, update client.AttributeUpdate, isLink bool) error {
	if r.openFile != nil && r.openFile.Name() == name {
		_, err := r.Client.SetAttributes(ctx, r.openFile.Handle(), update)
		return wrapPathError(operation, name, err)
	}
	attributes, err := r.getAttributes(ctx, name, !isLink)
	if err != nil {
		return err
	}
	_, err = r.Client.SetAttributes(ctx, attributes.Handle, update)
	return wrapPathError(operation, name, err)
}

func (r remote) getAttributes(ctx context.Context, name string, followsLink bool) (*client.Attributes, error) {
	file, err := statEntry(ctx, Location{r, name}, followsLink)
	if err != nil {
		return nil, err
	}
	return file.info.Sys().(*client.Attributes), nil
}

func (remote) IsMountRoot(string) (bool, error) { return false, nil }

func (r remote) GetChangeTime(ctx context.Context, name string, followsLink bool) (int64, error) {
	attributes, err := r.getAttributes(ctx, name, followsLink)
	if err != nil {
		return 0, err
	}
	return attributes.ChangeTime.UnixNano(), nil
}

func (r remote) ReadXattrs(ctx context.Context, name string) (map[string][]byte, error) {
	file, err := r.Resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	xattrNames, err := r.ListXattrs(ctx, file.Handle)
	if err != nil {
		return nil, wrapPathError("list the attributes of", name, err)
	}
	valueByName := make(map[string][]byte)
	for _, xattrName := range xattrNames {
		if valueByName[userXattrPrefix+xattrName], err = r.GetXattr(ctx, file.Handle, xattrName); err != nil {
			return nil, wrapPathError("read attribute "+userXattrPrefix+xattrName+" of", name, err)
		}
	}
	return valueByName, nil
}

// accessXattr calls access with the handle of a file, and with xattrName as the cluster stores it.
func (r remote) accessXattr(ctx context.Context, operation, name, xattrName string, access func(client.Handle, string) error) error {
	xattrName, isUserXattr := strings.CutPrefix(xattrName, userXattrPrefix)
	if !isUserXattr {
		return wrapPathError(operation, name, syscall.ENOTSUP)
	}
	file, err := r.Resolve(ctx, name)
	if err != nil {
		return err
	}
	return wrapPathError(operation, name, access(file.Handle, xattrName))
}

func (r remote) SetXattr(ctx context.Context, name, xattrName string, value []byte) error {
	return r.accessXattr(ctx, "setxattr", name, xattrName, func(file client.Handle, storedName string) error {
		return r.Client.SetXattr(ctx, file, storedName, value, 0)
	})
}

func (r remote) HasXattr(ctx context.Context, name, xattrName string) (found bool, err error) {
	err = r.accessXattr(ctx, "list the attributes of", name, xattrName, func(file client.Handle, storedName string) error {
		storedNames, err := r.ListXattrs(ctx, file)
		found = slices.Contains(storedNames, storedName)
		return err
	})
	return found, err
}

func (r remote) RemoveXattr(ctx context.Context, name, xattrName string) error {
	return r.accessXattr(ctx, "removexattr", name, xattrName, func(file client.Handle, storedName string) error {
		return r.Client.RemoveXattr(ctx, file, storedName)
	})
}

func toPermissionBits(mode fs.FileMode) uint32 {
	bits := uint32(mode.Perm())
	if mode&fs.ModeSetuid != 0 {
		bits |= syscall.S_ISUID
	}
	if mode&fs.ModeSetgid != 0 {
		bits |= syscall.S_ISGID
	}
	if mode&fs.ModeSticky != 0 {
		bits |= syscall.S_ISVTX
	}
	return bits
}

func (remote) ReadACLs(_ string, info fs.FileInfo) (acl.Extension, error) {
	attributes := info.Sys().(*client.Attributes)
	return acl.NewExtension(attributes.AccessACL(), attributes.DefaultACL()), nil
}

func (remote) GetAccessTime(info fs.FileInfo) time.Time {
	return info.Sys().(*client.Attributes).AccessTime
}

func (r remote) GetIdentity(info fs.FileInfo) Identity {
	attributes := info.Sys().(*client.Attributes)
	return Identity{Inode: attributes.FileID, UID: attributes.UID, GID: attributes.GID, LinkCount: uint64(attributes.LinkCount), ChangeTime: attributes.ChangeTime.UnixNano()}
}

// remoteFile binds the blocking calls of a file to one context.
type remoteFile struct {
	*client.File
	client *client.Client
	ctx    context.Context
}

func (f remoteFile) getLocation() Location {
	return Location{FileSystem: remote{Client: f.client, openFile: f.File}, Path: f.Name()}
}

func (f remoteFile) Read(buffer []byte) (int, error) { return f.ReadContext(f.ctx, buffer) }
func (f remoteFile) Write(data []byte) (int, error)  { return f.WriteContext(f.ctx, data) }
func (f remoteFile) Truncate(size int64) error       { return f.TruncateContext(f.ctx, size) }
func (f remoteFile) Close() error                    { return f.CloseContext(f.ctx) }

// StreamFile writes the content of a file in the cluster to output.
func StreamFile(ctx context.Context, files *client.Client, name string, output io.Writer) error {
	file, err := NewRemote(files).Open(ctx, name, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	// The wrappers hide ReadFrom and WriteTo, which would ignore the buffer.
	_, err = io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{file}, make([]byte, chunkSize))
	return errors.Join(err, file.Close())
}
