package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
)

func TestRebalanceFollowsTheLatestRequest(t *testing.T) {
	for _, isActive := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s := New(ctx, Config{Files: new(filestate.Table)})
			s.SetRebalancing(true)
			synctest.Wait()
			for _, request := range []bool{false, true, isActive} {
				s.SetRebalancing(request)
			}
			time.Sleep(2 * serverCheckInterval)
			require.Equal(t, isActive, s.GetRebalanceStatus().IsActive)
		})
	}
}
