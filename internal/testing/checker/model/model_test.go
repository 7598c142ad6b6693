package model

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// requireVerdict expects violations of exactly the check expected, or none if it is empty.
func requireVerdict(t *testing.T, name string, expected Check, violations []Violation) {
	t.Helper()
	if expected == "" {
		require.Empty(t, violations, name)
		return
	}
	require.NotEmpty(t, violations, name)
	for _, violation := range violations {
		require.Equal(t, expected, violation.Check, "%s: %s", name, violation.Description)
	}
}

func newSaved(kind ChangeKind, session string, offset, length int64, start, end Time) Change {
	return Change{Kind: kind, Session: session, Offset: offset, Length: length, Seed: uint64(start), Start: start, End: end, IsSaved: true}
}

func makeUnsaved(change Change) Change {
	change.IsSaved = false
	return change
}

func makeReturned(change Change, returnedAt Time) Change {
	change.ReturnedAt = returnedAt
	return change
}

func newView(revalidatedAt Time) View {
	return View{Session: "reader", RevalidatedAt: revalidatedAt, Start: revalidatedAt, End: revalidatedAt + 1}
}

func TestContentIsNonzeroAndIndependentOfAlignment(t *testing.T) {
	whole, part := Change{Seed: 7, Length: 1000}.getContent(), make([]byte, 101)
	FillContent(part, 7, 13)
	require.Equal(t, whole[13:114], part)
	require.NotContains(t, whole, byte(0))
}

func TestReadsMustShowTheLatestSavedData(t *testing.T) {
	first, second := newSaved(Write, "a", 0, 100, 10, 20), newSaved(Write, "b", 0, 100, 30, 40)
	truncation, extension := newSaved(Truncate, "b", 50, 0, 30, 40), newSaved(Truncate, "b", 100, 0, 42, 44)
	old, current, zeros := first.getContent(), second.getContent(), make([]byte, 100)
	delayed := newSaved(Write, "a", 0, 100, 10, 45)
	ownView := View{Session: "b", RevalidatedAt: 25, Start: 35, End: 36}
	for _, test := range []struct {
		name     string
		history  FileHistory
		view     View
		data     []byte
		expected Check
	}{
		{"latest data", FileHistory{first, second}, newView(50), current, ""},
		{"stale data", FileHistory{first, second}, newView(50), old, CheckContent},
		{"one stale byte", FileHistory{first, second}, newView(50), slices.Concat(current[:99], old[99:]), CheckContent},
		{"mixture during a write", FileHistory{first, second}, newView(35), slices.Concat(old[:33], current[33:]), ""},
		{"data from the future", FileHistory{first, second}, newView(25), current, CheckContent},
		{"false zeros", FileHistory{first}, newView(50), zeros, CheckContent},
		{"false zeros during a write", FileHistory{first, second}, newView(35), zeros, CheckContent},
		{"shifted data", FileHistory{first}, newView(50), slices.Concat(old[1:], old[:1]), CheckContent},
		{"early end of file", FileHistory{first}, newView(50), old[:99], CheckSize},
		{"late end of file", FileHistory{first}, newView(50), slices.Concat(old, zeros), CheckSize},
		{"own write missing", FileHistory{first, second}, ownView, old, CheckContent},
		{"own writes reordered", FileHistory{newSaved(Write, "b", 0, 100, 10, 40), second}, newView(50), old, CheckContent},
		{"unsaved write missing", FileHistory{first, makeUnsaved(second)}, newView(50), old, ""},
		{"unsaved write present", FileHistory{first, makeUnsaved(second)}, newView(50), current, ""},
		{"dead writer overwrites saved data", FileHistory{makeUnsaved(first), second}, newView(50), old, CheckContent},
		{"concurrent write wins", FileHistory{makeReturned(delayed, 31), second}, newView(50), old, ""},
		{"returned write overwrites a later one", FileHistory{makeReturned(delayed, 11), second}, newView(50), old, CheckContent},
		{"failed write overwrites a later one", FileHistory{makeUnsaved(makeReturned(delayed, 11)), second}, newView(50), old, CheckContent},
		{"truncate", FileHistory{first, truncation}, newView(50), old[:50], ""},
		{"truncate cuts too much", FileHistory{first, truncation}, newView(50), old[:49], CheckSize},
		{"extension gives zeros", FileHistory{first, truncation, extension}, newView(50), slices.Concat(old[:50], zeros[:50]), ""},
		{"truncated data returns", FileHistory{first, truncation, extension}, newView(50), old, CheckContent},
	} {
		requireVerdict(t, test.name, test.expected, test.history.CheckRead(Read{View: test.view, Data: test.data, IsAtEnd: true}))
	}
}

func TestSizesMustFollowFromCurrentChanges(t *testing.T) {
	write, truncation := newSaved(Write, "a", 0, 100, 10, 20), newSaved(Truncate, "b", 50, 0, 30, 40)
	lostTruncate := makeUnsaved(newSaved(Truncate, "b", 50, 0, 5, Never))
	for _, test := range []struct {
		name     string
		history  FileHistory
		size     int64
		expected Check
	}{
		{"saved size", FileHistory{write}, 100, ""},
		{"lost layout commit", FileHistory{write}, 0, CheckSize},
		{"invented size", FileHistory{write}, 101, CheckSize},
		{"lost truncate", FileHistory{write, truncation}, 100, CheckSize},
		{"part of an unsaved write", FileHistory{makeUnsaved(write)}, 60, ""},
		{"returned write undoes a later truncate", FileHistory{makeReturned(newSaved(Write, "a", 0, 100, 10, 45), 11), truncation}, 100, CheckSize},
		{"late truncate without a reply", FileHistory{lostTruncate, write}, 50, ""},
	} {
		requireVerdict(t, test.name, test.expected, test.history.CheckSize(newView(50), test.size))
	}
}

