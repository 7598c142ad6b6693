package sizerefresh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAppliedSizeLowersUpperBound(t *testing.T) {
	now := time.Unix(1000, 0)
	beforeTruncate, current := Version{Size: 100, Change: 1}, Version{Size: 50, Change: 2}
	for _, test := range []struct {
		name                string
		prepare             func(*UpperBound)
		barriers            Barriers
		expectedReopenCount int
	}{
		{"own truncate", func(b *UpperBound) { b.RecordApplied(current) }, Barriers{}, 0},
		{"GETATTR after the truncate", func(b *UpperBound) { b.RecordReply(current) }, Barriers{}, 1},
		{"further OPEN", func(b *UpperBound) { b.RecordOpen(current) }, Barriers{}, 1},
		{"GETATTR before the truncate", func(b *UpperBound) { b.RecordReply(beforeTruncate) }, Barriers{}, 2},
		{"rename", func(*UpperBound) {}, Barriers{OperationTime: now.Add(-time.Millisecond)}, 2},
		{"rename and temporary link", func(*UpperBound) {}, Barriers{OperationTime: now.Add(-time.Millisecond), MayHaveTemporaryLink: true}, 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			var bound UpperBound
			bound.RecordOpen(beforeTruncate)
			require.False(t, bound.MayExceed(beforeTruncate.Size, beforeTruncate, false), "the file has grown again")
			test.prepare(&bound)
			for range test.expectedReopenCount {
				require.True(t, bound.MayExceed(current.Size, beforeTruncate, false))
				bound.RecordReopen(test.barriers, Reopen{ArrivalTime: now, Version: current})
			}
			require.False(t, bound.MayExceed(current.Size, beforeTruncate, true))
		})
	}
}
