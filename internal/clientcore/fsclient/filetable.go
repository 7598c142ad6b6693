package fsclient

import (
	"maps"
	"slices"
	"sync"
)

// releaseHistoryLength is the number of recent releases that a fileTable remembers.
const releaseHistoryLength = 1024

// fileTable holds the state of every open file. A fileState's mutex may be held
// when calling it.
//
// It also remembers which files recently had their layouts released. The client
// learns which file an OPEN or LOOKUP refers to only from the reply, so this is
// how it detects a release that raced with that request.
type fileTable struct {
	mutex         sync.RWMutex
	stateByHandle map[Handle]*fileState
	// releases is a ring: release number n is at index n % releaseHistoryLength.
	releases     []Handle
	releaseClock uint64
}

func (t *fileTable) find(handle Handle) *fileState {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.stateByHandle[handle]
}

// lockState returns the locked state of handle, creating it if necessary.
func (t *fileTable) lockState(client *Client, handle Handle) *fileState {
	for {
		t.mutex.Lock()
		state := t.stateByHandle[handle]
		if state == nil {
			if t.stateByHandle == nil {
				t.stateByHandle = make(map[Handle]*fileState)
			}
			state = newFileState(client, handle)
			t.stateByHandle[handle] = state
		}
		t.mutex.Unlock()

		state.mutex.Lock()
		if !state.isRemoved {
			return state
		}
		state.mutex.Unlock()
	}
}

func (t *fileTable) remove(handle Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.stateByHandle, handle)
}

func (t *fileTable) list() []*fileState {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.stateByHandle))
}

func (t *fileTable) listOpenFiles() []*File {
	var files []*File
	for _, state := range t.list() {
		state.mutex.Lock()
		files = append(files, state.opens...)
		state.mutex.Unlock()
	}
	return files
}

func (t *fileTable) recordRelease(handle Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.releases) < releaseHistoryLength {
		t.releases = append(t.releases, handle)
	} else {
		t.releases[t.releaseClock%releaseHistoryLength] = handle
	}
	t.releaseClock++
}

func (t *fileTable) getReleaseClock() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.releaseClock
}

// wasReleasedSince reports whether handle may have been released after getReleaseClock returned clock.
func (t *fileTable) wasReleasedSince(handle Handle, clock uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.releaseClock-clock > releaseHistoryLength {
		return true
	}
	for ; clock < t.releaseClock; clock++ {
		if t.releases[clock%releaseHistoryLength] == handle {
			return true
		}
	}
	return false
}
