package metastore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// witnessTimeout limits one call to a witness, which includes a sync of its disk.
const witnessTimeout = 3 * time.Second

// witnessSetKey holds the witnessSet as JSON.
const witnessSetKey = minimumKey + "witnesses"

// Witness is a server that stores a witness.Record for the members.
type Witness struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// FailureDomain is empty for a witness that fails alone.
	FailureDomain string `json:"failure_domain,omitempty"`
}

// WitnessCall merges update into the record of target, and returns the result once it is durable.
type WitnessCall func(ctx context.Context, target Witness, update witness.Record) (witness.Record, error)

// witnessSet has quorums such that every read includes a witness of every earlier write. A write
// needs at most half of a large set, so that the loss of one room of two stops no commit. The
// empty set accepts every write and no read, so without witnesses no member is ever certified.
type witnessSet []Witness

func (s witnessSet) getWriteQuorum() int {
	if len(s) <= 2 {
		return min(len(s), 1)
	}
	return max(2, len(s)/2)
}

func (s witnessSet) getReadQuorum() int { return len(s) - s.getWriteQuorum() + 1 }

// callQuorum sends update to every witness, and returns the merged records of the first
// quorum that answer. The other calls continue, so that a write reaches as many as possible.
func (s witnessSet) callQuorum(ctx context.Context, call WitnessCall, update witness.Record, quorum int) (witness.Record, error) {
	type result struct {
		record witness.Record
		err    error
	}
	results := make(chan result, len(s))
	for _, target := range s {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
			defer cancel()
			record, err := call(ctx, target, update)
			results <- result{record, err}
		}()
	}
	merged := update
	lastErr := errors.New("none has been selected yet")
	for successCount, failureCount := 0, 0; successCount < quorum; {
		if len(s)-failureCount < quorum {
			return merged, fmt.Errorf("%d of %d witness data servers must answer: %w", quorum, len(s), lastErr)
		}
		if received := <-results; received.err == nil {
			merged = merged.Merge(received.record)
			successCount++
		} else {
			lastErr = received.err
			failureCount++
		}
	}
	return merged, nil
}

// loadWitnessSets returns the applied witness set and every later one in the log. The member
// cannot know which of them is the latest committed one, so it needs a quorum of each.
func (n *node) loadWitnessSets() ([]witnessSet, error) {
	applied := n.applier.applied.getValue()
	entries, err := n.index.readEntries(applied.id.Index+1, n.lastID.Index+1, math.MaxUint64)
	if err != nil {
		return nil, fmt.Errorf("read the log after index %d: %w", applied.id.Index, err)
	}
	sets := make([]witnessSet, 1)
	value, found, err := applied.database.getValue([]byte(witnessSetKey))
	if found {
		err = json.Unmarshal(value, &sets[0])
	}
	for _, entry := range entries {
		for data := entry.Data; len(data) > 0 && err == nil; {
			var decoded write
			if decoded, data, err = decodeWrite(data); string(decoded.key) == witnessSetKey {
				sets = append(sets, nil)
				err = json.Unmarshal(decoded.value, &sets[len(sets)-1])
			}
		}
	}
	return sets, err
}

// witnessWriter writes the records of one term, from the campaign to the end of the leadership.
//
// Invariant: sets includes every witness set that is, or can become, the latest committed one,
// and a write quorum of each holds every record whose write has succeeded.
type witnessWriter struct {
	call  WitnessCall
	mutex sync.Mutex
	sets  []witnessSet
	// record is the merge of all writes, failed ones included.
	record witness.Record

	// latestSet is the last of sets, and failedIDs has the witnesses whose latest call has failed. Neither needs mutex.
	latestSet atomic.Pointer[witnessSet]
	failedIDs sync.Map
}

