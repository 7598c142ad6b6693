package namespace

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// MaxPageLength limits the number of entries that one call returns.
	MaxPageLength = 4096
	// inodesPerReader and maxReaderCount divide the inode reads of one page among goroutines.
	inodesPerReader = 64
	maxReaderCount  = 8
)

// EntryWithInode is a directory entry with the attributes of its file.
type EntryWithInode struct {
	Entry
	Inode Inode
}

// IsValidCookie reports whether cookie is 0 or can belong to an entry.
func IsValidCookie(cookie uint64) bool {
	return cookie == 0 || cookie >= firstCookie && cookie <= lastCookie
}

// ReadDirectory returns at most limit entries that follow cookie, in cookie order, and whether they
// are the last. Cookie 0 starts a listing, and every cookie stays valid forever. A listing returns
// each name that exists throughout it exactly once.
func (n *Namespace) ReadDirectory(
	caller Credentials, directory object.FileID, cookie uint64, limit int,
) (entries []Entry, isEnd bool, err error) {
	if _, err := n.getDirectory(caller, directory, PermissionRead); err != nil {
		return nil, false, err
	}
	if !IsValidCookie(cookie) || limit < 1 {
		return nil, false, syscall.EINVAL
	}
	limit = min(limit, MaxPageLength)
	first := max(cookie+1, firstCookie)
	if IsInSnapshot(directory) {
		entries, err = n.readSnapshotEntries(directory, first, limit)
	} else {
		err = n.scanEntries(directory, first, lastCookie, func(entry Entry) bool {
			entries = append(entries, entry)
			return len(entries) <= limit
		})
	}
	if err != nil {
		return nil, false, err
	}
	return entries[:min(len(entries), limit)], len(entries) <= limit, nil
}

// scanEntries visits the entries of directory with the cookies from first to last, in order, until visit returns false.
func (n *Namespace) scanEntries(directory object.FileID, first, last uint64, visit func(Entry) bool) error {
	firstHash, _ := splitCookie(first)
	lastHash, _ := splitCookie(last)
	var current bucket
	var decodeError error
	err := n.leader.Scan(makeBucketKey(directory, firstHash), makeBucketKey(directory, lastHash+1), func(key, value []byte) bool {
		current = bucket{nameHash: binary.BigEndian.Uint64(key[fileKeyLength:])}
		decodeError = decodeRecord(key, value, &current)
		for _, entry := range current.entries {
			if first <= entry.Cookie && entry.Cookie <= last && !visit(entry) {
				return false
			}
		}
		return decodeError == nil
	})
	return cmp.Or(err, decodeError)
}

// ReadDirectoryInodes is ReadDirectory with attributes, which also needs search permission. It adds
// no inode to the cache, so a large listing does not evict those in use. The result is empty only
// at the end of the directory.
func (n *Namespace) ReadDirectoryInodes(
	caller Credentials, directory object.FileID, cookie uint64, limit int,
) (entries []EntryWithInode, isEnd bool, err error) {
	return n.VisitDirectoryInodes(caller, directory, cookie, limit, func(Entry) {})
}

// VisitDirectoryInodes is ReadDirectoryInodes, and calls visit for each entry before it reads the inode.
func (n *Namespace) VisitDirectoryInodes(
	caller Credentials, directory object.FileID, cookie uint64, limit int, visit func(Entry),
) (entries []EntryWithInode, isEnd bool, err error) {
	// ReadDirectory checks the read permission, which may come from another ACL entry.
	if _, err := n.getDirectory(caller, directory, PermissionExecute); err != nil {
		return nil, false, err
	}
	for len(entries) == 0 && !isEnd {
		var names []Entry
		if names, isEnd, err = n.ReadDirectory(caller, directory, cookie, limit); err != nil {
			return nil, false, err
		}
		entries = make([]EntryWithInode, len(names))
		for i, name := range names {
			entries[i].Entry, cookie = name, name.Cookie
			visit(name)
		}
		var readers errgroup.Group
		for chunk := range slices.Chunk(entries, max(inodesPerReader, len(entries)/maxReaderCount+1)) {
			readers.Go(func() error { return n.readEntryInodes(directory, chunk) })
		}
		if err := readers.Wait(); err != nil {
			return nil, false, err
		}
		entries = slices.DeleteFunc(entries, func(entry EntryWithInode) bool { return entry.ID == 0 })
	}
	return entries, isEnd, nil
}

// readEntryInodes fills in the inodes of entries, and sets the ID of a removed entry to 0.
func (n *Namespace) readEntryInodes(directory object.FileID, entries []EntryWithInode) (err error) {
	for i := range entries {
		entry := &entries[i]
		var found bool
		if entry.Inode, found, err = n.peekInode(entry.ID); err != nil {
			return err
		}
		if found && entry.Inode.LinkCount > 0 {
			continue
		}
		// The name was removed or replaced after the scan, and a replaced name must still be listed.
		entry.Inode, err = n.Lookup(Credentials{}, directory, entry.Name)
		if err != nil && !errors.Is(err, syscall.ENOENT) {
			return err
		}
		entry.ID, entry.Type = entry.Inode.ID, entry.Inode.Type
	}
	return nil
}

// peekInode reads inode id without adding it to the cache. Like GetInode, it waits for a
// transaction in progress; see InvalidateFunc.
func (n *Namespace) peekInode(id object.FileID) (inode Inode, found bool, err error) {
	if inode, found = n.cache.copyIdleInode(id, false); found {
		return inode, true, nil
	}
	if !n.cache.hasNode(id) && !IsInSnapshot(id) {
		var stored Inode
		found, err = n.readInode(id, &stored)
		return stored, found, err
	}
	if inode, err = n.GetInode(id); errors.Is(err, syscall.ESTALE) {
		return inode, false, nil
	}
	return inode, err == nil, err
}
