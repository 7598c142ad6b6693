package diskspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

func TestLevelAndReserveFollowFreeSpace(t *testing.T) {
	const mebibyte = 1 << 20
	var level admin.SpaceLevel
	for _, step := range []struct {
		freeMiB, expectedReserveMiB uint64
		expectedLevel               admin.SpaceLevel
	}{
		{5000, 0, admin.SpaceSufficient},
		{4000, 512, admin.SpaceLow},
		{1030, 512, admin.SpaceLow},
		{1000, 488, admin.SpaceFull},
		{100, 0, admin.SpaceFull},
		{1100, 512, admin.SpaceFull},
		{1300, 512, admin.SpaceLow},
		{4200, 0, admin.SpaceLow},
		{4400, 0, admin.SpaceSufficient},
	} {
		current := measurement{capacityBytes: 100 << 30, freeBytes: step.freeMiB * mebibyte, usableBytes: step.freeMiB * mebibyte}
		level = current.computeLevel(level)
		require.Equal(t, step.expectedLevel, level, "%d MiB free", step.freeMiB)
		require.Equal(t, step.expectedReserveMiB*mebibyte, current.computeReserveSize(), "%d MiB free", step.freeMiB)
	}
}
