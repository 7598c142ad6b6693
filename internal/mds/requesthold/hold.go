// Package requesthold limits the requests of one connection that wait at the server for their file.
//
// A waiting request occupies a slot of its session. Without a limit, a client with many blocked files
// could send nothing else: its other calls would stall, and it would miss the grants that are reserved for it.
package requesthold

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// maxLongCount leaves over a third of one user's slots in a Go client. Linux has 64 slots by default.
	maxLongCount = 64
	// shortDuration is the wait of each further request. It suffices to start a recall.
	shortDuration = 10 * time.Millisecond
)

type longCountKey struct{}

// WithLimit returns the context for the requests of one connection.
func WithLimit(ctx context.Context) context.Context {
	return context.WithValue(ctx, longCountKey{}, new(atomic.Int32))
}

// Begin returns how long a request may wait: longDuration, unless too many of its connection are waiting.
// The caller must call end after the wait.
func Begin(ctx context.Context, longDuration time.Duration) (duration time.Duration, end func()) {
	longCount, isClientRequest := ctx.Value(longCountKey{}).(*atomic.Int32)
	if !isClientRequest {
		return longDuration, func() {}
	}
	if longCount.Add(1) > maxLongCount {
		longCount.Add(-1)
		return shortDuration, func() {}
	}
	return longDuration, func() { longCount.Add(-1) }
}