func TestHistoryIsFinalOnceUnsavedWritersAreFenced(t *testing.T) {
	unsaved := makeUnsaved(newSaved(Write, "a", 0, 1, 10, 20))
	require.False(t, FileHistory{unsaved, newSaved(Write, "b", 0, 1, 15, 30)}.IsFinal())
	require.True(t, FileHistory{unsaved, newSaved(Write, "b", 0, 1, 25, 30)}.IsFinal())
}

func TestConflictingLocksMustNotOverlap(t *testing.T) {
	reader, writer := LockHold{Length: 10, Start: 10, End: 20}, LockHold{IsExclusive: true, Offset: 9, Length: 10, Start: 15, End: 25}
	requireVerdict(t, "reader and writer", CheckLock, CheckLockHolds([]LockHold{reader, writer}))
	requireVerdict(t, "two writers", CheckLock, CheckLockHolds([]LockHold{writer, writer}))
	requireVerdict(t, "two readers", "", CheckLockHolds([]LockHold{reader, reader}))
	requireVerdict(t, "adjacent ranges", "", CheckLockHolds([]LockHold{{Length: 9, Start: 10, End: 20}, writer}))
	requireVerdict(t, "adjacent times", "", CheckLockHolds([]LockHold{{Length: 10, Start: 10, End: 15}, writer}))
}

func TestNameCallsMustBeLinearizable(t *testing.T) {
	create, rename := NameCall{Kind: Create, FileID: 7}, NameCall{Kind: Rename, NewName: 1}
	found, missing := NameCall{Kind: Lookup, FileID: 7}, NameCall{Kind: Lookup, Errno: syscall.ENOENT}
	lostCreate := NameCall{Kind: Create, End: Never}
	for _, test := range []struct {
		name     string
		calls    []NameCall
		expected Check
	}{
		{"rename", []NameCall{create, rename, missing, {Kind: Lookup, Name: 1, FileID: 7}}, ""},
		{"lost create", []NameCall{create, missing}, CheckNamespace},
		{"lost rename", []NameCall{create, rename, found}, CheckNamespace},
		{"two exclusive creates", []NameCall{create, {Kind: Create, FileID: 8}}, CheckNamespace},
		{"repeated create", []NameCall{{Kind: Create, Errno: syscall.EEXIST}, found}, CheckNamespace},
		{"repeated remove", []NameCall{create, {Kind: Remove, Errno: syscall.ENOENT}}, CheckNamespace},
		{"repeated rename", []NameCall{create, {Kind: Rename, NewName: 1, Errno: syscall.ENOENT}}, CheckNamespace},
		{"reused inode number", []NameCall{create, {Kind: Remove}, create}, CheckNamespace},
		{"rename between links", []NameCall{create, {Kind: Link, Name: 1, FileID: 7}, rename, found}, ""},
		{"link to a removed file", []NameCall{create, {Kind: Remove}, {Kind: Link, FileID: 7}}, CheckNamespace},
		{"late create without a reply", []NameCall{lostCreate, missing, found}, ""},
		{"create without a reply undone", []NameCall{lostCreate, found, missing}, CheckNamespace},
		{"create without a reply repeated", []NameCall{lostCreate, found, {Kind: Remove}, found}, CheckNamespace},
	} {
		for index := range test.calls {
			call := &test.calls[index]
			call.Start, call.End = Time(2*index), max(call.End, Time(2*index+1))
		}
		requireVerdict(t, test.name, test.expected, CheckNameCalls(test.calls))
	}
}

func TestCopiesMustFollowFences(t *testing.T) {
	newEvent := func(kind eventlog.Kind, minimumEpoch, writeEpoch object.Epoch, writeCount uint64) eventlog.Event {
		return eventlog.Event{Kind: kind, Epoch: 5, MinimumEpoch: minimumEpoch, WriteEpoch: writeEpoch, WriteCount: writeCount}
	}
	fence, start := newEvent(eventlog.KindRepairFence, 5, 4, 1), newEvent(eventlog.KindCopyStart, 5, 4, 1)
	for _, test := range []struct {
		name     string
		events   []eventlog.Event
		expected Check
	}{
		{"fence and copy", []eventlog.Event{fence, start, newEvent(eventlog.KindCopyEnd, 5, 4, 1)}, ""},
		{"copy before the fence", []eventlog.Event{start, fence}, CheckRepairOrder},
		{"fence without effect", []eventlog.Event{fence, newEvent(eventlog.KindCopyStart, 4, 4, 1)}, CheckRepairOrder},
		{"old writer during the copy", []eventlog.Event{fence, start, newEvent(eventlog.KindCopyEnd, 5, 4, 2)}, CheckRepairOrder},
		{"new writer during the copy", []eventlog.Event{fence, start, newEvent(eventlog.KindCopyEnd, 6, 6, 1)}, CheckRepairOrder},
	} {
		requireVerdict(t, test.name, test.expected, CheckRepairEvents(test.events, true))
	}
	requireVerdict(t, "fence dropped by rotation", "", CheckRepairEvents([]eventlog.Event{start}, false))
}

func TestCleanFilesMustNotBeRepaired(t *testing.T) {
	events := []eventlog.Event{{Kind: eventlog.KindCopyEnd, Role: eventlog.RoleTarget, Object: object.ID{File: 7}, Bytes: 4096}}
	violations, copiedByteCount := CheckCleanFiles(events, map[object.FileID]bool{7: true})
	requireVerdict(t, "clean file", CheckCleanFile, violations)
	require.EqualValues(t, 4096, copiedByteCount)
	violations, _ = CheckCleanFiles(events, map[object.FileID]bool{8: true})
	requireVerdict(t, "other file", "", violations)
}
