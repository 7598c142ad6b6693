package fusefs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The offsets after "." and "..". Those after other entries are the server's
// cookies, which are greater and stay valid while the directory changes.
const (
	dotOffset    = 1
	dotDotOffset = 2
)

// openDirectory holds one page of a listing, so its memory does not depend on
// the size of the directory.
type openDirectory struct {
	node *node
	// opener is whose permission counts for a listing, as on a local disk.
	opener fuse.Caller

	mutex sync.Mutex
	// page holds the entries that follow pageOffset.
	page       []fsclient.DirectoryEntry
	pageOffset uint64
	isLastPage bool
}

func (fs *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = fs.registerOpen(&openDirectory{node: fs.nodes.get(in.NodeId), opener: in.Caller})
	return fuse.OK
}

func (fs *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { fs.openByID.Delete(in.Fh) }

// FsyncDir has nothing to do: every change of a directory is durable when it returns.
func (fs *fileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

func (fs *fileSystem) ReadDir(interrupted <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory, header := getOpen[openDirectory](fs, in.Fh), in.InHeader
	if directory.opener.Uid != header.Uid {
		header.Owner = directory.opener.Owner
	}
	ctx, end := fs.beginRequest(interrupted, &header)
	defer end()
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	// libc takes ENOENT for the end of a listing, but a snapshot's directory is deleted with its entries.
	if err := directory.seek(ctx, fs.client, in.Offset); fsclient.IsRemoved(err) && !fs.isInSnapshot(directory.node) {
		return fuse.ENOENT // The result of getdents for a removed directory.
	} else if err != nil {
		return fs.toStatus(err)
	}
	// The kernel's buffer is at least a page, so these always fit.
	for _, entry := range directory.listDotEntries(in.Offset) {
		out.AddDirEntry(entry)
	}
	for index := range directory.page {
		entry := &directory.page[index]
		if !out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Mode: entry.Attributes.Mode, Ino: entry.Attributes.FileID, Off: entry.Cookie}) {
			break
		}
	}
	return fuse.OK
}

func (fs *fileSystem) isInSnapshot(n *node) bool {
	fileID := n.id
	if fileID == fuse.FUSE_ROOT_ID {
		fileID = fs.rootFileID
	}
	return object.FileID(fileID) >= object.FirstSnapshotFileID
}

func (d *openDirectory) listDotEntries(offset uint64) []fuse.DirEntry {
	entries := []fuse.DirEntry{
		{Name: ".", Mode: syscall.S_IFDIR, Ino: d.node.id, Off: dotOffset},
		{Name: "..", Mode: syscall.S_IFDIR, Ino: cmp.Or(d.node.parentID.Load(), d.node.id), Off: dotDotOffset},
	}
	return entries[min(offset, dotDotOffset):]
}

// seek makes page hold some of the entries after offset, and none only at the end.
func (d *openDirectory) seek(ctx context.Context, files *fsclient.Client, offset uint64) error {
	cookie := offset
	if offset <= dotDotOffset {
		// A listing that starts again must show the present entries.
		cookie = 0
	} else if d.skipTo(offset) && (len(d.page) > 0 || d.isLastPage) {
		return nil
	}
	page, isLastPage, err := files.ReadDirPage(ctx, d.node.handle, cookie)
	if errors.Is(err, syscall.EACCES) {
		page, isLastPage, err = files.ReadDirNamePage(ctx, d.node.handle, cookie)
	}
	if err == nil {
		d.page, d.pageOffset, d.isLastPage = page, offset, isLastPage
	}
	return err
}

// skipTo drops the entries of the page through offset. It returns false if offset is elsewhere.
func (d *openDirectory) skipTo(offset uint64) bool {
	if offset == d.pageOffset {
		return true
	}
	index := slices.IndexFunc(d.page, func(entry fsclient.DirectoryEntry) bool { return entry.Cookie == offset })
	if index >= 0 {
		d.page, d.pageOffset = d.page[index+1:], offset
	}
	return index >= 0
}
