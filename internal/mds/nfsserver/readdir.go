package nfsserver

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/namecache"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// typicalNameBytes is the space per entry, beyond an entry with an empty name and no owner, that
// READDIR assumes when it chooses how many entries to read. Any value gives a correct page.
const typicalNameBytes = 28

// entryAttributes are stored in the directory entry, so listing them reads no inode.
var entryAttributes = nfs4.NewBitmap(nfs4.AttrType, nfs4.AttrFileID, nfs4.AttrMountedOnFileID, nfs4.AttrReadDirError)

// executeReadDir always returns the zero cookie verifier, because a cookie never turns invalid. It
// ignores the hint args.DirectoryCount.
func (c *compound) executeReadDir(args *nfs4.ReadDirArgs) (*nfs4.DirectoryPage, error) {
	directory, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	var encoded nfs4.DirectoryEntry
	if err := c.initializeAttributes(&encoded.Attributes, args.Mask); err != nil {
		return nil, err
	}
	if !namespace.IsValidCookie(args.Cookie) {
		return nil, nfs4.ErrBadCookie
	}
	if args.Cookie != 0 && args.CookieVerifier != (nfs4.Verifier{}) {
		return nil, nfs4.ErrNotSame
	}
	maxCount, overflowStatus := c.limitResultSize(args.MaxCount)
	limit := maxCount/(len(xdr.Marshal(&encoded))+typicalNameBytes) + 1
	// Writes that finish just after the read of an inode leave its attributes outdated, so each file is also checked before that.
	wasUnfinishedByFile := map[object.FileID]bool{}
	entries, isEnd, err := c.readEntries(directory, args.Cookie, limit, &encoded.Attributes, func(entry namespace.Entry) {
		if args.Mask.Has(nfs4.AttrHasUnfinishedWrites) && entry.Type == namespace.TypeRegular && c.layouts.HasUnfinishedWrites(entry.ID) {
			wasUnfinishedByFile[entry.ID] = true
		}
	})
	if err != nil {
		return nil, toDirectoryError(err)
	}
	if encoded.Attributes.Mask.Has(nfs4.AttrSize) {
		c.refreshEntries(entries)
		c.limitEntrySizes(entries)
	}
	if maxCount < nfs4.EmptyDirectoryPageSize {
		return nil, overflowStatus
	}

	page := &nfs4.DirectoryPage{MaxCount: uint32(maxCount)}
	mask := encoded.Attributes.Mask
	for i := range entries {
		encoded.Attributes.Mask = c.selectEntryAttributes(mask, &entries[i].Inode)
		encoded.Cookie, encoded.Name = entries[i].Cookie, entries[i].Name
		encoded.Attributes.HasUnfinishedWrites = mask.Has(nfs4.AttrHasUnfinishedWrites) &&
			entries[i].Inode.Type == namespace.TypeRegular && (wasUnfinishedByFile[entries[i].ID] || c.layouts.HasUnfinishedWrites(entries[i].ID))
		c.revealed.addFile(entries[i].ID)
		err := c.fillFileAttributes(&encoded.Attributes, &entries[i].Inode)
		if err == nil && !page.AddEntry(&encoded) {
			err = overflowStatus
		}
		if err != nil && i == 0 {
			return nil, err
		} else if err != nil {
			// The client's next READDIR starts at this entry.
			return page, nil
		}
	}
	page.EOF = isEnd
	return page, nil
}

// limitResultSize returns the number of bytes that a result may have, and the status for a result
// that does not fit.
func (c *compound) limitResultSize(maxCount uint32) (int, nfs4.Status) {
	if space := max(c.getReplySpace(), 0); space < int(maxCount) {
		return space, nfs4.ErrRepTooBig
	}
	return int(maxCount), nfs4.ErrTooSmall
}

// readEntries returns entries whose inodes hold the attributes in attributes.Mask. For a caller that
// may read but not search the directory, it replaces attributes with an rdattr_error, if requested.
// visit precedes the read of each inode.
func (c *compound) readEntries(
	directory object.FileID, cookie uint64, limit int, attributes *nfs4.Attributes, visit func(namespace.Entry),
) (entries []namespace.EntryWithInode, isEnd bool, err error) {
	c.recordObservation(namespace.Location{Directory: directory, Name: namecache.ListingName})
	defer c.sillyRenames.ExcludeRenames(c.client, namespace.Location{Directory: directory})()
	if !attributes.Mask.Subtract(entryAttributes).IsEmpty() {
		entries, isEnd, err = c.readDirectoryInodes(directory, cookie, limit, visit)
		if !errors.Is(err, syscall.EACCES) || !attributes.Mask.Has(nfs4.AttrReadDirError) {
			return entries, isEnd, err
		}
		attributes.Mask, attributes.ReadDirError = nfs4.NewBitmap(nfs4.AttrReadDirError), nfs4.ErrAccess
	}
	names, isEnd, err := c.namespace.ReadDirectory(c.credentials, directory, cookie, limit)
	entries = make([]namespace.EntryWithInode, len(names))
	for i, name := range names {
		entries[i] = namespace.EntryWithInode{Entry: name, Inode: namespace.Inode{ID: name.ID, Type: name.Type}}
	}
	return entries, isEnd, err
}
