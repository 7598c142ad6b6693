package client

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	// The cache is cleared after it has added maxCacheWeight. A name in a
	// nameSet weighs 1, which is about 16 bytes.
	maxCacheWeight = 1 << 20
	recordWeight   = 32
	// maxCachedCallerCount bounds the identities that may use the cached entries of one directory.
	maxCachedCallerCount = 8
	// clockRateMargin is the fraction of a delegation that the client leaves unused.
	clockRateMargin = 10
)

// subject is what a delegation covers: the entry name of directory, or the
// attributes of directory if name is empty. The zero value is a wildcard.
type subject struct {
	directory Handle
	name      string
}

// getPermissionsSubject returns the subject that decides who may search s.directory.
func (s subject) getPermissionsSubject() subject {
	return subject{s.directory, nfs4.PermissionsSubjectName}
}

// directoryCache answers lookups of subdirectories, and of missing names, under
// the server's delegations. The zero value is ready for use.
//
// Invariant: an answer equals the one that the server would give now. The server
// recalls a delegation before another client's change. The client's own change
// suspends the record when it is sent, and revokes it when it has ended, even
// if its caller has left.
type directoryCache struct {
	mutex           sync.Mutex
	recordBySubject map[subject]*cacheRecord
	weight          int
}

type cacheRecord struct {
	expiresAt time.Time
	// generation increases at each revocation, which invalidates the grants in transit.
	generation  uint64
	changeCount int

	// For an entry: the subdirectory that it named last.
	child Handle
	// For permissions: who may search the directory.
	callers []permittedCaller
	// For attributes. wasListed means that names was requested.
	attributes Attributes
	names      *nameSet
	wasListed  bool
}

// permittedCaller expires with the grant under which the server checked it.
type permittedCaller struct {
	credential *rpc.Credential
	expiresAt  time.Time
}

// isUnexpired also compares the wall clock, because the monotonic clock stops while the host is suspended.
func isUnexpired(expiresAt, now time.Time) bool {
	return now.Before(expiresAt) && now.UnixNano() < expiresAt.UnixNano()
}

func (r *cacheRecord) revoke() {
	r.expiresAt, r.callers = time.Time{}, nil
	r.generation++
}

func (r *cacheRecord) isValid(now time.Time) bool {
	return r != nil && r.changeCount == 0 && isUnexpired(r.expiresAt, now)
}

func (r *cacheRecord) permitsCaller(caller *rpc.Credential, now time.Time) bool {
	return r.isValid(now) && slices.ContainsFunc(r.callers, func(permitted permittedCaller) bool {
		return isSameIdentity(permitted.credential, caller) && isUnexpired(permitted.expiresAt, now)
	})
}

// nameSet includes every name that a directory has while its change attribute is change.
type nameSet struct {
	change uint64
	// caller has listed the directory.
	caller *rpc.Credential
	hashes map[uint64]struct{}
}

var nameHashSeed = maphash.MakeSeed()

func (s *nameSet) mayContain(name string) bool {
	_, found := s.hashes[maphash.String(nameHashSeed, name)]
	return found
}

// addName requires the mutex.
func (d *directoryCache) addName(names *nameSet, name string) {
	names.hashes[maphash.String(nameHashSeed, name)] = struct{}{}
	d.weight++
}

// getRecord creates a missing record. It requires the mutex.
func (d *directoryCache) getRecord(key subject) *cacheRecord {
	if d.weight > maxCacheWeight {
		maps.DeleteFunc(d.recordBySubject, func(_ subject, record *cacheRecord) bool {
			record.names = nil
			return record.changeCount == 0
		})
		d.weight = 0
	}
	record := d.recordBySubject[key]
	if record == nil {
		if d.recordBySubject == nil {
			d.recordBySubject = make(map[subject]*cacheRecord)
		}
		record = new(cacheRecord)
		d.recordBySubject[key] = record
		d.weight += recordWeight
	}
	return record
}

// cachedLookup is what the cache knows of an entry.
type cachedLookup struct {
	// child is the subdirectory that the entry named last, or empty.
	child Handle
	// If isCurrent, the entry has these attributes, or is missing if child is empty.
	isCurrent  bool
	attributes Attributes
}

func (d *directoryCache) findEntry(key subject, caller *rpc.Credential) cachedLookup {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if wildcard := d.recordBySubject[subject{}]; wildcard != nil && wildcard.changeCount > 0 {
		return cachedLookup{}
	}
	now := time.Now()
	if entry := d.recordBySubject[key]; entry != nil && entry.child != "" {
		child, permissions := d.recordBySubject[subject{directory: entry.child}], d.recordBySubject[key.getPermissionsSubject()]
		if entry.isValid(now) && child.isValid(now) && permissions.permitsCaller(caller, now) {
			return cachedLookup{child: entry.child, isCurrent: true, attributes: child.attributes}
		}
		return cachedLookup{child: entry.child}
	}
	parent := d.recordBySubject[subject{directory: key.directory}]
	if !parent.isValid(now) || parent.names == nil {
		return cachedLookup{}
	}
	names := parent.names
	return cachedLookup{isCurrent: names.change == parent.attributes.Change && isSameIdentity(names.caller, caller) && !names.mayContain(key.name)}
}

