package fsclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/leasecache"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// Estimates and limits of the cache's memory.
const (
	maxCacheBytes = 128 << 20
	// maxListingBytes keeps the pages or the names of one directory from evicting everything else.
	maxListingBytes = maxCacheBytes / 8
	attributesBytes = 320
	directoryBytes  = 320
	entryBytes      = 144
	pageEntryBytes  = 32
	nameHashBytes   = 16
)

// The delays of a background renewal. A request in flight will renew the lease. After
// its reply, a program usually has a few cached lookups and then its next request.
const (
	renewalDelayAfterRequest = coherence.LeaseDuration / 3
	renewalDelayAfterReply   = coherence.LeaseDuration / 10
)

// maxCachedCallerCount bounds the identities whose rights in one directory are cached.
const maxCachedCallerCount = 32

// metadataCache answers for names, attributes, listings and read-only opens without a request.
//
// Invariant: an answer equals one that the server could give now. The server invalidates a record
// for this client's own changes as for any other's, so no request has to declare what it changes.
type metadataCache struct {
	client *Client

	// mutex may be taken under that of a fileState.
	mutex sync.Mutex
	// records holds a *cachedAttributes, *cachedDirectory or *cachedEntry, by the kind of the subject.
	records    *leasecache.Cache[any]
	isRenewing bool
	// Until nextRenewalTime, the renewal is left to the requests of the applications.
	nextRenewalTime time.Time
	idleOpensByFile *lru.Map[object.FileID, []*idleOpen]
}

// cachedAttributes is the record of an attributes subject.
type cachedAttributes struct {
	Attributes
	// pageByCookie holds the listed parts of a directory, which need pageBytes.
	pageByCookie map[uint64]cachedPage
	pageBytes    int
	prefetch     listingPrefetch
}

type cachedPage struct {
	entries []pageEntry
	isEnd   bool
}

type pageEntry struct {
	cachedEntry
	cookie uint64
}

// cachedEntry is the record of an entry subject. file is 0 if name is missing.
type cachedEntry struct {
	name string
	file object.FileID
}

// cachedDirectory is the record of a permissions subject, and so outlasts changes of the entries.
type cachedDirectory struct {
	handle  Handle
	callers []callerRights
	// names is nil until the directory is listed.
	names *nameSet
}

// callerRights holds the bits of ACCESS that the server has granted to an identity. The client
// cannot derive them from the mode, because it does not know the export rules.
type callerRights struct {
	credential *rpc.Credential
	access     uint32
}

func (d *cachedDirectory) findCallerIndex(caller *rpc.Credential) int {
	return slices.IndexFunc(d.callers, func(rights callerRights) bool { return isSameIdentity(rights.credential, caller) })
}

func (d *cachedDirectory) addRights(caller *rpc.Credential, access uint32) {
	if index := d.findCallerIndex(caller); index >= 0 {
		d.callers[index].access |= access
		return
	}
	if len(d.callers) == maxCachedCallerCount {
		d.callers = slices.Delete(d.callers, 0, 1)
	}
	d.callers = append(d.callers, callerRights{caller, access})
}

func newMetadataCache(client *Client) *metadataCache {
	m := &metadataCache{client: client, idleOpensByFile: lru.NewMap[object.FileID, []*idleOpen](maxIdleOpenCount)}
	m.records = leasecache.New[any](maxCacheBytes, m.handleRemoval)
	return m
}

// handleRemoval ends all that depends on a record. It requires the mutex.
func (m *metadataCache) handleRemoval(subject coherence.Subject, record any) {
	if _, isAttributes := record.(*cachedAttributes); isAttributes {
		m.closeIdleOpens(subject.File)
	}
}

func (h Handle) getFileID() object.FileID { return coherence.DecodeFileID([]byte(h)) }

// The get methods return nil if there is no record. They require the mutex, and ignore the lease.

func (m *metadataCache) getAttributes(file object.FileID) *cachedAttributes {
	record, _ := m.records.Get(coherence.NewAttributesSubject(file)).(*cachedAttributes)
	return record
}

func (m *metadataCache) getAttributesByHandle(handle Handle) *cachedAttributes {
	if record := m.getAttributes(handle.getFileID()); record != nil && record.Handle == handle {
		return record
	}
	return nil
}

func (m *metadataCache) getEntry(subject coherence.Subject) *cachedEntry {
	record, _ := m.records.Get(subject).(*cachedEntry)
	return record
}

