// Package delegation lets clients cache directories for a short time, and recalls
// that right before a change. See journal/fuse-caching.md.
package delegation

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// Duration is the life of a delegation, and so the longest delay of a change.
	// Every version of the server must wait this long after its start.
	Duration = 100 * time.Millisecond
	// refusalPeriod follows a recall, so that a shared directory is rarely delayed.
	refusalPeriod = 250 * time.Millisecond
	// SweepInterval is the time between two calls of RemoveExpired.
	SweepInterval = time.Second

	shardCount          = 64
	maxSubjectsPerShard = 4096
	// maxHolderCount bounds the recalls of one subject.
	maxHolderCount = 256
)

// Subject is what a delegation covers: the entry Name of Directory, or the
// attributes of Directory if Name is empty. The name "." stands for its permissions.
type Subject struct {
	Directory object.FileID
	Name      string
}

// RecallFunc returns nil once the client has stopped using its delegation.
type RecallFunc func(context.Context, clientstate.Key, Subject) error

// Table holds the delegations of one leadership term. It is safe for concurrent use.
//
// Invariant: from the return of BeginChange until EndChange, no other client
// holds a delegation of the subject, from this term or an earlier one. Nothing is
// durable, because the delegations of earlier terms expire within Duration.
type Table struct {
	recall RecallFunc
	// inheritedExpiry is the time at which the delegations of earlier terms have expired.
	inheritedExpiry time.Time
	shards          [shardCount]shard
}

type shard struct {
	mutex          sync.Mutex
	stateBySubject map[Subject]subjectState
}

type subjectState struct {
	holders      []holder
	changeCount  int
	refusedUntil time.Time
}

type holder struct {
	client    clientstate.Key
	expiresAt time.Time
}

// NewTable must be called after the previous leader has stopped answering.
func NewTable(recall RecallFunc) *Table {
	t := &Table{recall: recall, inheritedExpiry: time.Now().Add(Duration)}
	for index := range t.shards {
		t.shards[index].stateBySubject = make(map[Subject]subjectState)
	}
	return t
}

func (t *Table) lockShard(subject Subject) *shard {
	s := &t.shards[subject.Directory%shardCount]
	s.mutex.Lock()
	return s
}

// Grant reports whether client holds a delegation of subject for Duration from now.
func (t *Table) Grant(client clientstate.Key, subject Subject) bool {
	s := t.lockShard(subject)
	defer s.mutex.Unlock()
	state, exists := s.stateBySubject[subject]
	now := time.Now()
	if state.changeCount > 0 || now.Before(state.refusedUntil) || (!exists && len(s.stateBySubject) >= maxSubjectsPerShard) {
		return false
	}
	// If holders stays full, DeleteFunc has not modified it, so a refusal need not store it.
	state.holders = slices.DeleteFunc(state.holders, func(h holder) bool { return h.client == client || now.After(h.expiresAt) })
	if len(state.holders) == maxHolderCount {
		return false
	}
	state.holders = append(state.holders, holder{client, now.Add(Duration)})
	s.stateBySubject[subject] = state
	return true
}

// BeginChange waits, for at most Duration, until the delegations of other clients
// are returned or have expired. The caller must call EndChange.
func (t *Table) BeginChange(client clientstate.Key, subject Subject) {
	s := t.lockShard(subject)
	state, now := s.stateBySubject[subject], time.Now()
	var conflicts []holder
	for _, h := range state.holders {
		if h.client != client && !now.After(h.expiresAt) {
			conflicts, state.refusedUntil = append(conflicts, h), now.Add(refusalPeriod)
		}
	}
	state.changeCount++
	s.stateBySubject[subject] = state
	s.mutex.Unlock()

	if len(conflicts) > 0 {
		t.recallHolders(subject, conflicts)
	}
	time.Sleep(time.Until(t.inheritedExpiry))
}

// recallHolders removes a holder only after its recall, so that concurrent changes wait too.
func (t *Table) recallHolders(subject Subject, holders []holder) {
	var recalls sync.WaitGroup
	for _, recalled := range holders {
		recalls.Go(func() {
			ctx, cancel := context.WithDeadline(context.Background(), recalled.expiresAt)
			defer cancel()
			if t.recall(ctx, recalled.client, subject) != nil {
				<-ctx.Done()
			}
			s := t.lockShard(subject)
			defer s.mutex.Unlock()
			state := s.stateBySubject[subject]
			state.holders = slices.DeleteFunc(state.holders, func(h holder) bool { return h == recalled })
			s.stateBySubject[subject] = state
		})
	}
	recalls.Wait()
}

// EndChange follows BeginChange, once the change is visible or has failed.
func (t *Table) EndChange(subject Subject) {
	s := t.lockShard(subject)
	defer s.mutex.Unlock()
	state := s.stateBySubject[subject]
	if state.changeCount--; state.changeCount == 0 && len(state.holders) == 0 && state.refusedUntil.IsZero() {
		delete(s.stateBySubject, subject)
	} else {
		s.stateBySubject[subject] = state
	}
}

// RemoveExpired frees the subjects that have no holder, change or refusal.
func (t *Table) RemoveExpired() {
	now := time.Now()
	for index := range t.shards {
		s := &t.shards[index]
		s.mutex.Lock()
		maps.DeleteFunc(s.stateBySubject, func(_ Subject, state subjectState) bool {
			isHeld := slices.ContainsFunc(state.holders, func(h holder) bool { return !now.After(h.expiresAt) })
			return !isHeld && state.changeCount == 0 && now.After(state.refusedUntil)
		})
		s.mutex.Unlock()
	}
}
