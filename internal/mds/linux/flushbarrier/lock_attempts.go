package flushbarrier

import "time"

const (
	// lockAttemptCount attempts, each at least lockAttemptInterval after the previous one, can end a mark.
	lockAttemptCount    = 3
	lockAttemptInterval = time.Second
)

// lockAttempts holds the times of a host's latest counted lock attempts since its last interruption, oldest first.
//
// Linux flushes the whole file before each LOCK, so an attempt without a write shows that no page is dirty.
// One request is no proof: its flush may be the interrupted one, and several threads can share that
// flush. Their requests then follow it at once, not at intervals of a second.
//
// Without this rule, a host that polls for the lock of a client behind its mark waits for its own timer.
type lockAttempts [lockAttemptCount]time.Time

// RecordLockAttempt records that a nonblocking LOCK of the host was granted or denied.
// Linux repeats any other LOCK by itself, without another flush.
func (m *Mark) RecordLockAttempt(now time.Time) {
	const newestIndex = lockAttemptCount - 1
	if now.Sub(m.lockAttempts[newestIndex]) >= lockAttemptInterval {
		copy(m.lockAttempts[:], m.lockAttempts[1:])
		m.lockAttempts[newestIndex] = now
	}
}

// IsPollingLock reports whether the host is making lock attempts without asking for a write layout.
func (m *Mark) IsPollingLock(now time.Time) bool {
	return m.lockAttempts[0].After(m.requestTime) && now.Sub(m.lockAttempts[lockAttemptCount-1]) < requestTimeout
}

// IsFlushedByLockAttempts reports whether the host's latest lock attempts found no dirty page.
// mirrors describes its current grant, and is empty if it has none.
func (m *Mark) IsFlushedByLockAttempts(now time.Time, mirrors Mirrors) bool {
	return m.IsPollingLock(now) && !mirrors.HasUnfinishedFlush() && !mirrors.hasRequestWithin(now.Sub(m.lockAttempts[0]))
}
