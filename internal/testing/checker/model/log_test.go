package model

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var logHeader = newSaved(Write, "creator", 0, 10, 1, 2)

func newLogRead(revalidatedAt Time, records []byte) LogRead {
	data := slices.Concat(logHeader.getContent(), records)
	return LogRead{View: newView(revalidatedAt), Size: int64(len(data)), Data: data}
}

func checkLogReads(history FileHistory, reads ...LogRead) []Violation {
	return Log{RecordsOffset: logHeader.Length, Reads: reads}.CheckReads(append(FileHistory{logHeader}, history...))
}

func TestAppendsMustBeWholeUniqueAndOrdered(t *testing.T) {
	first := newSaved(Append, "a", 0, 20, 10, 20)
	second := newSaved(Append, "b", 0, 20, 30, 40)
	concurrent := newSaved(Append, "b", 0, 20, 15, 40)
	promisedLater := newSaved(Append, "b", 30, 20, 15, 40)
	delayed := makeReturned(newSaved(Append, "a", 0, 20, 10, 45), 11)
	truncate := newSaved(Truncate, "c", logHeader.Length, 0, 22, 24)
	longTruncate := newSaved(Truncate, "c", logHeader.Length, 0, 5, 45)
	lostTruncate := makeUnsaved(newSaved(Truncate, "c", logHeader.Length, 0, 5, Never))
	a, b, c := first.getContent(), second.getContent(), concurrent.getContent()
	for _, test := range []struct {
		name     string
		history  FileHistory
		content  []byte
		expected Check
	}{
		{"in order", FileHistory{first, second}, slices.Concat(a, b), ""},
		{"moved behind a concurrent append", FileHistory{first, concurrent}, slices.Concat(c, a), ""},
		{"moved to a lower offset", FileHistory{first, promisedLater}, slices.Concat(c, a), CheckAppend},
		{"reordered", FileHistory{first, second}, slices.Concat(b, a), CheckAppend},
		{"overwritten", FileHistory{first, second}, b, CheckAppend},
		{"repeated", FileHistory{first, second}, slices.Concat(a, b, b), CheckAppend},
		{"gap", FileHistory{first, second}, slices.Concat(a, []byte{0}, b), CheckAppend},
		{"saved append incomplete", FileHistory{first, second}, slices.Concat(a, b[:19]), CheckAppend},
		{"append in progress", FileHistory{first, makeUnsaved(second)}, slices.Concat(a, b[:19]), ""},
		{"unsaved append absent", FileHistory{makeUnsaved(first), second}, b, ""},
		{"unsaved append present", FileHistory{makeUnsaved(first), second}, slices.Concat(a, b), ""},
		{"unsaved append torn", FileHistory{makeUnsaved(first), second}, slices.Concat(a[:19], b), CheckAppend},
		{"truncated", FileHistory{first, truncate, second}, b, ""},
		{"truncate ignored", FileHistory{first, truncate, second}, slices.Concat(a, b), CheckContent},
		{"truncate removes a later append", FileHistory{first, truncate, second}, nil, CheckAppend},
		{"returned append moves behind an append", FileHistory{delayed, second}, slices.Concat(b, a), ""},
		{"returned append moves behind a truncate", FileHistory{delayed, truncate, second}, slices.Concat(b, a), CheckContent},
		{"concurrent truncate removes the earlier append", FileHistory{longTruncate, first, second}, b, ""},
		{"concurrent truncate removes only the later append", FileHistory{longTruncate, first, second}, a, CheckAppend},
		{"truncate during the read", FileHistory{lostTruncate, first, second}, slices.Concat(a, make([]byte, 20)), ""},
	} {
		requireVerdict(t, test.name, test.expected, checkLogReads(test.history, newLogRead(50, test.content)))
	}
}

func TestAppendThatWasReadMustRemain(t *testing.T) {
	crashed := makeUnsaved(newSaved(Append, "a", 0, 20, 10, 20))
	later := newSaved(Append, "b", 0, 20, 5, 40)
	reads := []LogRead{newLogRead(25, crashed.getContent()), newLogRead(50, later.getContent())}
	requireVerdict(t, "vanished", CheckAppend, checkLogReads(FileHistory{crashed, later}, reads...))
	requireVerdict(t, "truncated", "", checkLogReads(FileHistory{crashed, later, newSaved(Truncate, "c", logHeader.Length, 0, 30, 31)}, reads...))
}

func TestLogReadMustShowHeaderAndSize(t *testing.T) {
	record := newSaved(Append, "a", 0, 20, 10, 20)
	read := newLogRead(50, record.getContent())
	requireVerdict(t, "stale header", CheckContent, checkLogReads(FileHistory{record, newSaved(Write, "b", 0, 10, 30, 40)}, read))
	for size, expected := range map[int64]Check{29: CheckAppend, 30: "", 31: CheckSize} {
		read.Size = size
		requireVerdict(t, "size at the open", expected, checkLogReads(FileHistory{record}, read))
	}
}

func TestResolvedHistoryHasTrueOffsets(t *testing.T) {
	absent := makeUnsaved(newSaved(Append, "a", 0, 20, 10, 20))
	present := newSaved(Append, "b", 0, 20, 30, 40)
	log := Log{RecordsOffset: logHeader.Length, Reads: []LogRead{newLogRead(50, present.getContent())}}
	resolved := log.ResolveAppends(FileHistory{logHeader, absent, present})
	present.Offset = logHeader.Length
	require.Equal(t, FileHistory{logHeader, present}, resolved)
}
