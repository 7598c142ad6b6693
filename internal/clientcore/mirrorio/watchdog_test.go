package mirrorio

import (
	"context"
	"errors"
	"testing"
	"time"
)

// Recalls cancel the writes of a contended file, so some ticks find no pending call.
func TestSilentServerFailsAlthoughEveryWriteIsCanceled(t *testing.T) {
	runWithMirrors(t, &fakeServer{isSilent: true}, new(fakeServer), func(t *testing.T, pool *Pool, mirrors []Mirror) {
		err := context.DeadlineExceeded
		for startTime := time.Now(); !errors.Is(err, ErrNoProgress) && time.Since(startTime) < 2*dialTimeout; {
			ctx, cancel := context.WithTimeout(t.Context(), 1600*time.Millisecond)
			err = pool.WriteStable(ctx, mirrors, 0, []byte("data"))
			cancel()
			time.Sleep(450 * time.Millisecond)
		}
		requireOnlyFailure(t, err, 0, ErrNoProgress)
	})
}
