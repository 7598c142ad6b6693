package nfs4client

import "sync"

// sparedSlotDivisor selects the part of the ordinary slots that one user must leave to the others.
const sparedSlotDivisor = 8

// userShares limits the ordinary slots of each user of a slotTable. Slots are granted in FIFO order, so
// a user with thousands of threads, or with requests that wait for recalls, would otherwise delay all others.
type userShares struct {
	// tokensByUser holds a chan struct{} for each user ID. A request puts a token into it before it
	// asks for a slot, and takes one after it has released the slot.
	tokensByUser sync.Map
}

func (s *userShares) getTokens(user uint32, slotCount int) chan struct{} {
	tokens, found := s.tokensByUser.Load(user)
	if !found {
		tokens, _ = s.tokensByUser.LoadOrStore(user, make(chan struct{}, slotCount-slotCount/sparedSlotDivisor))
	}
	return tokens.(chan struct{})
}
