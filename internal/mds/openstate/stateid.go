package openstate

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The first byte of a stateid's opaque field is its kind, and the last eight
// are a serial number that is unique across restarts.
const (
	kindOpen byte = 'O'
	kindLock byte = 'K'
)

type stateKey = [12]byte

// clientIndex finds the files in which one client has state.
type clientIndex struct {
	mutex            sync.Mutex
	fileByStateKey   map[stateKey]object.FileID
	unreclaimedFiles []object.FileID
	// lockCount is the number of locked ranges. It needs no mutex.
	lockCount atomic.Int64
	// reclaimPhase is a ReclaimPhase.
	reclaimPhase, completedReclaimCount atomic.Int32
}

func (t *Table) findIndex(client clientstate.Key) *clientIndex {
	value, _ := t.indexByClient.Load(client)
	index, _ := value.(*clientIndex)
	return index
}

func (t *Table) ensureIndex(client clientstate.Key) *clientIndex {
	if index := t.findIndex(client); index != nil {
		return index
	}
	t.indexByClient.LoadOrStore(client, &clientIndex{fileByStateKey: make(map[stateKey]object.FileID)})
	return t.findIndex(client)
}

// CountState returns the number of the stateids and locked ranges of client.
func (t *Table) CountState(client clientstate.Key) int {
	if index := t.findIndex(client); index != nil {
		return index.countStateIDs() + int(index.lockCount.Load())
	}
	return 0
}

func (i *clientIndex) countStateIDs() int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.fileByStateKey)
}

func (i *clientIndex) collectFiles() map[object.FileID]struct{} {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	files := make(map[object.FileID]struct{}, len(i.fileByStateKey))
	for _, id := range i.fileByStateKey {
		files[id] = struct{}{}
	}
	return files
}

func (i *clientIndex) takeUnreclaimedFiles() []object.FileID {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	files := i.unreclaimedFiles
	i.unreclaimedFiles = nil
	return files
}

// allocateStateID returns a new stateid whose sequence number is still 0.
func (t *Table) allocateStateID(client clientstate.Key, id object.FileID, kind byte) (nfs4.StateID, error) {
	index := t.ensureIndex(client)
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if len(index.fileByStateKey) >= MaxStateIDCount {
		return nfs4.StateID{}, nfs4.ErrNoSpc
	}
	key := stateKey{kind}
	binary.BigEndian.PutUint64(key[4:], t.leader.AllocateID())
	index.fileByStateKey[key] = id
	return nfs4.StateID{Other: key}, nil
}

func (t *Table) releaseStateID(client clientstate.Key, stateID nfs4.StateID) {
	index := t.findIndex(client)
	index.mutex.Lock()
	defer index.mutex.Unlock()
	delete(index.fileByStateKey, stateID.Other)
}

// lockFileOfStateID locks the file that stateID belongs to.
func (t *Table) lockFileOfStateID(client clientstate.Key, stateID nfs4.StateID) (*file, error) {
	index := t.findIndex(client)
	if index == nil {
		return nil, nfs4.ErrBadStateID
	}
	index.mutex.Lock()
	id, found := index.fileByStateKey[stateID.Other]
	index.mutex.Unlock()
	if !found {
		return nil, nfs4.ErrBadStateID
	}
	return t.lockFile(id), nil
}

// advanceSequence increments the sequence number, skipping the reserved value 0.
func advanceSequence(stateID *nfs4.StateID) nfs4.StateID {
	stateID.Sequence = max(stateID.Sequence+1, 1)
	return *stateID
}

// checkSequence applies RFC 8881 section 8.2.2, where 0 means the current value.
func checkSequence(presented, current nfs4.StateID) error {
	switch distance := int32(presented.Sequence - current.Sequence); {
	case presented.Sequence == 0 || distance == 0:
		return nil
	case distance < 0:
		return nfs4.ErrOldStateID
	default:
		return nfs4.ErrBadStateID
	}
}

func (f *file) findOpen(client clientstate.Key, stateID nfs4.StateID) (*holder, *open, error) {
	if h := f.holderByClient[client]; h != nil {
		for _, o := range h.opens {
			if o.stateID.Other == stateID.Other {
				return h, o, checkSequence(stateID, o.stateID)
			}
		}
	}
	return nil, nil, nfs4.ErrBadStateID
}

func (f *file) findLockOwner(client clientstate.Key, stateID nfs4.StateID) (*holder, *lockOwner, error) {
	if h := f.holderByClient[client]; h != nil {
		for _, owner := range h.lockOwners {
			if owner.stateID.Other == stateID.Other {
				return h, owner, checkSequence(stateID, owner.stateID)
			}
		}
	}
	return nil, nil, nfs4.ErrBadStateID
}

// resolveOpen returns the open behind an open stateid or a lock stateid.
func (f *file) resolveOpen(client clientstate.Key, stateID nfs4.StateID) (*open, error) {
	if stateID.Other[0] != kindLock {
		_, o, err := f.findOpen(client, stateID)
		return o, err
	}
	_, owner, err := f.findLockOwner(client, stateID)
	if err != nil {
		return nil, err
	}
	return owner.open, nil
}

// TestStateID returns nil if stateID is a valid open or lock stateid of client.
func (t *Table) TestStateID(client clientstate.Key, stateID nfs4.StateID) error {
	f, err := t.lockFileOfStateID(client, stateID)
	if err != nil {
		return err
	}
	defer t.unlockFile(f)
	o, err := f.resolveOpen(client, stateID)
	if o != nil && o.isReopenRequested && stateID.Other == o.stateID.Other {
		return nfs4.ErrBadStateID
	}
	return err
}

// FreeStateID frees a lock stateid that holds no lock (RFC 8881 section 18.38).
func (t *Table) FreeStateID(client clientstate.Key, stateID nfs4.StateID) error {
	f, err := t.lockFileOfStateID(client, stateID)
	if err != nil {
		return err
	}
	defer t.unlockFile(f)
	if _, err := f.resolveOpen(client, stateID); err != nil {
		return err
	}
	h, owner, err := f.findLockOwner(client, stateID)
	if err != nil || len(owner.locks) > 0 {
		return nfs4.ErrLocksHeld // Only CLOSE frees an open stateid.
	}
	t.removeLockOwners(h, func(candidate *lockOwner) bool { return candidate == owner })
	return nil
}

func (t *Table) removeLockOwners(h *holder, matches func(*lockOwner) bool) {
	h.lockOwners = slices.DeleteFunc(h.lockOwners, func(owner *lockOwner) bool {
		if !matches(owner) {
			return false
		}
		t.releaseStateID(h.client, owner.stateID)
		owner.locks = nil // A precedence may still list it.
		return true
	})
}
