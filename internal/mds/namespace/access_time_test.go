package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordAccessUpdatesAFutureAccessTimeOnlyIfTheClockIsBehind(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		accessOffset, clockStep time.Duration
		isUpdateExpected        bool
	}{{-100 * day, -365 * day, true}, {100 * day, 0, false}} {
		var step time.Duration
		f := newFixture(t, Config{ReadClock: func() time.Time { return time.Now().Add(step) }})
		accessTime := time.Now().Add(test.accessOffset).UnixNano()
		id := f.createFile(Credentials{}, RootID, "input", TypeRegular, 0o644).ID
		require.NoError(t, f.amendInode(id, func(inode *Inode) { inode.AccessTime = accessTime }))
		step = test.clockStep
		require.NoError(t, f.RecordAccess(id))
		inode, err := f.GetInode(id)
		require.NoError(t, err)
		require.Equal(t, test.isUpdateExpected, inode.AccessTime != accessTime, "clock step %v", step)
	}
}
