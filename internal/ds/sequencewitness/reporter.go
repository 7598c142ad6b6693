// Package sequencewitness records the sequence number of a data server on other data servers.
//
// Linux sends the metadata server no receipts, and after fdatasync nothing at all. Without a
// record elsewhere, a disk that has lost its last acknowledged write could not be told from one
// that lost power just before that write. The metadata server takes the record only if the
// witnesses do not, so that Linux hosts keep saving data while it is down. model/sequence_witness.pml checks the rules.
package sequencewitness

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// fallbackDelay is how long writes wait for a quorum before the metadata server is asked too.
	fallbackDelay = 50 * time.Millisecond
	// stallTimeout is that of AssignmentReply.IsStalled.
	stallTimeout = time.Second
	// callTimeout ends the connection to a witness whose host has lost power.
	callTimeout = 5 * time.Second
	retryDelay  = 100 * time.Millisecond
)

// Subject is the store whose sequence number a Reporter sends.
type Subject interface {
	GetID() object.StoreID
	// GetSequence returns the durable sequence number.
	GetSequence() uint64
}

// Reporter sends the sequence number of one run of a store to its witnesses. It is safe for concurrent use.
type Reporter struct {
	subject   Subject
	tlsConfig *tls.Config
	senders   sync.WaitGroup

	// mutex guards the following fields and those of every witnessSet. changed signals each change of them.
	mutex   sync.Mutex
	changed sync.Cond
	epoch   object.Epoch
	current *witnessSet
	// requiredSequence is the highest that a write has waited for, and confirmedSequence the highest that the metadata server has.
	requiredSequence, confirmedSequence uint64
	// hasFallback is false under a metadata server of the previous release, which records no sequence number on request.
	hasFallback bool
	// These are serials of NFS connections: the latest, the highest in an AwaitContact, and the latest
	// before a call that the metadata server sends only on the connection of an admission.
	latestSerial, awaitedSerial, contactSerial uint64
}

// witnessSet is the state of one assignment.
type witnessSet struct {
	witnesses []control.SequenceWitness
	cancel    context.CancelFunc
	// recordedSequences is parallel to witnesses.
	recordedSequences [control.SequenceWitnessCount]uint64
	// progressTime is when the quorum last advanced, or began to lag behind Reporter.requiredSequence.
	progressTime time.Time
}

func (s *witnessSet) getQuorumSequence() uint64 {
	sorted := s.recordedSequences
	slices.Sort(sorted[:])
	return sorted[len(sorted)-control.SequenceWriteQuorum]
}

func (r *Reporter) isQuorumLagging() bool { return r.current.getQuorumSequence() < r.requiredSequence }

// NewReporter returns a Reporter without witnesses.
func NewReporter(subject Subject, tlsConfig *tls.Config) *Reporter {
	r := &Reporter{subject: subject, tlsConfig: tlsConfig, current: &witnessSet{cancel: func() {}}}
	r.changed.L = &r.mutex
	return r
}

// Close ends all calls to the witnesses. No other method may be running.
func (r *Reporter) Close() {
	r.current.cancel()
	r.senders.Wait()
}

// AssignWitnesses applies assignment. Waiting writes move to the new witnesses.
func (r *Reporter) AssignWitnesses(assignment control.WitnessAssignment) (control.AssignmentReply, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if assignment.Epoch < r.epoch {
		return control.AssignmentReply{}, fmt.Errorf("assignment epoch %d, latest epoch %d: %w", assignment.Epoch, r.epoch, control.ErrStale)
	}
	r.epoch = assignment.Epoch
	r.recordContact()
	isSameStore := func(a, b control.SequenceWitness) bool { return a.Store == b.Store }
	if !slices.EqualFunc(r.current.witnesses, assignment.Witnesses, isSameStore) {
		r.current.cancel()
		ctx, cancel := context.WithCancel(context.Background())
		set := &witnessSet{cancel: cancel, progressTime: time.Now()}
		for index := range assignment.Witnesses {
			r.senders.Go(func() { r.runSender(ctx, set, index) })
		}
		r.current = set
		r.changed.Broadcast()
	}
	r.current.witnesses = assignment.Witnesses
	isStalled := r.isQuorumLagging() && time.Since(r.current.progressTime) > stallTimeout
	return control.AssignmentReply{Sequence: r.subject.GetSequence(), IsStalled: isStalled}, nil
}