func newWitnessWriter(call WitnessCall, sets []witnessSet, lineageID uint64) *witnessWriter {
	w := &witnessWriter{sets: sets, record: witness.Record{LineageID: lineageID}}
	w.latestSet.Store(new(sets[len(sets)-1]))
	w.call = func(ctx context.Context, target Witness, update witness.Record) (witness.Record, error) {
		merged, err := call(ctx, target, update)
		if err != nil {
			w.failedIDs.Store(target.ID, true)
		} else {
			w.failedIDs.Delete(target.ID)
		}
		return merged, err
	}
	return w
}

// hasSpareWitness reports whether a write is expected to succeed after the loss of any one failure domain.
func (w *witnessWriter) hasSpareWitness() bool {
	set, workingCount, largestCount := *w.latestSet.Load(), 0, 1
	countByDomain := map[string]int{}
	for _, target := range set {
		if _, hasFailed := w.failedIDs.Load(target.ID); hasFailed {
			continue
		}
		if workingCount++; target.FailureDomain != "" {
			countByDomain[target.FailureDomain]++
			largestCount = max(largestCount, countByDomain[target.FailureDomain])
		}
	}
	return workingCount-largestCount >= set.getWriteQuorum()
}

// writeRecord returns the highest ElectionTerm of the witnesses that formed its quorums.
func (w *witnessWriter) writeRecord(ctx context.Context, update witness.Record) (electionTerm uint64, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.record = w.record.Merge(update)
	for _, set := range w.sets {
		merged, err := set.callQuorum(ctx, w.call, w.record, set.getWriteQuorum())
		if err != nil {
			return 0, err
		}
		electionTerm = max(electionTerm, merged.ElectionTerm)
	}
	return electionTerm, nil
}

// addSet copies the record to set, and includes set in all later writes.
func (w *witnessWriter) addSet(ctx context.Context, set witnessSet) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, err := set.callQuorum(ctx, w.call, w.record, set.getWriteQuorum())
	if err == nil {
		w.sets = append(w.sets, set)
		w.latestSet.Store(&set)
	}
	return err
}

func (w *witnessWriter) removeEarlierSets() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sets = w.sets[len(w.sets)-1:]
}

// SetWitnesses durably replaces the witnesses. It does nothing with one member. Calls must not be concurrent.
func (l *Leader) SetWitnesses(ctx context.Context, witnesses []Witness) error {
	if l.witnesses == nil {
		return nil
	}
	value, err := json.Marshal(witnesses)
	if err != nil {
		return err
	}
	if err := l.witnesses.addSet(ctx, witnesses); err != nil {
		return err
	}
	var batch Batch
	batch.Set([]byte(witnessSetKey), value)
	l.Submit(&batch)
	if err := l.WaitDurable(ctx); err != nil {
		return err
	}
	l.witnesses.removeEarlierSets()
	return nil
}

// RefreshWitnesses repeats the latest record, which replaces one that a witness has found damaged.
func (l *Leader) RefreshWitnesses(ctx context.Context) error {
	if l.witnesses == nil {
		return nil
	}
	_, err := l.witnesses.writeRecord(ctx, witness.Record{})
	return err
}

// HasWitnessQuorum reports whether two members can elect a leader and commit
// with only the committed witnesses for which isAvailable is true.
func (l *Leader) HasWitnessQuorum(isAvailable func(Witness) bool) (bool, error) {
	var set witnessSet
	value, found, err := l.Get([]byte(witnessSetKey))
	if found {
		err = json.Unmarshal(value, &set)
	}
	availableCount := 0
	for _, candidate := range set {
		if isAvailable(candidate) {
			availableCount++
		}
	}
	return availableCount >= set.getWriteQuorum(), err
}

// startWitnessTask runs task on its own goroutine, and then finish on the node goroutine.
func (n *node) startWitnessTask(task func(context.Context) error, finish func(error)) {
	n.supervisor.startTask(func(ctx context.Context) error {
		err := task(ctx)
		if err != nil && ctx.Err() == nil {
			n.witnessWarningLimit.Do(func() { n.logger.Warn("all three metadata members are required", "reason", err) })
		}
		n.postEvent(func() { finish(err) })
		return nil
	})
}
