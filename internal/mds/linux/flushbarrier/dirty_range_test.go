package flushbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func makeWrittenMirror(offset uint64) Mirror {
	return Mirror{FlushState: object.FlushState{WrittenRanges: object.RangeSet{{Offset: offset, Length: 10}}}}
}

func makeMarkWithDirtyRange() *Mark {
	mark, _ := new(Barrier).AddMark(startTime, writer, nil)
	mark.RecordDirtyPages(startTime)
	mark.TrackDirtyRange(startTime, &Grant{Locations: make([]recovery.Location, 2)}, PartialSave{MirrorIndex: 1, ByteCount: 1})
	mark.DirtyRange.RecordGrant(new(Grant))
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
		"adjacent direct writes":      {source: source, later: Mirrors{makeWrittenMirror(90), makeWrittenMirror(110)}, isPending: true},
		"adjacent server write":       {source: source, serverWrite: object.Range{Offset: 110, Length: 1}, isPending: true},
		"overlapping direct write":    {source: source, later: Mirrors{makeWrittenMirror(90), makeWrittenMirror(109)}},
		"overlapping server write":    {source: source, serverWrite: object.Range{Length: 101}},
		"later grant without a write": {source: source, later: Mirrors{{}, {}}, isPending: true},
		"unknown later write":         {source: source, later: Mirrors{unreachable}},
		"unknown source":              {source: unreachable, later: Mirrors{makeWrittenMirror(110)}},
	} {
		mark := makeMarkWithDirtyRange()
		mark.DirtyRange.RecordServerWrite(test.serverWrite)
		mark.ReviewDirtyRange(getTimeAt(80), []Mirrors{{{}, test.source}, test.later})
		require.Equal(t, test.isPending, mark.DirtyRange != nil, name)
		require.True(t, mark.IsDue(getTimeAt(80)), name)
	}
}

func TestDirtyRangeRemainsUntilEveryUnsavedRangeIsWritten(t *testing.T) {
	mark, source := makeMarkWithDirtyRange(), Mirror{}
	source.WrittenRanges = object.RangeSet{{Length: 1000}}
	source.UnsavedRanges = object.RangeSet{{Offset: 100, Length: 10}, {Offset: 200, Length: 20}}
	for _, offset := range []uint64{0, 300, 200, 210} {
		require.NotNil(t, mark.DirtyRange, "before the write at offset %d", offset)
		mark.DirtyRange.RecordServerWrite(object.Range{Offset: offset, Length: 10})
		mark.ReviewDirtyRange(getTimeAt(80), []Mirrors{{{}, source}, {makeWrittenMirror(100)}})
	}
	require.Nil(t, mark.DirtyRange)
}

func TestSecondInterruptionKeepsTheUnsavedRangesOfTheFirst(t *testing.T) {
	mark, _ := new(Barrier).AddMark(startTime, writer, nil)
	first := makeWrittenMirror(100)
	first.UnsavedRanges = first.WrittenRanges
	mark.TrackDirtyRange(startTime, new(Grant), PartialSave{})
	mark.TrackDirtyRange(getTimeAt(1), new(Grant), PartialSave{})
	mark.ReviewDirtyRange(getTimeAt(81), []Mirrors{{first}, {makeWrittenMirror(0)}})
	require.NotNil(t, mark.DirtyRange)
	mark.ReviewDirtyRange(getTimeAt(81), []Mirrors{{first}, {makeWrittenMirror(100)}})
	require.Nil(t, mark.DirtyRange)
}

func TestDirtyRangeRemainsUntilThePartlySavedBytesAreWritten(t *testing.T) {
	mark, _ := new(Barrier).AddMark(startTime, writer, nil)
	mark.TrackDirtyRange(startTime, new(Grant), PartialSave{ByteCount: 4})
	for _, offset := range []uint64{100, 100, 0, 108} {
		require.NotNil(t, mark.DirtyRange, "before the write at offset %d", offset)
		mark.DirtyRange.RecordServerWrite(object.Range{Offset: offset, Length: 2})
		mark.ReviewDirtyRange(getTimeAt(80), []Mirrors{{makeWrittenMirror(100)}})
	}
	require.Nil(t, mark.DirtyRange)
}

func TestOverdueDirtyRangeAllowsASecondPass(t *testing.T) {
	mark, source := makeMarkWithDirtyRange(), makeWrittenMirror(100)
	mark.ReviewDirtyRange(getTimeAt(80), []Mirrors{{{}, source}, {makeWrittenMirror(0)}})
	require.False(t, mark.DirtyRange.HasTimedOut(getTimeAt(599)))
	require.True(t, mark.DirtyRange.HasTimedOut(getTimeAt(600)))
	mark.ReviewDirtyRange(getTimeAt(100), []Mirrors{{{}, source}, {source}})
	require.False(t, mark.IsDue(getTimeAt(239)))
	require.True(t, mark.IsDue(getTimeAt(240)))
}