// noteChild records which subdirectory the entry names, if any.
func (d *directoryCache) noteChild(key subject, child Handle) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := d.getRecord(key); record.child != child {
		record.revoke()
		record.child = child
	}
}

// delegationRequest is one DELEGATE_DIRECTORY. The methods that install its grant
// take values that later operations of the same compound have read.
type delegationRequest struct {
	args       nfs4.DelegateDirectoryArgs
	result     nfs4.DelegateDirectoryResult
	record     *cacheRecord
	generation uint64
	sentAt     time.Time
}

// prepareRequest returns the operation, for a compound whose current filehandle is key.directory.
func (d *directoryCache) prepareRequest(request *delegationRequest, key subject) (nfs4.Args, *nfs4.DelegateDirectoryResult) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := d.getRecord(key)
	*request = delegationRequest{args: nfs4.DelegateDirectoryArgs{Name: key.name}, record: record, generation: record.generation, sentAt: time.Now()}
	return &request.args, &request.result
}

// acceptGrant reports whether the record is now valid through this request. It requires the mutex.
func (r *delegationRequest) acceptGrant() bool {
	if r.result.DurationMilliseconds == 0 || r.record.generation != r.generation {
		return false
	}
	duration := time.Duration(r.result.DurationMilliseconds) * time.Millisecond
	r.record.expiresAt = r.sentAt.Add(duration - duration/clockRateMargin)
	return true
}

func (d *directoryCache) installEntry(request *delegationRequest, child Handle) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if request.record.child == child {
		request.acceptGrant()
	}
}

// installCaller follows a successful LOOKUP by caller.
func (d *directoryCache) installCaller(request *delegationRequest, caller *rpc.Credential) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := request.record; request.acceptGrant() {
		record.callers = slices.DeleteFunc(record.callers, func(permitted permittedCaller) bool { return isSameIdentity(permitted.credential, caller) })
		record.callers = append(record.callers[max(len(record.callers)+1-maxCachedCallerCount, 0):], permittedCaller{caller, record.expiresAt})
	}
}

func (d *directoryCache) installAttributes(request *delegationRequest, attributes *Attributes) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A rename changes a directory's attributes without a recall of them, so they are kept without a grant too.
	if attributes.Change >= request.record.attributes.Change {
		request.record.attributes = *attributes
		request.acceptGrant()
	}
}

// claimListing reports whether the directory of request has not been listed yet.
func (d *directoryCache) claimListing(request *delegationRequest) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isFirst := !request.record.wasListed
	request.record.wasListed = true
	return isFirst
}

// installNames takes a whole listing that followed the reading of the change attribute.
// Any change in between gives the directory another value, so the set is never used.
func (d *directoryCache) installNames(request *delegationRequest, change uint64, entries []nfs4.DirectoryEntry, caller *rpc.Credential) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names := &nameSet{change: change, caller: caller, hashes: make(map[uint64]struct{})}
	for index := range entries {
		d.addName(names, entries[index].Name)
	}
	request.record.names = names
}

// recall answers CB_RECALL_DIRECTORY.
func (d *directoryCache) recall(directory nfs4.FileHandle, name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := d.recordBySubject[subject{Handle(directory), name}]; record != nil {
		record.revoke()
	}
}

// adjustChangeCounts suspends the records of keys with a delta of 1, and resumes them with -1.
func (d *directoryCache) adjustChangeCounts(keys []subject, delta int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		d.getRecord(key).changeCount += delta
	}
}

// applyChange follows the client's own change of keys, whatever its outcome. A successful
// change of one directory's entries also has info, and can have an addedName.
func (d *directoryCache) applyChange(keys []subject, info nfs4.ChangeInfo, addedName string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		if key == (subject{}) {
			for _, record := range d.recordBySubject {
				record.revoke()
			}
		}
		record := d.recordBySubject[key]
		if record == nil {
			continue
		}
		if names := record.names; names != nil && info.Atomic && names.change == info.Before {
			names.change = info.After
			d.addName(names, addedName)
		}
		if key.name == "" && info.Atomic && record.attributes.Change >= info.After {
			// The attributes include the change, but those in transit may not.
			record.generation++
		} else {
			record.revoke()
		}
	}
}
