package flushbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecurringRecoveriesStarveNoWaiter(t *testing.T) {
	var guard Guard
	guard.AddWaiter(getTimeAt(1), 1)
	guard.AddWaiter(getTimeAt(1).Add(WriteBackTimeout), 1)
	require.Len(t, guard.Waiters, 1)
	guard.AddWaiter(getTimeAt(1).Add(maxGuardWait), 1)
	require.Empty(t, guard.Waiters)
}
