package metastore

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// logRequest is one unit of work for the logWriter.
type logRequest struct {
	state   memberState
	entries []*raftpb.Entry
	// snapshot replaces the database and all earlier entries, or is nil.
	snapshot *database
	// mustSync is false if the request only waits for the requests before it.
	mustSync bool
	// responses may be delivered once the request is durable.
	responses []*raftpb.Message
}

// logWriter performs the log's disk I/O. With three members it has its own goroutine, so a slow disk
// delays no heartbeat. Requests become durable in order,
// and those that queue up during one sync share the next.
type logWriter struct {
	log       *raftLog
	applier   *applier
	latencies *stageLatencies
	// requests is bounded by the leader's backlog limit and raft's flow control.
	requests      *mailbox[logRequest]
	retainedCount int
	// pinnedIndex is the lowest index that a connected follower still needs.
	pinnedIndex atomic.Uint64
}

func (w *logWriter) run(ctx context.Context, onDurable func([]logRequest)) error {
	for {
		select {
		case <-w.requests.ready:
		case <-ctx.Done():
			return nil
		}
		if err := w.writePending(ctx, onDurable); err != nil {
			return err
		}
	}
}

// writePending makes the queued requests durable.
func (w *logWriter) writePending(ctx context.Context, onDurable func([]logRequest)) error {
	for requests := w.requests.takeItems(); len(requests) > 0; {
		// A snapshot discards the entries before it, so it starts a frame.
		count := len(requests)
		if i := slices.IndexFunc(requests[1:], func(r logRequest) bool { return r.snapshot != nil }); i >= 0 {
			count = i + 1
		}
		if err := w.writeRequests(ctx, requests[:count]); err != nil {
			return err
		}
		onDurable(requests[:count])
		requests = requests[count:]
	}
	return w.log.compactSegments(w.applier.flushedIndex.Load(), w.pinnedIndex.Load(), w.retainedCount)
}

// writeRequests writes one frame. Only the first request may have a snapshot.
func (w *logWriter) writeRequests(ctx context.Context, requests []logRequest) error {
	if !slices.ContainsFunc(requests, func(r logRequest) bool { return r.mustSync }) {
		return nil
	}
	defer w.latencies.logSync.RecordSince(time.Now())
	var entries []*raftpb.Entry
	for _, request := range requests {
		entries = append(entries, request.entries...)
	}
	var snapshotID entryID
	snapshot := requests[0].snapshot
	if snapshot != nil {
		snapshotID = snapshot.initialID
	}
	if err := w.log.appendFrame(ctx, requests[len(requests)-1].state, snapshotID, entries); err != nil {
		return err
	}
	if snapshot != nil {
		w.applier.requests.pushItem(applyRequest{snapshot: snapshot})
	}
	return nil
}
