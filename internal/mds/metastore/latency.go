package metastore

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
)

// stageLatencies holds the durations of the stages of the write path. Each is recorded for a
// group, a round or a wait, so a batch that does not wait reads no clock.
type stageLatencies struct {
	// backlog is the wait of a Submit while the backlog is full.
	backlog latency.Histogram
	// group is from the first batch of a group to its proposal, and commit from there to its commit.
	group, commit latency.Histogram
	// lastMember is the part of commit in which a majority already held the entry.
	lastMember latency.Histogram
	// reply is from a commit to the end of each goroutine that runs its callbacks.
	reply latency.Histogram
	// logSync is the write and sync of one log frame.
	logSync latency.Histogram
	// apply is one round of the applier.
	apply latency.Histogram
	// checkpoint is one flush of the database, and checkpointWait the applier's wait for the previous flush.
	checkpoint, checkpointWait latency.Histogram
	// compactionWait is a pause of the applier that lets compactions catch up.
	compactionWait latency.Histogram
}

// GetStageLatencies returns the durations since Open, by stage.
func (s *Store) GetStageLatencies() map[string]latency.Snapshot {
	return map[string]latency.Snapshot{
		"backlog":         s.latencies.backlog.GetSnapshot(),
		"group":           s.latencies.group.GetSnapshot(),
		"commit":          s.latencies.commit.GetSnapshot(),
		"last_member":     s.latencies.lastMember.GetSnapshot(),
		"reply":           s.latencies.reply.GetSnapshot(),
		"log_sync":        s.latencies.logSync.GetSnapshot(),
		"apply":           s.latencies.apply.GetSnapshot(),
		"checkpoint":      s.latencies.checkpoint.GetSnapshot(),
		"checkpoint_wait": s.latencies.checkpointWait.GetSnapshot(),
		"compaction_wait": s.latencies.compactionWait.GetSnapshot(),
	}
}

// recordMajority notes that two members hold the oldest groupCount sealed groups.
func (q *commitQueue) recordMajority(groupCount int) {
	// Only the node goroutine changes sealed, so it needs no lock to read it.
	for index := groupCount - 1; index >= 0 && q.sealed[index].majorityTime.IsZero(); index-- {
		q.sealed[index].majorityTime = time.Now()
	}
}
