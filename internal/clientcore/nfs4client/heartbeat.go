package nfs4client

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// maxUnansweredHeartbeatCount bounds the calls that accumulate during an outage.
	maxUnansweredHeartbeatCount = 50
)

// sendHeartbeats keeps the server from taking a client with unsaved writes for dead while its recall
// or a reply is late. Unlike a lease renewal, a heartbeat does not wait for the reply to the previous one.
func (c *connector) sendHeartbeats(ctx context.Context) {
	var previous *connection
	var previousReplyCount uint64
	for unansweredCount := 0; contexttime.Sleep(ctx, heartbeatInterval); {
		switch current := c.findConnection(); {
		case current == nil:
		case current != previous || current.replyCount.Load() != previousReplyCount:
			previous, previousReplyCount, unansweredCount = current, current.replyCount.Load(), 0
		case unansweredCount < maxUnansweredHeartbeatCount && c.hasUnsavedWrites():
			unansweredCount++
			go func() { _ = current.call(ctx, nullCall) }() // watch detects a failed connection.
		}
	}
}

func (c *connector) hasUnsavedWrites() bool {
	return c.session.config.HasUnsavedWrites != nil && c.session.config.HasUnsavedWrites()
}
