package layout

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/stalls"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxLayoutCount limits the files of which one client holds a layout.
const maxLayoutCount = 1 << 18

// clientState indexes what one client holds. Its mutex is a leaf lock.
type clientState struct {
	mutex sync.Mutex
	// storedIntents lists the files on which the client had an intent at the restart.
	storedIntents []object.FileID
	isUndecided   atomic.Bool
	fileByLayout  map[uint64]object.FileID
	// returnedLayouts is the set of the IDs that a Linux host has returned within holdTimeout.
	returnedLayouts sync.Map
	// replayedCreates is the set of the files of RecordReplayedCreate, until the reclaim.
	replayedCreates sync.Map
	// heldRequestCount is the number of requests that wait for a mark.
	heldRequestCount atomic.Int32
	backlog          flushbarrier.Backlog
	stalls           stalls.Meter
	writeBacks       flushbarrier.WriteBacks
	// faultExpiryTimes tells when the latest failure of each mirror is forgotten, and avoidExpiryTimes that of
	// each server on which one mirror failed twice.
	faultExpiryTimes map[mirrorKey]time.Time
	avoidExpiryTimes map[object.StoreID]time.Time
}

type mirrorKey struct {
	file  object.FileID
	store object.StoreID
}

type layoutKey struct {
	client clientstate.Key
	file   object.FileID
}

func (m *Manager) getClient(client clientstate.Key) *clientState {
	state, found := m.clients.Load(client)
	if !found {
		state, _ = m.clients.LoadOrStore(client, &clientState{
			fileByLayout:     map[uint64]object.FileID{},
			faultExpiryTimes: map[mirrorKey]time.Time{},
			avoidExpiryTimes: map[object.StoreID]time.Time{},
		})
	}
	return state.(*clientState)
}

// recordFault notes a failed read or write. One failure is repaired in place, which
// copies little; a second one on the same mirror makes the client avoid the server.
func (c *clientState) recordFault(file object.FileID, store object.StoreID, faultMemory time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, key := time.Now(), mirrorKey{file, store}
	expiryTime := now.Add(faultMemory)
	if now.Before(c.faultExpiryTimes[key]) {
		c.avoidExpiryTimes[store] = expiryTime
	}
	const pruneThreshold = 1024
	if len(c.faultExpiryTimes)%pruneThreshold == pruneThreshold-1 {
		maps.DeleteFunc(c.faultExpiryTimes, func(_ mirrorKey, expiryTime time.Time) bool { return !now.Before(expiryTime) })
	}
	c.faultExpiryTimes[key] = expiryTime
}

func (c *clientState) listAvoidedServers() []object.StoreID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.avoidExpiryTimes) == 0 {
		return nil
	}
	maps.DeleteFunc(c.avoidExpiryTimes, func(_ object.StoreID, expiryTime time.Time) bool { return time.Until(expiryTime) <= 0 })
	return slices.Collect(maps.Keys(c.avoidExpiryTimes))
}

// hasFault reports whether the client avoids store, or has recently failed on its mirror of file.
func (c *clientState) hasFault(file object.FileID, store object.StoreID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	return now.Before(c.faultExpiryTimes[mirrorKey{file, store}]) || now.Before(c.avoidExpiryTimes[store])
}

func (c *clientState) hasReachedLayoutLimit() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.fileByLayout) >= maxLayoutCount
}

func (c *clientState) listLayoutFiles() []object.FileID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.fileByLayout))
}

// layoutStateIDKind is the first byte of a layout stateid; its last 8 bytes are the layout's ID.
const layoutStateIDKind = 'L'

func makeStateID(layout *filestate.Layout) nfs4.StateID {
	stateID := nfs4.StateID{Sequence: layout.Sequence, Other: [12]byte{layoutStateIDKind}}
	binary.BigEndian.PutUint64(stateID.Other[4:], layout.ID)
	return stateID
}

// parseStateID returns the layout ID in stateID, or zero if it is no layout stateid.
func parseStateID(stateID nfs4.StateID) uint64 {
	if stateID.Other[0] != layoutStateIDKind {
		return 0
	}
	return binary.BigEndian.Uint64(stateID.Other[4:])
}

// findLayout returns client's layout if stateID names it. Any seqid that has been issued
// is accepted, but not zero (RFC 8881 section 12.5.5.2.1.4).
func findLayout(entry *filestate.Entry, client clientstate.Key, stateID nfs4.StateID) *filestate.Layout {
	layout := entry.Layouts[client]
	if layout != nil && layout.ID == parseStateID(stateID) && layout.HasIssued(stateID.Sequence) {
		return layout
	}
	return nil
}

// addLayout creates the layout state of client.
func (m *Manager) addLayout(entry *filestate.Entry, client clientstate.Key, id uint64) *filestate.Layout {
	if entry.Layouts == nil {
		entry.Layouts = map[clientstate.Key]*filestate.Layout{}
	}
	layout := &filestate.Layout{State: layoutstate.State{ID: id}, Sequence: 1}
	entry.Layouts[client] = layout
	state := m.getClient(client)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.fileByLayout[id] = entry.File.ID
	return layout
}

// removeLayout discards the layout state of client, if it has any. The caller ends its intent.
func (m *Manager) removeLayout(entry *filestate.Entry, client clientstate.Key) {
	layout := entry.Layouts[client]
	if layout == nil {
		return
	}
	delete(entry.Layouts, client)
	m.expireRevokedReservation(entry, client)
	m.removeIndirectGrant(entry, client)
	m.layoutRecords.DeleteLayout(client, entry.File.ID)
	if layout.Returned != nil {
		close(layout.Returned)
	}
	if layout.IsStale {
		m.staleLayouts.Delete(layoutKey{client, entry.File.ID})
		m.staleLayoutCount.Add(-1)
	}
	state := m.getClient(client)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	delete(state.fileByLayout, layout.ID)
}

// findLayoutFile returns the file of the layout that stateID names.
func (c *clientState) findLayoutFile(stateID nfs4.StateID) (file object.FileID, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, found = c.fileByLayout[parseStateID(stateID)]
	return file, found
}

// TestStateID returns nil if stateID names a layout of client that is not stale. The Go
// client thereby learns that no mirror of the layout has a write of a revoked writer.
func (m *Manager) TestStateID(client clientstate.Key, stateID nfs4.StateID) error {
	switch file, found := m.getClient(client).findLayoutFile(stateID); {
	case !found:
		return nfs4.ErrBadStateID
	case m.CheckAttributeAccess(client, file) != nil:
		return nfs4.ErrOldStateID // The recall of a stale layout has advanced its seqid.
	}
	return nil
}

// FreeStateID refuses, because a layout stateid exists only while its layout is held.
func (m *Manager) FreeStateID(client clientstate.Key, stateID nfs4.StateID) error {
	if _, found := m.getClient(client).findLayoutFile(stateID); !found {
		return nfs4.ErrBadStateID
	}
	return nfs4.ErrLocksHeld
}
