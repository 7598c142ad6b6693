package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestReadHandleReturnsNoWriteFromAfterItsLease(t *testing.T) {
	const now = 1000
	var leases Leases
	for _, renewal := range []object.Lease{{Epoch: 10, End: 50}, {Epoch: 10, End: 100}, {Epoch: 20, End: 200}, {Epoch: 10, End: 300}, {}} {
		leases = leases.ApplyRenewal(renewal)
	}
	for _, test := range []struct {
		epoch                  object.Epoch
		writeTime              int64
		isAllowed, isRenewable bool
	}{
		{19, 100, true, false}, {19, 101, false, false}, {19, now + 1, true, false}, {19, object.BaselineWriteTime, false, false},
		{20, 200, true, true}, {20, 201, false, true}, {9, 201, true, false},
	} {
		isAllowed, isRenewable := leases.CheckRead(test.epoch, test.writeTime, now)
		require.Equal(t, []bool{test.isAllowed, test.isRenewable}, []bool{isAllowed, isRenewable}, "%+v", test)
	}

	for index := range object.Epoch(maxLeaseCount) {
		leases = leases.ApplyRenewal(object.Lease{Epoch: 30 + index, End: now})
	}
	require.Len(t, leases, maxLeaseCount)
	isAllowed, _ := leases.CheckRead(20, 201, now)
	require.False(t, isAllowed)
}
