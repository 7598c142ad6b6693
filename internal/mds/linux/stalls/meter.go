// Package stalls measures the time in which a Linux host cannot send its queued WRITEs. That time counts against no
// timeout for a hole, because the silence of a paused, overloaded or disconnected host does not show that a file is sparse.
// See journal/stalled-relayed-host.md.
package stalls

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	// pingInterval is the silence after which an observed host gets a callback, whose reply shows that it runs.
	pingInterval = 100 * time.Millisecond
	// maxMessageInterval is the longest silence that is no stall.
	maxMessageInterval = 250 * time.Millisecond
	// timeout is the stall after which a waiting request is told to retry. Its slot could be what a state recovery of the host waits for.
	timeout = 2 * time.Second
)

// Sessions is what a Meter needs to know about clients.
type Sessions interface {
	HasClient(clientstate.Key) bool
	// GetReceiveTime returns when the latest message of a client arrived, or zero.
	GetReceiveTime(clientstate.Key) time.Time
	// LacksBackchannel reports whether a client has an open connection, but none that carries callbacks.
	LacksBackchannel(clientstate.Key) bool
	// PingClient sends an empty callback, and returns its status or a transport error.
	PingClient(context.Context, clientstate.Key) error
}

// Sample describes the stalls of one host.
type Sample struct {
	// TotalDuration never decreases. It includes the time in which the host was idle, and got no callback for lack of samples.
	TotalDuration time.Duration
	// CurrentDuration is the part of TotalDuration that belongs to a silence which has not ended.
	CurrentDuration time.Duration
}

// HasOutlastedTimeout reports whether the host has been stalled throughout the last timeout of a wait from startTime to now.
func (s Sample) HasOutlastedTimeout(startTime, now time.Time) bool {
	return min(s.CurrentDuration, now.Sub(startTime)) > timeout
}

// Meter observes one host. It is safe for concurrent use, and its zero value is ready.
type Meter struct {
	mutex sync.Mutex
	// activeTime is the latest time at which the host could send a WRITE.
	activeTime time.Time
	// endedDuration is the sum of the stalls before activeTime.
	endedDuration time.Duration
	totalDuration time.Duration
	pingTime      time.Time
	isPinging     bool
	// isDraining means that the host has refused the latest callback. It then sends no WRITE until its state recovery ends.
	isDraining bool
}

// TakeSample must be called repeatedly for as long as a timeout depends on host. It does not block.
// A host that has lost its lease, or cannot be asked, counts as running.
func (m *Meter) TakeSample(ctx context.Context, now time.Time, sessions Sessions, host clientstate.Key) Sample {
	activeTime, isObservable := sessions.GetReceiveTime(host), sessions.HasClient(host) && !sessions.LacksBackchannel(host)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !isObservable || m.activeTime.IsZero() {
		m.activeTime, m.endedDuration, m.isDraining = now, m.totalDuration, false
	}
	if !m.isDraining && activeTime.After(m.activeTime) {
		// No sample has seen a silence that a pause of this process has caused.
		unseenStall := activeTime.Sub(m.activeTime) - maxMessageInterval
		m.activeTime, m.endedDuration = activeTime, max(m.totalDuration, m.endedDuration+unseenStall)
	}
	if isObservable && !m.isPinging && now.Sub(m.activeTime) >= pingInterval && now.Sub(m.pingTime) >= pingInterval {
		m.isPinging, m.pingTime = true, now
		go m.pingHost(ctx, sessions, host)
	}
	m.totalDuration = m.endedDuration + max(0, now.Sub(m.activeTime)-maxMessageInterval)
	return Sample{TotalDuration: m.totalDuration, CurrentDuration: m.totalDuration - m.endedDuration}
}

// AwaitRunningTime returns once host has run for duration, or after maxWait. It counts samples, so a pause of this process does not count either.
func AwaitRunningTime(ctx context.Context, sessions Sessions, host clientstate.Key, duration, maxWait time.Duration) {
	var meter Meter
	for deadline := time.Now().Add(maxWait); duration > 0 && time.Now().Before(deadline) && contexttime.Sleep(ctx, pingInterval); {
		if meter.TakeSample(ctx, time.Now(), sessions, host).CurrentDuration == 0 {
			duration -= pingInterval
		}
	}
}

func (m *Meter) pingHost(ctx context.Context, sessions Sessions, host clientstate.Key) {
	err := sessions.PingClient(ctx, host)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isPinging, m.isDraining = false, errors.Is(err, nfs4.ErrDelay) || errors.Is(err, nfs4.ErrBadSession)
}
