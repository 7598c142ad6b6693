package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// ChooseModifyTime returns the mtime after a commit at time now. current is the mtime
// before it, and writeTime is the client's time of its last write, or zero. All are in
// Unix nanoseconds.
//
// The write happened after its grant and the earlier writes, and before its commit. A
// writeTime outside those bounds comes from a wrong clock, so the server's own applies.
// A current mtime in the future was set explicitly, and is no bound.
// A commit whose reply was lost is repeated under a later grant, with the time that it has already set.
//
// An interrupted client repeats its writes under a later grant too. Its sendTime, which is otherwise
// zero, then shows whether its clock is right. They still follow another client's write at current.
func (q *grantQueue) ChooseModifyTime(writeTime, sendTime, current, now int64) int64 {
	isRepeated := writeTime != 0 && writeTime == current
	if !isRepeated && q.earliestWriteTime < sendTime && max(writeTime, sendTime, current) < now {
		return max(writeTime, current+1)
	}
	isTooEarly := writeTime <= q.earliestWriteTime && !isRepeated || writeTime < current && current <= now
	if isTooEarly || writeTime > now {
		return now
	}
	return writeTime
}

// LastWrite describes the last write that any fenced mirror has from one grant. It is zero if there is none.
type LastWrite struct {
	Position object.WritePosition
	// Time is a lower bound by the metadata server's clock, in Unix nanoseconds.
	Time int64
	// MayBeSaved is the writer's Intent.SavesWithoutCommit.
	MayBeSaved bool
}

// findLastWrite returns the LastWrite of the current intent's latest grant.
func (q *grantQueue) findLastWrite() (last LastWrite) {
	for index := range q.Mirrors {
		mirror := &q.Mirrors[index]
		if status := mirror.round.status; mirror.isFenced() && status.WriteEpoch == q.GrantEpoch {
			writeTime := q.environment.GetClockSample(mirror.Store).convertServerTime(status.WriteTime, q.environment.Now())
			last = LastWrite{
				Position:   object.WritePosition{Epoch: q.GrantEpoch, Count: max(last.Position.Count, status.WriteCount)},
				Time:       max(last.Time, writeTime),
				MayBeSaved: q.Intent.SavesWithoutCommit,
			}
		}
	}
	return last
}

// FindWriteTime returns a lower bound of the time of the last write under the current grant, in Unix nanoseconds, or zero.
func (q *grantQueue) FindWriteTime(store object.StoreID, status object.Status) int64 {
	if !q.HasIntent() || status.WriteEpoch != q.GrantEpoch {
		return 0
	}
	return q.environment.GetClockSample(store).convertServerTime(status.WriteTime, q.environment.Now())
}
