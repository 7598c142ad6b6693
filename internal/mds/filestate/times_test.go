package filestate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

func TestClockSkewDoesNotMoveTheModifyTimeOfASavedWrite(t *testing.T) {
	const (
		savedTime  = int64(time.Hour)
		commitTime = savedTime + int64(5*time.Millisecond)
		skewedTime = savedTime + int64(45*time.Millisecond)
		laterTime  = commitTime + int64(2*time.Second)
	)
	for name, test := range map[string]struct {
		effects  recovery.Effects
		expected int64
	}{
		"committed write":   {recovery.Effects{MinimumModifyTime: skewedTime}, savedTime},
		"uncommitted write": {recovery.Effects{MinimumModifyTime: laterTime}, laterTime},
		"write by Linux":    {recovery.Effects{MinimumModifyTime: skewedTime, MinimumChangeTime: skewedTime}, skewedTime},
	} {
		inode := namespace.Inode{ModifyTime: savedTime, ChangeTime: commitTime}
		recoverTimes(&inode, &test.effects, func() int64 { return 2 * savedTime })
		require.Equal(t, test.expected, inode.ModifyTime, name)
	}
}
