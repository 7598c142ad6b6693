package openstate

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// expiredOpenLifetime is how long a client may stay away after the end of its lease, and still find its unlinked files and its locks.
const expiredOpenLifetime = time.Hour

// expiredOpens lists the files that clients had open when their leases expired. Such an open conflicts
// with nothing, and counts in no quota. It postpones the deletion of an unlinked file, and keeps its expiredRights. The list is durable.
type expiredOpens struct {
	mutex       sync.Mutex
	clients     []*expiredClient
	countByFile map[object.FileID]int
	// keptFiles is the set of files whose deletion has been postponed.
	keptFiles map[object.FileID]struct{}
	// ownerByMissingClient holds the clients that have missed their grace period, until addOrphansAsExpiredOpens.
	ownerByMissingClient map[clientstate.Key]string
	// lockedFilesByIdentity indexes file.expiredLocks.
	lockedFilesByIdentity map[clientstate.Identity]map[object.FileID]struct{}
}

type expiredClient struct {
	recordKey []byte
	// identity is the optional second field of recordKey, or zero.
	identity clientstate.Identity
	ownerID  string
	files    []object.FileID
	endTime  time.Time
	expiredRights
	// unknownFileLimit is zero unless the client has missed its grace period. It may then have any file with a lower ID open.
	unknownFileLimit object.FileID
}

func (e *expiredClient) CodeXDR(c *xdr.Codec) {
	xdr.String(c, &e.ownerID, nfs4.MaxOpaqueLength)
	xdr.SliceFunc(c, &e.files, MaxStateIDCount, xdr.Uint64[object.FileID])
	endSeconds := e.endTime.Unix()
	if xdr.Int64(c, &endSeconds); c.IsDecoding() {
		// Either leader's wall clock may be wrong, so each term starts the lifetime again.
		e.endTime = time.Now().Add(expiredOpenLifetime)
	}
	if c.HasMoreFields() {
		e.expiredRights.CodeXDR(c)
	}
	if c.HasMoreFields() {
		xdr.Uint64(c, &e.unknownFileLimit)
	}
}

func (t *Table) loadExpiredOpens() error {
	return records.ScanValues(t.leader, records.MakeKey(records.PrefixExpiredOpens), func(key []byte, expired *expiredClient) {
		expired.recordKey = slices.Clone(key)
		if len(key) == recordKeyLength {
			expired.identity = clientstate.Identity(records.GetKeyField(key, 1))
		}
		t.expired.addClient(expired)
	})
}

// RecordExpiry precedes the ReleaseClient of a client that may return with ownerID and identity. If identity is zero, it keeps no lock.
func (t *Table) RecordExpiry(client clientstate.Key, ownerID string, identity clientstate.Identity) {
	t.saveMissedGrace(client, ownerID)
	index := t.findIndex(client)
	if index == nil {
		return
	}
	files := index.collectFiles()
	index.mutex.Lock()
	for _, id := range index.unreclaimedFiles {
		files[id] = struct{}{}
	}
	index.mutex.Unlock()
	sortedFiles := slices.Sorted(maps.Keys(files))
	t.addExpiredOpens(client, ownerID, identity, sortedFiles, t.collectExpiredRights(client, sortedFiles))
	if identity == 0 {
		return
	}
	for id := range files {
		t.retainLocks(client, identity, id)
	}
}

func (t *Table) addExpiredOpens(client clientstate.Key, ownerID string, identity clientstate.Identity, files []object.FileID, rights expiredRights) {
	expired := &expiredClient{
		expiredRights: rights,
		recordKey:     records.MakeKey(records.PrefixExpiredOpens, uint64(client), uint64(identity)),
		identity:      identity,
		ownerID:       ownerID,
		files:         files,
		endTime:       time.Now().Add(expiredOpenLifetime),
	}
	var batch metastore.Batch
	records.SetValue(&batch, expired.recordKey, expired)
	t.leader.Submit(&batch)
	t.expired.addClient(expired)
}

func (e *expiredOpens) addClient(client *expiredClient) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, id := range client.files {
		e.countByFile[id]++
	}
	e.clients = append(e.clients, client)
}

func (e *expiredOpens) hasClient(matches func(*expiredClient) bool) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.clients, matches)
}

func (e *expiredOpens) hasIdentity(identity clientstate.Identity) bool {
	return e.hasClient(func(client *expiredClient) bool { return client.identity == identity })
}

// keepFile reports whether an expired open postpones the deletion of a file.
func (e *expiredOpens) keepFile(id object.FileID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.countByFile[id] > 0 {
		e.keptFiles[id] = struct{}{}
	}
	return e.countByFile[id] > 0
}

func (e *expiredOpens) isKept(id object.FileID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, isKept := e.keptFiles[id]
	return isKept
}

