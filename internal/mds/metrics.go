package mds

import (
	"context"
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
)

// CheckReadiness implements monitoring.Component. A member is ready if it can
// serve a client, itself or by forwarding to the leader.
func (n *node) CheckReadiness(ctx context.Context) error {
	if current := n.service.Load(); current != nil && current.awaitFiles() == nil {
		if !current.isConfirmed() {
			return errors.New("too few data servers are reachable to confirm the metadata")
		}
		return current.leader.WaitDurable(ctx)
	}
	switch status := n.store.GetStatus(); {
	case status.WaitReason != "":
		return fmt.Errorf("the member waits: %s", status.WaitReason)
	case status.LeaderID == 0:
		return errors.New("no member leads")
	case status.LeaderID == n.config.MemberID:
		return fmt.Errorf("the member is starting term %d", status.Term)
	}
	return nil
}

// WriteMetrics implements monitoring.Component.
func (n *node) WriteMetrics(ctx context.Context, writer monitoring.Writer) {
	status, current := n.store.GetStatus(), n.service.Load()
	isActive := current != nil && current.awaitFiles() == nil && current.operator.backend.WriteMetrics(ctx, writer) == nil && current.isConfirmed()
	writer.WriteFlag("mds_active", "Whether this member leads, serves clients and can commit.", isActive)
	writer.WriteGauge("mds_term", "Raft term.", float64(status.Term))
	writer.WriteGauge("mds_committed_index", "Highest committed Raft index.", float64(status.CommittedIndex))
	writer.WriteGauge("mds_applied_index", "Highest applied Raft index.", float64(status.AppliedIndex))
	for stage, snapshot := range n.store.GetStageLatencies() {
		writer.WithLabel("stage", stage).WriteHistogram("mds_stage_duration_seconds", "Duration of the stages of a metadata commit.", snapshot)
	}
}

func (s *service) isConfirmed() bool {
	select {
	case <-s.confirmed:
		return true
	default:
		return false
	}
}
