// Package contexttime provides a sleep that a context can end.
package contexttime

import (
	"context"
	"time"
)

// Sleep returns true after duration, or false as soon as ctx ends. If both
// have happened, as with a duration of zero, it returns either result.
func Sleep(ctx context.Context, duration time.Duration) (hasElapsed bool) {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