// HasExpiredOpen reports whether a client that may still return had id open when its lease expired.
func (t *Table) HasExpiredOpen(id object.FileID) bool {
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	return t.expired.countByFile[id] > 0
}

// HasExpiredOpenByOwner is HasExpiredOpen for the client with ownerID.
func (t *Table) HasExpiredOpenByOwner(id object.FileID, ownerID string) bool {
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	return t.expired.countByFile[id] > 0 && slices.ContainsFunc(t.expired.clients, func(client *expiredClient) bool {
		return client.ownerID == ownerID && slices.Contains(client.files, id)
	})
}

// IsKeptOnlyForOtherOwners reports whether the unlinked file id has only expired opens, and none of the client with ownerID.
func (t *Table) IsKeptOnlyForOtherOwners(id object.FileID, ownerID string) bool {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	return f.openCount == 0 && !t.mayHaveUnreclaimedOpen(f) && !t.mayBecomeExpiredOpen(f) &&
		t.HasExpiredOpen(id) && !t.HasExpiredOpenByOwner(id, ownerID)
}

// HasKeptFiles reports whether ReleaseExpiredOpens may free space. It takes no lock of a file.
func (t *Table) HasKeptFiles() bool {
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	return len(t.expired.keptFiles) > 0
}

// ReleaseExpiredOpens ends the expired opens that postpone a deletion. The others hold no space, and keep a purge from their files.
func (t *Table) ReleaseExpiredOpens() (err error) {
	t.expired.mutex.Lock()
	keptFiles := maps.Clone(t.expired.keptFiles)
	t.expired.mutex.Unlock()
	for id := range keptFiles {
		err = errors.Join(err, t.ReleaseKeptFile(id))
	}
	return err
}

// ReleaseKeptFile ends the expired opens of id, if they postpone its deletion.
func (t *Table) ReleaseKeptFile(id object.FileID) error {
	if !t.expired.isKept(id) {
		return nil
	}
	t.expired.mutex.Lock()
	delete(t.expired.countByFile, id)
	delete(t.expired.keptFiles, id)
	t.expired.mutex.Unlock()
	return t.ReleaseUnlinkedFile(id)
}

// UnchargeLoadedFiles reports the space of the unlinked files of the loaded expired opens, which only the end of grace can free.
func (t *Table) UnchargeLoadedFiles() (err error) {
	t.expired.mutex.Lock()
	countByFile := maps.Clone(t.expired.countByFile)
	t.expired.mutex.Unlock()
	if len(countByFile) == 0 {
		return nil
	}
	scanErr := t.inodes.ScanOrphans(func(id object.FileID) bool {
		if countByFile[id] > 0 {
			err = t.inodes.UnchargeOrphan(id)
		}
		return err == nil
	})
	return errors.Join(scanErr, err)
}

// SweepExpiredOpens ends the expired opens that are too old, or whose client has had reopenTimeout since its return.
// It must not run concurrently with itself.
func (t *Table) SweepExpiredOpens(isConnected func(ownerID string) bool, reopenTimeout time.Duration) error {
	t.expired.mutex.Lock()
	clients := slices.Clone(t.expired.clients)
	t.expired.mutex.Unlock()
	for _, client := range clients {
		if time.Until(client.endTime) > reopenTimeout && isConnected(client.ownerID) {
			client.endTime = time.Now().Add(reopenTimeout)
		}
	}
	return t.removeExpiredClients(func(client *expiredClient) bool { return time.Now().After(client.endTime) })
}

// removeExpiredClients calls isRemoved under expiredOpens.mutex.
func (t *Table) removeExpiredClients(isRemoved func(*expiredClient) bool) (err error) {
	removed, released := t.expired.removeClients(isRemoved)
	for _, client := range removed {
		records.Delete(t.leader, client.recordKey)
		if !t.expired.hasIdentity(client.identity) {
			t.DiscardExpiredLocks(client.identity)
		}
	}
	for _, id := range released {
		err = errors.Join(err, t.ReleaseUnlinkedFile(id))
	}
	return err
}

// removeClients returns the removed clients, and the files that only they have kept.
func (e *expiredOpens) removeClients(isRemoved func(*expiredClient) bool) (removed []*expiredClient, released []object.FileID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.clients = slices.DeleteFunc(e.clients, func(client *expiredClient) bool {
		if !isRemoved(client) {
			return false
		}
		for _, id := range client.files {
			if e.countByFile[id]--; e.countByFile[id] > 0 {
				continue
			}
			if _, isKept := e.keptFiles[id]; isKept {
				released = append(released, id)
			}
			delete(e.countByFile, id)
			delete(e.keptFiles, id)
		}
		removed = append(removed, client)
		return true
	})
	return removed, released
}
