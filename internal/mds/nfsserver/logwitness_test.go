package nfsserver

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

var errReplyHeld = errors.New("the reply is held")

// silentWitnesses have failed, but the server has not noticed that, so they hold every reply until the test ends.
type silentWitnesses struct {
	// beforeChange runs between the admission of a change and its execution.
	beforeChange func()
	// outcomes receives errReplyHeld or the status of each request.
	outcomes chan error
	isEnded  <-chan struct{}
}

func (w *silentWitnesses) AcceptsChanges() bool { w.beforeChange(); return true }
func (w *silentWitnesses) HasSpareDomain() bool { return false }

func (w *silentWitnesses) RunAfterWitnessed(_ bool, run func(error)) {
	w.outcomes <- errReplyHeld
	go func() { <-w.isEnded; run(metastore.ErrNotLeader) }()
}

func connectBesideSilentWitnesses(t *testing.T) (*testClient, *silentWitnesses) {
	server := newTestServer(t)
	witnesses := &silentWitnesses{beforeChange: func() {}, outcomes: make(chan error, 2*testChannel.MaxRequests), isEnded: t.Context().Done()}
	server.logWitnesses = witnesses
	client := server.newClient("client")
	client.createSession()
	client.completeReclaim()
	client.createSession() // All its slots are unused.
	return client, witnesses
}

// startMkdir sends the first request of a slot, or its retry.
func (w *silentWitnesses) startMkdir(client *testClient, slotID uint32) {
	w.startChange(client, slotID, newOperation(&nfs4.CreateArgs{Type: nfs4.TypeDirectory, Name: fmt.Sprint(slotID)}, new(nfs4.CreateResult)))
}

// startChange is startMkdir for any change of the root directory.
func (w *silentWitnesses) startChange(client *testClient, slotID uint32, change nfs4.Operation) {
	sender := *client
	go func() {
		status, err := sender.trySend(
			newOperation(&nfs4.SequenceArgs{SessionID: sender.sessionID, SlotID: slotID, SequenceID: 1, CacheThis: true}, new(nfs4.SequenceResult)),
			putFile(namespace.RootID), change)
		if err == nil {
			w.outcomes <- status
		}
	}()
}

func TestConcurrentChangesHoldAtMostHalfOfTheSlots(t *testing.T) {
	client, witnesses := connectBesideSilentWitnesses(t)
	slotCount := int(testChannel.MaxRequests)
	var arrivals sync.WaitGroup
	arrivals.Add(slotCount)
	witnesses.beforeChange = func() { arrivals.Done(); arrivals.Wait() }
	for slotID := range testChannel.MaxRequests {
		witnesses.startMkdir(client, slotID)
	}
	countByOutcome := map[error]int{}
	for range slotCount {
		countByOutcome[<-witnesses.outcomes]++
	}
	require.Equal(t, map[error]int{errReplyHeld: slotCount / 2, nfs4.ErrDelay: slotCount / 2}, countByOutcome)
}

func TestReconnectionHoldsNoFurtherSlots(t *testing.T) {
	refusedSlotID := testChannel.MaxRequests / 2
	for name, test := range map[string]struct {
		slotID   uint32
		expected error
	}{
		"the retry of a held change is held":       {0, errReplyHeld},
		"the retry of a refused change is refused": {refusedSlotID, nfs4.ErrDelay},
		"a new change is refused":                  {refusedSlotID + 1, nfs4.ErrDelay},
	} {
		t.Run(name, func(t *testing.T) {
			client, witnesses := connectBesideSilentWitnesses(t)
			for slotID := range refusedSlotID {
				witnesses.startMkdir(client, slotID)
				require.Equal(t, errReplyHeld, <-witnesses.outcomes)
			}
			witnesses.startMkdir(client, refusedSlotID)
			require.Equal(t, nfs4.ErrDelay, <-witnesses.outcomes)

			client.dial()
			witnesses.startMkdir(client, test.slotID)
			require.Equal(t, test.expected, <-witnesses.outcomes)
		})
	}
}

func TestWaitingAttributeChangesBlockNoMkdir(t *testing.T) {
	client, witnesses := connectBesideSilentWitnesses(t)
	lastSlotID := testChannel.MaxRequests - 1
	waitEnds := make(chan (<-chan struct{}))
	witnesses.beforeChange = func() { <-<-waitEnds }
	for slotID := range lastSlotID {
		witnesses.startChange(client, slotID, newOperation(&nfs4.SetAttrArgs{}, new(nfs4.SetAttrResult)))
		waitEnds <- t.Context().Done()
	}
	witnesses.startMkdir(client, lastSlotID)
	ended := make(chan struct{})
	close(ended)
	waitEnds <- ended
	require.Equal(t, errReplyHeld, <-witnesses.outcomes)
}
