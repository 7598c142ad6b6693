package fsclient

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// cacheFill stores the results that the server watches; see nfs4.RenewCacheArgs. Its methods
// require the cache's mutex.
type cacheFill struct {
	*metadataCache
	caller     *rpc.Credential
	watchStart coherence.Position
	// isComplete means that the reply has the second renewal, and so unwatchedFiles.
	isComplete     bool
	unwatchedFiles []object.FileID
}

// addResults follows the current filehandle through the operations from startIndex on.
func (f *cacheFill) addResults(compound *nfs4client.Compound, startIndex int) {
	// current is empty while it is unknown. parent is set if the entry name has led to it.
	var current, parent Handle
	var name string
	for _, operation := range compound.Operations[startIndex:compound.SuccessCount] {
		switch args := operation.Args.(type) {
		case *nfs4.GetFHArgs:
		case *nfs4.PutFHArgs:
			current = Handle(args.FileHandle)
			parent = ""
		case *nfs4.LookupArgs:
			parent = current
			name = args.Name
			current = ""
		case *nfs4.GetAttrArgs:
			wire := &operation.Result.(*nfs4.GetAttrResult).Attributes
			if args == getAttributesArgs {
				f.addAttributes(wire)
			}
			// A provisional size is unfit for the cache, but the entry and the caller's right to look it up are not.
			if args == getAttributesArgs || args.Mask.Has(nfs4.AttrProvisionalSize) {
				current = Handle(wire.FileHandle)
				f.addLookup(parent, cachedEntry{name, object.FileID(wire.FileID)})
			}
		case *nfs4.AccessArgs:
			if args == directoryAccessArgs {
				f.addRights(current, operation.Result.(*nfs4.AccessResult).Access)
			}
		case *nfs4.ReadDirArgs:
			f.addListing(current, args, operation.Result.(*nfs4.ReadDirResult))
		default:
			current = ""
			parent = ""
		}
	}
	if compound.Status == nfs4.ErrNoEnt {
		if args, isLookup := compound.Operations[compound.SuccessCount].Args.(*nfs4.LookupArgs); isLookup {
			f.addLookup(current, cachedEntry{name: args.Name})
		}
	}
}

func (f *cacheFill) canCacheAttributes(file object.FileID) bool {
	return f.isComplete && !slices.Contains(f.unwatchedFiles, file) &&
		f.records.IsUnchangedSince(coherence.NewAttributesSubject(file), f.watchStart)
}

// addAttributes keeps an existing record, which has the same attributes.
func (f *cacheFill) addAttributes(wire *nfs4.Attributes) {
	if file := object.FileID(wire.FileID); f.canCacheAttributes(file) && f.getAttributes(file) == nil {
		f.records.Put(coherence.NewAttributesSubject(file), &cachedAttributes{Attributes: decodeAttributes(wire)}, attributesBytes)
	}
}

func (f *cacheFill) addLookup(parent Handle, entry cachedEntry) {
	if f.addRights(parent, nfs4.AccessLookup) != nil {
		f.addEntry(parent, entry)
	}
}

func (f *cacheFill) addEntry(parent Handle, entry cachedEntry) {
	if subject := coherence.NewEntrySubject(parent.getFileID(), entry.name); f.records.IsUnchangedSince(subject, f.watchStart) {
		if replaced := f.getEntry(subject); replaced != nil && *replaced != entry {
			f.handleRemoval(subject, replaced)
		}
		f.records.Put(subject, &entry, entryBytes+len(entry.name))
	}
}

// addRights returns nil if the directory is unknown, or its permissions have changed.
func (f *cacheFill) addRights(handle Handle, access uint32) *cachedDirectory {
	if handle == "" || !f.records.IsUnchangedSince(coherence.NewPermissionsSubject(handle.getFileID()), f.watchStart) {
		return nil
	}
	directory := f.getDirectory(handle)
	if directory == nil {
		directory = &cachedDirectory{handle: handle}
		if record := f.getAttributesByHandle(handle); record != nil && record.Change == coherence.NewDirectoryChange {
			directory.names = newNameSet(record.Change)
			directory.names.isComplete = true
		}
	}
	directory.addRights(f.caller, access)
	f.putDirectory(directory)
	return directory
}

// putDirectory stores a new or changed record. It requires the mutex.
func (m *metadataCache) putDirectory(directory *cachedDirectory) {
	size := directoryBytes
	if directory.names != nil {
		if len(directory.names.hashes)*nameHashBytes > maxListingBytes {
			directory.names = newNameSet(0)
		}
		size += len(directory.names.hashes) * nameHashBytes
	}
	m.records.Put(coherence.NewPermissionsSubject(directory.handle.getFileID()), directory, size)
}

func (f *cacheFill) addListing(handle Handle, args *nfs4.ReadDirArgs, listing *nfs4.ReadDirResult) {
	hasAttributes := args.Mask == getListingMask()
	var access uint32 = nfs4.AccessRead
	if hasAttributes {
		access |= nfs4.AccessLookup
	}
	directory := f.addRights(handle, access)
	record := f.getAttributesByHandle(handle)
	// The server watches the entries only after it has read them, so the directory must not have changed.
	if directory == nil || record == nil || !f.canCacheAttributes(handle.getFileID()) {
		return
	}
	if directory.names == nil || directory.names.change != record.Change {
		directory.names = newNameSet(record.Change)
	}
	directory.names.addPage(record.Change, args.Cookie, listing)
	f.putDirectory(directory)
	if hasAttributes {
		f.addPage(record, args.Cookie, listing)
	}
}

func (f *cacheFill) addPage(directory *cachedAttributes, cookie uint64, listing *nfs4.ReadDirResult) {
	page := cachedPage{entries: make([]pageEntry, len(listing.Entries)), isEnd: listing.EOF}
	pageBytes := directoryBytes
	for index := range listing.Entries {
		wire := &listing.Entries[index]
		entry := cachedEntry{wire.Name, object.FileID(wire.Attributes.FileID)}
		f.addEntry(directory.Handle, entry)
		f.addAttributes(&wire.Attributes)
		page.entries[index] = pageEntry{entry, wire.Cookie}
		pageBytes += pageEntryBytes + len(wire.Name)
	}
	if _, exists := directory.pageByCookie[cookie]; exists || directory.pageBytes > maxListingBytes {
		return
	}
	if directory.pageByCookie == nil {
		directory.pageByCookie = make(map[uint64]cachedPage)
	}
	directory.pageByCookie[cookie] = page
	directory.pageBytes += pageBytes
	f.records.Put(coherence.NewAttributesSubject(directory.Handle.getFileID()), directory, attributesBytes+directory.pageBytes)
}
