package ds

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// admission is the authority that one Admit call established.
type admission struct {
	term uint64
	// ctx ends when the next admission replaces this one.
	ctx    context.Context
	cancel context.CancelFunc
	// changes counts the running calls that change objects.
	changes sync.WaitGroup
}

// admissionGate decides which term may control the DS.
//
// Once admitTerm has returned, no call that an earlier admission accepted
// changes an object. Only admitTerm waits for the disk.
// Lock order: admitMutex, then mutex.
type admissionGate struct {
	boot  object.BootID
	state *stateKeeper

	admitMutex sync.Mutex
	// mutex makes a check and its count in admission.changes atomic with respect to a change of current.
	mutex   sync.Mutex
	current atomic.Pointer[admission] // nil until the first admission of this run
}

func (g *admissionGate) isAdmitted() bool { return g.current.Load() != nil }

func (g *admissionGate) admitTerm(request control.AdmitRequest) error {
	err := g.checkBoot(request.Boot)
	if err != nil {
		return err
	}
	g.admitMutex.Lock()
	defer g.admitMutex.Unlock()
	if g.state.changeState(func(state *serviceState) { err = state.applyAdmission(request) }); err != nil {
		return err
	}
	if err := g.state.saveState(); err != nil {
		return err
	}
	next := &admission{term: request.History.Term}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	g.mutex.Lock()
	previous := g.current.Swap(next)
	g.mutex.Unlock()
	if previous != nil {
		previous.cancel()
		previous.changes.Wait()
	}
	return nil
}

func (g *admissionGate) checkBoot(boot object.BootID) error {
	if boot != g.boot {
		return fmt.Errorf("boot %#x, current boot %#x: %w", boot, g.boot, control.ErrWrongBoot)
	}
	return nil
}

// checkHeader returns nil if header belongs to the current admission.
func (g *admissionGate) checkHeader(header control.Header) error {
	if err := g.checkBoot(header.Boot); err != nil {
		return err
	}
	if current := g.current.Load(); current != nil && header.Term == current.term {
		return nil
	}
	code, knownTerm := control.ErrNotAdmitted, g.state.getDurableState().history.Term
	if header.Term < knownTerm {
		code = control.ErrDeposed
	}
	return fmt.Errorf("term %d, last admitted term %d: %w", header.Term, knownTerm, code)
}

// beginChange checks header and registers a call that changes objects. The
// returned context also ends with the admission. The caller must call end.
func (g *admissionGate) beginChange(ctx context.Context, header control.Header) (_ context.Context, end func(), _ error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.checkHeader(header); err != nil {
		return nil, nil, err
	}
	current := g.current.Load()
	current.changes.Add(1)
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(current.ctx, func() { cancel(control.ErrInterrupted) })
	return ctx, func() {
		stop()
		cancel(nil)
		current.changes.Done()
	}, nil
}
