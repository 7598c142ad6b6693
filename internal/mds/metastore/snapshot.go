package metastore

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// startSnapshotTransfer streams the database to receiver and reports the outcome to raft. The
// dump may be newer than the snapshot that message describes, which raft permits.
func (n *node) startSnapshotTransfer(receiver *peer, message *raftpb.Message) {
	if receiver.cancelSnapshot != nil {
		receiver.cancelSnapshot()
	}
	ctx, cancel := context.WithCancel(n.supervisor.ctx)
	receiver.cancelSnapshot = cancel
	n.supervisor.startTask(func(context.Context) error {
		defer cancel()
		n.logger.Info("sending metadata snapshot", "to", message.GetTo())
		err := n.transport.sendSnapshot(ctx, message, func(output io.Writer) error {
			return n.applier.readConsistently(func(applied entryID, iterator *pebble.Iterator) error {
				return writeDump(ctx, output, applied, iterator)
			})
		})
		if ctx.Err() != nil {
			return nil
		}
		status := raft.SnapshotFinish
		if err != nil {
			status = raft.SnapshotFailure
			n.logger.Warn("metadata snapshot transfer failed", "to", message.GetTo(), "error", err)
			waitForDuration(ctx, electionTicks*tickInterval)
		}
		n.postEvent(func() { n.raft.ReportSnapshot(message.GetTo(), status) })
		return nil
	})
}

// onSnapshot imports a dump into a new database and offers it to raft. The database becomes
// current when the log frame that names its generation is durable.
func (n *node) onSnapshot(ctx context.Context, incarnation uint64, message *raftpb.Message, input io.Reader) error {
	dump, err := newDumpReader(input)
	if err != nil {
		return err
	}
	received, err := n.applier.databases.importDump(ctx, dump, dump.applied)
	if err != nil {
		return err
	}
	message.Snapshot = buildSnapshot(dump.applied, n.config)
	n.postEvent(func() {
		n.receivedSnapshot = received
		if n.acceptsMessage(incarnation, message) {
			n.stepMessage(message)
			n.advanceRaft()
		}
		if n.receivedSnapshot != nil {
			n.receivedSnapshot = nil
			n.supervisor.startTask(func(context.Context) error { return n.applier.databases.destroyDatabase(received) })
		}
	})
	return nil
}
