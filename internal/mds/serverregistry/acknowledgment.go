package serverregistry

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

// AcceptsChanges reports whether a write quorum of the witnesses is up or has not been tried yet.
func (r *Registry) AcceptsChanges() bool { return !r.isWitnessOutage.Load() }

// HasSpareDomain reports whether a write quorum survives the loss of any one failure domain.
func (r *Registry) HasSpareDomain() bool { return r.GetWitnesses().HasSpareDomain() }

// RunAfterWitnessed is metastore.Leader.RunAfterWitnessed.
func (r *Registry) RunAfterWitnessed(endsInOutage bool, run func(error)) {
	r.config.Leader.RunAfterWitnessed(endsInOutage, run)
}

// AwaitAcknowledgeable returns nil once all submitted changes are durable, and their rollback would be detected.
func (r *Registry) AwaitAcknowledgeable(ctx context.Context) error {
	return r.awaitWitnesses(ctx, false)
}

// AwaitHeldReplies returns once neither the log nor a witness that counts as up holds back an earlier reply.
func (r *Registry) AwaitHeldReplies(ctx context.Context) error {
	if err := r.awaitWitnesses(ctx, true); !errors.Is(err, metastore.ErrWitnessOutage) {
		return err
	}
	return nil
}

func (r *Registry) awaitWitnesses(ctx context.Context, endsInOutage bool) error {
	if err := r.config.Leader.WaitDurable(ctx); err != nil {
		return err
	}
	result := make(chan error, 1)
	r.RunAfterWitnessed(endsInOutage, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
