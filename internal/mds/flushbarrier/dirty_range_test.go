package flushbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func makeWrittenMirror(offset uint64) Mirror {
	return Mirror{FlushState: object.FlushState{WrittenRange: object.Range{Offset: offset, Length: 10}}}
}

func makeMarkWithDirtyRange() *Mark {
	mark, _ := new(Barrier).AddMark(startTime, writer, nil)
	mark.RecordDirtyPages(startTime)
	mark.TrackDirtyRange(startTime, &Grant{Locations: make([]recovery.Location, 2)}, 1)
	mark.RecordWriteBack(getTimeAt(1))
	return mark
}

func TestDirtyRangeRemainsOnlyIfAllLaterWritesAreDisjoint(t *testing.T) {
	source, unreachable := makeWrittenMirror(100), Mirror{IsUnreachable: true}
	for name, test := range map[string]struct {
		source      Mirror
		later       Mirrors
		serverWrite object.Range
		isPending   bool
	}{
		"adjacent direct writes":   {source: source, later: Mirrors{makeWrittenMirror(90), makeWrittenMirror(110)}, isPending: true},
		"adjacent server write":    {source: source, serverWrite: object.Range{Offset: 110, Length: 1}, isPending: true},
		"overlapping direct write": {source: source, later: Mirrors{makeWrittenMirror(90), makeWrittenMirror(109)}},
		"overlapping server write": {source: source, serverWrite: object.Range{Length: 101}},
		"unknown later write":      {source: source, later: Mirrors{unreachable}},
		"unknown source":           {source: unreachable, later: Mirrors{makeWrittenMirror(110)}},
	} {
		mark := makeMarkWithDirtyRange()
		mark.DirtyRange.RecordServerWrite(test.serverWrite)
		mark.ReviewDirtyRange(getTimeAt(80), test.source, test.later)
		require.Equal(t, test.isPending, mark.DirtyRange != nil, name)
		require.True(t, mark.IsDue(getTimeAt(80)), name)
	}
}

func TestOverdueDirtyRangeAllowsASecondPass(t *testing.T) {
	mark, source := makeMarkWithDirtyRange(), makeWrittenMirror(100)
	mark.ReviewDirtyRange(getTimeAt(80), source, Mirrors{makeWrittenMirror(0)})
	require.False(t, mark.DirtyRange.HasTimedOut(getTimeAt(599)))
	require.True(t, mark.DirtyRange.HasTimedOut(getTimeAt(600)))
	mark.ReviewDirtyRange(getTimeAt(100), source, Mirrors{source})
	require.False(t, mark.IsDue(getTimeAt(239)))
	require.True(t, mark.IsDue(getTimeAt(240)))
}