func (m *metadataCache) getDirectory(handle Handle) *cachedDirectory {
	if record, _ := m.records.Get(coherence.NewPermissionsSubject(handle.getFileID())).(*cachedDirectory); record != nil && record.handle == handle {
		return record
	}
	return nil
}

func (m *metadataCache) getPermittedDirectory(handle Handle, caller *rpc.Credential, access uint32) *cachedDirectory {
	if directory := m.getDirectory(handle); directory != nil {
		if index := directory.findCallerIndex(caller); index >= 0 && directory.callers[index].access&access == access {
			return directory
		}
	}
	return nil
}

// lockIfUsable takes the mutex if m is not nil and has a lease. Otherwise the caller's own request
// renews the lease. An idle client renews nothing, and so delays no change.
func (m *metadataCache) lockIfUsable() bool {
	if m == nil || m.client.lifetime.Err() != nil {
		return false
	}
	m.mutex.Lock()
	now := time.Now()
	if !m.records.HasLease(now) {
		m.mutex.Unlock()
		return false
	}
	if m.needsBackgroundRenewal(now) {
		m.isRenewing = true
		go m.renewInBackground()
	}
	return true
}

// needsBackgroundRenewal requires the mutex. The lease counts from the sending of a request, so the
// reply of a busy server makes a renewal due at once. One after each request would double its load.
func (m *metadataCache) needsBackgroundRenewal(now time.Time) bool {
	return !m.isRenewing && m.records.IsRenewalDue(now) && now.After(m.nextRenewalTime)
}

func (m *metadataCache) renewInBackground() {
	_ = m.renewLease(m.client.lifetime) // After a failure the lease expires.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRenewing = false
}

func (m *metadataCache) renewLease(ctx context.Context) error {
	return m.client.callSession(ctx, nfs4client.Request{Build: func(*nfs4client.Compound) {}})
}

// applyInvalidations answers CB_INVALIDATE_CACHE.
func (m *metadataCache) applyInvalidations(received coherence.Invalidations) coherence.Position {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.records.ApplyInvalidations(received)
}

// The find methods take the mutex, and accept a nil receiver.

func (m *metadataCache) findAttributes(handle Handle) (attributes Attributes, isCached bool) {
	if !m.lockIfUsable() {
		return Attributes{}, false
	}
	defer m.mutex.Unlock()
	if record := m.getAttributesByHandle(handle); record != nil {
		return record.Attributes, true
	}
	return Attributes{}, false
}

// findEntry returns zero attributes for a name that is known to be missing.
func (m *metadataCache) findEntry(parent Handle, name string, caller *rpc.Credential) (attributes Attributes, isCached bool) {
	if !isCacheableName(name) || !m.lockIfUsable() {
		return Attributes{}, false
	}
	defer m.mutex.Unlock()
	directory := m.getPermittedDirectory(parent, caller, nfs4.AccessLookup)
	if directory == nil {
		return Attributes{}, false
	}
	entry := m.getEntry(coherence.NewEntrySubject(parent.getFileID(), name))
	if entry == nil || entry.name != name {
		record := m.getAttributesByHandle(parent)
		return Attributes{}, record != nil && directory.names.excludesName(name, record.Change)
	}
	if record := m.getAttributes(entry.file); record != nil {
		return record.Attributes, true
	}
	return Attributes{}, entry.file == 0
}

// findPage needs the attributes of every entry. If some are missing, one READDIR restores them all.
func (m *metadataCache) findPage(handle Handle, cookie uint64, caller *rpc.Credential) (entries []DirectoryEntry, isEnd, isCached bool) {
	if !m.lockIfUsable() {
		return nil, false, false
	}
	defer m.mutex.Unlock()
	directory := m.getAttributesByHandle(handle)
	if directory == nil || m.getPermittedDirectory(handle, caller, nfs4.AccessRead|nfs4.AccessLookup) == nil {
		return nil, false, false
	}
	page, isCached := directory.pageByCookie[cookie]
	entries = make([]DirectoryEntry, len(page.entries))
	for index, entry := range page.entries {
		record := m.getAttributes(entry.file)
		if record == nil {
			return nil, false, false
		}
		entries[index] = DirectoryEntry{entry.name, entry.cookie, record.Attributes}
	}
	return entries, page.isEnd, isCached
}
