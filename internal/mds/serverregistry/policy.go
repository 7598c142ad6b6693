package serverregistry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	policyCheckInterval = time.Second
	policyRetryInterval = 50 * time.Millisecond
	policySaveTimeout   = 5 * time.Second
)

// PolicySource provides the current control.AccessPolicy.
type PolicySource interface {
	GetPolicyVersion() uint64
	EncodePolicy(context.Context) (control.AccessPolicy, error)
}

// PolicyReplicator keeps a copy of the access policy on every data server.
type PolicyReplicator struct {
	registry *Registry
	source   PolicySource

	// mutex serializes the transfers.
	mutex           sync.Mutex
	transferByStore map[object.StoreID]policyTransfer
}

// policyTransfer holds only for one connection, because a server can return with an older disk.
type policyTransfer struct {
	connection *connection
	version    uint64
}

// NewPolicyReplicator returns a replicator that is idle until Run or SavePolicy is called.
func (r *Registry) NewPolicyReplicator(source PolicySource) *PolicyReplicator {
	return &PolicyReplicator{registry: r, source: source, transferByStore: map[object.StoreID]policyTransfer{}}
}

// Run updates the servers that join or return, until the term ends.
func (p *PolicyReplicator) Run() {
	for ctx := p.registry.ctx; ctx.Err() == nil; {
		_ = p.sendPolicy(ctx) // The next iteration repeats a failed transfer.
		contexttime.Sleep(ctx, policyCheckInterval)
	}
}

// SavePolicy is sendPolicy, but waits up to policySaveTimeout for a server that is connecting.
func (p *PolicyReplicator) SavePolicy(ctx context.Context) error {
	for deadline := time.Now().Add(policySaveTimeout); ; {
		if err := p.sendPolicy(ctx); err == nil || time.Now().After(deadline) || !contexttime.Sleep(ctx, policyRetryInterval) {
			return err
		}
	}
}

// sendPolicy sends the policy to the servers that are up and lack it. It fails if the cluster has servers, and none has saved it.
func (p *PolicyReplicator) sendPolicy(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	version, views := p.source.GetPolicyVersion(), p.registry.ListViews()
	if version == 0 || len(views) == 0 {
		return nil
	}
	isCurrent := func(view *View) bool {
		return p.transferByStore[view.Store] == policyTransfer{view.connection, version}
	}
	outdated := slices.DeleteFunc(slices.Clone(views), func(view *View) bool { return view.connection == nil || isCurrent(view) })
	failures := make([]error, len(outdated))
	if len(outdated) > 0 {
		policy, err := p.source.EncodePolicy(ctx)
		if err != nil {
			return err
		}
		version = policy.Version
		ctx, cancel := context.WithTimeout(ctx, policySaveTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for index, view := range outdated {
			calls.Go(func() { failures[index] = view.connection.SavePolicy(ctx, view.connection.header, policy) })
		}
		calls.Wait()
	}
	for index, view := range outdated {
		// A server of the previous release receives the policy after its upgrade, on a new connection.
		if failures[index] == nil || errors.Is(failures[index], rpc.ErrProcedureUnavailable) {
			p.transferByStore[view.Store] = policyTransfer{view.connection, version}
		}
	}
	if slices.ContainsFunc(views, isCurrent) {
		return nil
	}
	if len(failures) == 0 {
		return errors.New("no data server is up")
	}
	return fmt.Errorf("data server %q: %w", outdated[0].Name, failures[0])
}
