package memorybudget

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestsAreGrantedInOrder(t *testing.T) {
	budget := New(10)
	var granted []int
	acquireBytes := func(byteCount int) *Request {
		return budget.Acquire(byteCount, func() { granted = append(granted, byteCount) })
	}
	require.Nil(t, acquireBytes(6))
	require.NotNil(t, acquireBytes(8))
	require.NotNil(t, acquireBytes(1), "a small request must not overtake a large one")
	require.False(t, budget.TryAcquire(1, 0))
	require.NotNil(t, acquireBytes(2))

	budget.Release(6)
	require.Equal(t, []int{8, 1}, granted)
	budget.SetLimit(11)
	require.Equal(t, []int{8, 1, 2}, granted)
	require.Equal(t, 11, budget.GetUsedBytes())
}

func TestTryAcquireLeavesSpareBytes(t *testing.T) {
	budget := New(10)
	require.True(t, budget.TryAcquire(4, 5))
	require.False(t, budget.TryAcquire(2, 5))
	require.True(t, budget.TryAcquire(1, 5))
}

func TestUnusedBudgetGrantsOversizedRequest(t *testing.T) {
	require.NoError(t, New(10).Wait(t.Context(), 11))
}

func TestCanceledRequestHoldsNoBytes(t *testing.T) {
	budget := New(10)
	budget.Charge(12)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, budget.Wait(ctx, 9), context.Canceled)

	request := budget.Acquire(3, func() {})
	budget.Release(12)
	require.Equal(t, 3, budget.GetUsedBytes())
	budget.Cancel(request)
	require.Zero(t, budget.GetUsedBytes())
}
