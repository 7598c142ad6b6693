package openstate

import (
	"encoding/binary"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A record's key is recordPrefix, the client key and the file ID.
const (
	recordPrefix    = byte(records.PrefixReclaimable)
	recordKeyLength = 1 + 8 + 8
)

// record is the durable state of one client in one file: all that could
// conflict with another client's plain open or lock. Its locks may overlap.
type record struct {
	deny  Share
	locks []rangelock.Lock
	// access is that of the opens after RecordOpens, and otherwise zero.
	access   Share
	confined confinedOpens
	// lockingOwnerHashes identifies the opens under which locks were taken.
	lockingOwnerHashes []uint64
	hasRelayedWrites   bool
	rights             []recordedRight
}

func (r *record) CodeXDR(c *xdr.Codec) {
	records.CodeVersion(c, formatversion.Reclaimable)
	xdr.Uint32(c, &r.deny)
	xdr.SliceFunc(c, &r.locks, MaxLockCount, func(c *xdr.Codec, lock *rangelock.Lock) {
		xdr.Uint64(c, &lock.First)
		xdr.Uint64(c, &lock.Last)
		xdr.Bool(c, &lock.IsExclusive)
	})
	if c.FormatVersion >= 2 {
		xdr.Uint32(c, &r.access)
	}
	if c.FormatVersion >= 3 {
		r.confined.CodeXDR(c)
		xdr.SliceFunc(c, &r.lockingOwnerHashes, MaxLockCount, xdr.Uint64[uint64])
		xdr.Bool(c, &r.hasRelayedWrites)
		if c.HasMoreFields() {
			xdr.Slice(c, &r.rights, MaxStateIDCount)
		}
	}
}

// coverLock adds lock unless r covers it, and returns false if r is full. A
// client reclaims an unrecorded lock when the reply to its LOCKU was lost.
func (r *record) coverLock(lock rangelock.Lock) bool {
	if slices.ContainsFunc(r.locks, func(recorded rangelock.Lock) bool { return recorded.Covers(lock) }) {
		return true
	}
	if len(r.locks) == MaxLockCount {
		return false
	}
	r.locks = append(r.locks, lock)
	return true
}

func makeRecordKey(client clientstate.Key, id object.FileID) []byte {
	key := append(make([]byte, 0, recordKeyLength), recordPrefix)
	key = binary.BigEndian.AppendUint64(key, uint64(client))
	return binary.BigEndian.AppendUint64(key, uint64(id))
}

// buildRecord returns the record that h needs, or nil if it needs none. During
// the reclaim that is the old record, which a second restart needs again.
func (h *holder) buildRecord() *record {
	if h.unreclaimed != nil {
		return h.unreclaimed
	}
	var deny Share
	var rights []recordedRight
	for _, o := range h.opens {
		deny, rights = deny|o.deny, addRight(rights, o)
	}
	var locks []rangelock.Lock
	var lockingOwnerHashes []uint64
	for _, owner := range h.lockOwners {
		if len(owner.locks) > 0 {
			locks, lockingOwnerHashes = append(locks, owner.locks...), append(lockingOwnerHashes, owner.open.ownerHash)
		}
	}
	var access Share
	if h.recordsAccess {
		access = h.getAccess()
	}
	if len(h.opens) == 0 {
		h.confined = confinedOpens{}
	}
	if deny == 0 && len(locks) == 0 && access == 0 && h.confined.access == 0 && !h.hasRelayedWrites() && len(rights) == 0 {
		return nil
	}
	return &record{
		deny: deny, locks: locks, access: access, confined: h.confined,
		lockingOwnerHashes: slices.Compact(lockingOwnerHashes), hasRelayedWrites: h.hasRelayedWrites(), rights: rights,
	}
}

// saveRecord submits or deletes the record of h, and updates f.recorded and the lock counts.
func (t *Table) saveRecord(f *file, h *holder) {
	t.updateLockCount(h)
	current, index := h.buildRecord(), slices.Index(f.recorded, h)
	switch {
	case current != nil:
		records.Set(t.leader, makeRecordKey(h.client, f.id), current)
		if index < 0 {
			f.recorded = append(f.recorded, h)
		}
	case index >= 0:
		records.Delete(t.leader, makeRecordKey(h.client, f.id))
		f.recorded = slices.Delete(f.recorded, index, index+1)
	}
	if len(h.opens) == 0 {
		f.removeClientWaiters(h.client)
	}
	t.notifyWaiters(f)
}

func (t *Table) loadRecord(key, value []byte) error {
	client := clientstate.Key(binary.BigEndian.Uint64(key[1:]))
	id := object.FileID(binary.BigEndian.Uint64(key[9:]))
	isExpired := client != anyReclaimer && !t.clients.HasClient(client)
	if isExpired && !t.expired.hasIdentity(clientstate.Identity(client)) {
		// The previous term ended while it was releasing this client.
		records.Delete(t.leader, key)
		return nil
	}
	unreclaimed := new(record)
	if err := xdr.Unmarshal(value, unreclaimed); err != nil {
		return err
	}
	f := t.lockFile(id)
	defer t.unlockFile(f)
	if isExpired {
		t.setExpiredLocks(f, clientstate.Identity(client), unreclaimed.locks)
		return nil
	}
	h := f.ensureHolder(client)
	h.unreclaimed, h.recordsAccess = unreclaimed, unreclaimed.access != 0
	if unreclaimed.hasRelayedWrites {
		h.relay = relayActive
	}
	f.recorded = append(f.recorded, h)
	index := t.ensureIndex(client)
	index.unreclaimedFiles = append(index.unreclaimedFiles, id)
	return nil
}
