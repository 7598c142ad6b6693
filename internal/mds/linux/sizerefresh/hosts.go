package sizerefresh

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// stepTimeout is how long a refresh delays the host's other requests while it awaits its own next one,
	// which never comes if the process is killed. An early end costs only a further reopen.
	stepTimeout = time.Second
	// maxEntryCount exceeds the operations that all hosts send within ReplyTimeout.
	maxEntryCount = 1 << 17
)

type hostFile struct {
	client clientstate.Key
	file   object.FileID
}

// recovery is a host's latest refresh.
type recovery struct {
	// file is zero once the host has received its lock.
	file object.FileID
	// stepTime is that of the latest refused LOCK, reopen or grant.
	stepTime time.Time
	// usedSlots is the set of the session slots on which a request has arrived since the latest reopen.
	usedSlots map[uint32]bool
	// slotCount exceeds each slot that was in use when the host sent the LOCK that it got.
	slotCount uint32
}

func (r recovery) isRunning(now time.Time) bool {
	return r.file != 0 && now.Sub(r.stepTime) < stepTimeout
}

// Hosts orders the refreshes of each host with its other requests. It is safe for concurrent use.
//
// Linux starts a recovery only when none of its requests is outstanding. A request that
// is not admitted must therefore be refused at once, and the host repeats it after the recovery.
type Hosts struct {
	mutex            sync.Mutex
	recoveryByClient map[clientstate.Key]recovery
	operationTimes   *lru.Map[hostFile, time.Time]
}

// NewHosts returns a table without hosts.
func NewHosts() *Hosts {
	return &Hosts{recoveryByClient: map[clientstate.Key]recovery{}, operationTimes: lru.NewMap[hostFile, time.Time](maxEntryCount)}
}

// AdmitBarrierOperation reports whether client may start an operation that sets a barrier on file, and if so records it.
// During a refresh it may not, because a new barrier could discard each further reopen.
func (h *Hosts) AdmitBarrierOperation(now time.Time, client clientstate.Key, file object.FileID) bool {
	if current := h.getRecovery(client); current.isRunning(now) && current.file == file {
		return false
	}
	h.RecordBarrierOperation(now, client, file)
	return true
}

// RecordBarrierOperation records that an admitted operation is still running.
func (h *Hosts) RecordBarrierOperation(now time.Time, client clientstate.Key, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operationTimes.Put(hostFile{client, file}, now, 1)
	if excess, isFound := h.operationTimes.FindExcess(); isFound {
		h.operationTimes.Remove(excess)
	}
}

// GetOperationTime returns Barriers.OperationTime.
func (h *Hosts) GetOperationTime(client clientstate.Key, file object.FileID) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.operationTimes.Peek(hostFile{client, file})
}

// AdmitRecovery reports whether client may be asked to reopen file, and if so records that.
// A host recovers one file at a time. After a restart in a recovery, it would not reclaim the opens and locks of the files that it had yet to begin.
func (h *Hosts) AdmitRecovery(now time.Time, client clientstate.Key, file object.FileID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := h.recoveryByClient[client]; current.isRunning(now) && current.file != file {
		return false
	}
	h.recoveryByClient[client] = recovery{file: file, stepTime: now}
	return true
}

// RecordReopen records that client has opened file again.
func (h *Hosts) RecordReopen(now time.Time, client clientstate.Key, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.recoveryByClient[client].file == file {
		h.recoveryByClient[client] = recovery{file: file, stepTime: now, usedSlots: map[uint32]bool{}}
	}
}

// EndRecovery records that client needs no further reopen of file. highestSlot is the sa_highest_slotid of its LOCK.
func (h *Hosts) EndRecovery(now time.Time, client clientstate.Key, file object.FileID, highestSlot uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := h.recoveryByClient[client]; current.file == file {
		h.recoveryByClient[client] = recovery{stepTime: now, usedSlots: current.usedSlots, slotCount: highestSlot + 1}
	}
}

// RecordOtherRecovery records that client is ending a recovery for which no LOCK waits. Its queued requests arrive within stepTimeout.
func (h *Hosts) RecordOtherRecovery(now time.Time, client clientstate.Key) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.recoveryByClient[client].isRunning(now) {
		h.recoveryByClient[client] = recovery{stepTime: now.Add(stepTimeout)}
	}
}

// RecordRequest reports whether a request of client that has arrived on slot may have waited for a recovery.
// Such a request gets its slot when the recovery ends, before the LOCK is repeated, but can arrive after that.
func (h *Hosts) RecordRequest(arrivalTime time.Time, client clientstate.Key, slot uint32) (mayHaveWaited bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.recoveryByClient[client]
	if current.usedSlots != nil && !current.usedSlots[slot] {
		current.usedSlots[slot] = true
		mayHaveWaited = current.file != 0 || slot < current.slotCount
	}
	return mayHaveWaited || current.isRunning(arrivalTime) || arrivalTime.Before(current.stepTime)
}

// RemoveHost follows the last request of client.
func (h *Hosts) RemoveHost(client clientstate.Key) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.recoveryByClient, client)
}

func (h *Hosts) getRecovery(client clientstate.Key) recovery {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.recoveryByClient[client]
}