// AwaitRecord returns nil once the writes that were durable at its call may be acknowledged.
func (r *Reporter) AwaitRecord(ctx context.Context) error {
	sequence := r.subject.GetSequence()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isQuorumLagging() {
		r.current.progressTime = time.Now()
	}
	if sequence > r.requiredSequence {
		r.requiredSequence = sequence
		r.changed.Broadcast()
	}
	return r.waitUntil(ctx, func() bool {
		return max(r.current.getQuorumSequence(), r.confirmedSequence) >= sequence || len(r.current.witnesses) == 0 && !r.hasFallback
	})
}

// ConfirmSequence implements control.Client.ConfirmSequence.
func (r *Reporter) ConfirmSequence(sequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.confirmedSequence, r.hasFallback = max(r.confirmedSequence, sequence), true
	r.changed.Broadcast()
}

// AwaitUnrecordedSequence returns a sequence number that writes wait for, once there are no witnesses or they are late.
// It also returns for AwaitContact, because the metadata server then repeats its call.
func (r *Reporter) AwaitUnrecordedSequence(ctx context.Context) (uint64, error) {
	r.mutex.Lock()
	r.recordContact()
	r.mutex.Unlock()
	for {
		r.mutex.Lock()
		err := r.waitUntil(ctx, func() bool {
			return r.isContactAwaited() || r.isQuorumLagging() && r.confirmedSequence < r.requiredSequence
		})
		sequence, isUrgent := r.requiredSequence, len(r.current.witnesses) == 0 || r.isContactAwaited()
		delay := fallbackDelay - time.Since(r.current.progressTime)
		r.mutex.Unlock()
		if err != nil || isUrgent || delay <= 0 {
			return sequence, err
		}
		contexttime.Sleep(ctx, delay)
	}
}

// waitUntil needs r.mutex.
func (r *Reporter) waitUntil(ctx context.Context, condition func() bool) error {
	defer context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.changed.Broadcast()
	})()
	for ctx.Err() == nil && !condition() {
		r.changed.Wait()
	}
	return ctx.Err()
}

// runSender keeps at most one call to the witness at index in flight, so concurrent writes share its sync.
func (r *Reporter) runSender(ctx context.Context, set *witnessSet, index int) {
	for {
		witness, _, err := r.awaitUpdate(ctx, set, index)
		if err != nil {
			return
		}
		dialContext, cancel := context.WithTimeout(ctx, callTimeout)
		client, err := control.Dial(dialContext, witness.Address, r.tlsConfig)
		cancel()
		if err == nil {
			for err == nil {
				err = r.sendUpdate(ctx, set, index, client)
			}
			client.Close()
		}
		contexttime.Sleep(ctx, retryDelay)
	}
}

// awaitUpdate returns the witness at index, and the required sequence number once that witness lacks it.
func (r *Reporter) awaitUpdate(ctx context.Context, set *witnessSet, index int) (control.SequenceWitness, uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.waitUntil(ctx, func() bool { return set.recordedSequences[index] < r.requiredSequence })
	return set.witnesses[index], r.requiredSequence, err
}

func (r *Reporter) sendUpdate(ctx context.Context, set *witnessSet, index int, client *control.Client) error {
	witness, sequence, err := r.awaitUpdate(ctx, set, index)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := client.MergeSequence(ctx, control.SequenceRecord{Witness: witness.Store, Subject: r.subject.GetID(), Sequence: sequence}); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousSequence := set.getQuorumSequence()
	set.recordedSequences[index] = sequence
	if set.getQuorumSequence() > previousSequence {
		set.progressTime = time.Now()
		r.changed.Broadcast()
	}
	return nil
}
