package filestate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestClockSkewDoesNotMoveTheModifyTimeOfASavedWrite(t *testing.T) {
	const (
		savedTime  = int64(time.Hour)
		commitTime = savedTime + int64(5*time.Millisecond)
		skewedTime = savedTime + int64(45*time.Millisecond)
		laterTime  = commitTime + int64(2*time.Second)
	)
	committed := object.WritePosition{Epoch: 7, Count: 2}
	next := object.WritePosition{Epoch: 7, Count: 3}
	for name, test := range map[string]struct {
		last     recovery.LastWrite
		expected int64
	}{
		"no write":                     {recovery.LastWrite{}, savedTime},
		"committed write":              {recovery.LastWrite{Position: committed, Time: skewedTime}, savedTime},
		"uncommitted write":            {recovery.LastWrite{Position: next, Time: laterTime}, laterTime},
		"write of a later grant":       {recovery.LastWrite{Position: object.WritePosition{Epoch: 8, Count: 1}, Time: skewedTime}, skewedTime},
		"lower bound before the mtime": {recovery.LastWrite{Position: next, Time: savedTime - 1}, 2 * savedTime},
		"write by Linux":               {recovery.LastWrite{Position: next, Time: skewedTime, MayBeSaved: true}, skewedTime},
	} {
		inode := namespace.Inode{ModifyTime: savedTime, ChangeTime: commitTime, CommittedWrite: committed}
		recoverTimes(&inode, test.last, func() int64 { return 2 * savedTime })
		require.Equal(t, test.expected, inode.ModifyTime, name)
	}
}
