package serverregistry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func TestRouteWithRepeatedTimeoutsRunsOneCopyUntilThatSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var route copyRoute
		// runBeside returns the result of a copy during another, which ends with outerErr.
		runBeside := func(outerErr error, isUrgent bool) (err error) {
			require.Equal(t, outerErr, route.runCopy(false, func() error {
				time.Sleep(minCopyTimeout)
				err = route.runCopy(isUrgent, func() error { return nil })
				return outerErr
			}))
			return err
		}
		timeOut := func() {
			require.Error(t, route.runCopy(false, func() error {
				time.Sleep(minCopyTimeout)
				return control.ErrSourceFailed
			}))
		}
		timeOut()
		require.NoError(t, runBeside(nil, false), "one timeout")
		timeOut()
		timeOut()
		require.ErrorIs(t, runBeside(control.ErrSourceFailed, false), control.ErrSourceFailed)
		require.NoError(t, runBeside(nil, true), "urgent copy")
		require.NoError(t, runBeside(nil, false), "after a success")
	})
}
