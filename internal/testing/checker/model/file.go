package model

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

// ChangeKind is the call that made a Change.
type ChangeKind string

// The kinds of change.
const (
	Write    ChangeKind = "write"
	Append   ChangeKind = "append"
	Truncate ChangeKind = "truncate"
	Allocate ChangeKind = "allocate"
)

// Change is one write, append, truncate or allocation.
//
// It takes effect between Start and End, perhaps in pieces and more than once,
// because a client rewrites unsaved data. Unless it is saved, any part of it may
// be missing, also in a read that follows one which returned that part.
type Change struct {
	Kind ChangeKind
	// Session identifies the open file. Changes of one session apply in the order of Start.
	Session string
	// Offset is the new size for Truncate, and the minimum size for Allocate. Both have no Length.
	Offset, Length int64
	// Seed selects the bytes, as in FillContent.
	Seed uint64
	// Start precedes the call. End follows the call that saved the change, or the
	// death of its client, or the failure that discarded it.
	Start, End Time
	// ReturnedAt follows a write or append call that succeeded. It is 0 otherwise, and
	// for the Linux client, which does not order a write before it is saved.
	ReturnedAt Time
	IsSaved    bool
}

func (c Change) String() string {
	text := fmt.Sprintf("%v to %v %s: %s offset %d length %d, saved: %t", c.Start, c.End, c.Session, c.Kind, c.Offset, c.Length, c.IsSaved)
	if c.ReturnedAt != 0 {
		text += fmt.Sprintf(", returned at %v", c.ReturnedAt)
	}
	return text
}

// getLimit returns the offset after the last byte that c sets. A truncate sets
// every byte after the new size to zero.
func (c Change) getLimit() int64 {
	if c.Kind == Truncate {
		return math.MaxInt64
	}
	return c.Offset + c.Length
}

// precedes reports whether c cannot take effect after the saved change later.
//
// A change whose call has returned is ordered before every change that begins later, or is
// discarded, however long its client stays cut off. The exception is an append, which
// overwrites nothing if it moves behind a later append.
func (c Change) precedes(later Change) bool {
	hasReturned := c.ReturnedAt != 0 && c.ReturnedAt < later.Start
	mayMove := c.Kind == Append && later.Kind == Append
	return c.End < later.Start || (hasReturned && !mayMove) || (c.Session == later.Session && c.Start < later.Start)
}

// View is the situation of a reader.
type View struct {
	Session string
	// RevalidatedAt precedes the latest open or lock call of the session. Every
	// change that was saved by then must be visible.
	RevalidatedAt Time
	// Start and End enclose the call.
	Start, End Time
}

func (v View) String() string {
	return fmt.Sprintf("%v to %v %s, revalidated at %v", v.Start, v.End, v.Session, v.RevalidatedAt)
}

func (v View) mustSee(change Change) bool {
	return change.IsSaved && (change.End < v.RevalidatedAt || (change.Session == v.Session && change.Start < v.Start))
}

// Read is the result of one read call.
type Read struct {
	View
	Offset int64
	Data   []byte
	// IsAtEnd means that the call reported the end of the file after Data.
	IsAtEnd bool
}

// FileHistory holds every change of a file that was created empty. To check a
// read it must hold the outcome of the changes of the reader's own session.
type FileHistory []Change

// creation is the truncate that precedes every history.
var creation = Change{Kind: Truncate, Session: "creation", IsSaved: true}

// listPossible returns the changes that started before the view ended.
func (h FileHistory) listPossible(view View) []Change {
	return slices.DeleteFunc(append([]Change{creation}, h...), func(c Change) bool { return c.Start > view.End })
}

// CheckRead verifies that each byte comes from a change that no visible change
// has overwritten, and that the read ends where the file can end.
func (h FileHistory) CheckRead(read Read) []Violation {
	possible := h.listPossible(read.View)
	limit := read.Offset + int64(len(read.Data))
	violations := checkContent(possible, read)
	if read.IsAtEnd {
		violations = append(violations, checkMinimumSize(possible, read.View, limit)...)
	}
	reachesLimit := func(c Change) bool { return c.Offset+c.Length >= limit }
	if len(read.Data) > 0 && !slices.ContainsFunc(listSizeSources(possible, read.View), reachesLimit) {
		violations = append(violations, AttachHistory(NewViolation(CheckSize, "read (%v) returned data up to offset %d, after the end of the file", read.View, limit), possible...))
	}
	return violations
}

// CheckHole verifies that a range which a seek reported as a hole, or as past the end, hides no visible data.
func (h FileHistory) CheckHole(view View, offset, length int64) []Violation {
	violations := checkContent(h.listPossible(view), Read{View: view, Offset: offset, Data: make([]byte, length)})
	for index := range violations {
		violations[index].Description = fmt.Sprintf("seek (%v) reported a hole of %d bytes at offset %d, which covers saved data", view, length, offset)
	}
	return violations
}

// CheckSize verifies a file size that a reader observed.
func (h FileHistory) CheckSize(view View, size int64) []Violation {
	possible := h.listPossible(view)
	explainsSize := func(c Change) bool { return size == c.Offset+c.Length || (c.Offset < size && size < c.Offset+c.Length) }
	if !slices.ContainsFunc(listSizeSources(possible, view), explainsSize) {
		return []Violation{AttachHistory(NewViolation(CheckSize, "size %d (%v) results from no current change", size, view), possible...)}
	}
	return checkMinimumSize(possible, view, size)
}

// IsFinal reports whether no change can still take effect: each unsaved one is
// followed by a saved one, whose writer has fenced it.
func (h FileHistory) IsFinal() bool {
	return !slices.ContainsFunc(h, func(unsaved Change) bool {
		return !unsaved.IsSaved && !slices.ContainsFunc(h, func(c Change) bool { return c.IsSaved && c.Length > 0 && unsaved.precedes(c) })
	})
}

// listSizeSources returns the changes that no visible truncate follows.
func listSizeSources(possible []Change, view View) []Change {
	return listCurrent(possible, func(later Change) bool { return later.Kind == Truncate && view.mustSee(later) })
}

// listCurrent returns the changes that precede no change for which replaces is true.
func listCurrent(changes []Change, replaces func(later Change) bool) []Change {
	return slices.DeleteFunc(slices.Clone(changes), func(change Change) bool {
		return slices.ContainsFunc(changes, func(later Change) bool { return replaces(later) && change.precedes(later) })
	})
}

func checkMinimumSize(possible []Change, view View, size int64) []Violation {
	for _, change := range possible {
		if !view.mustSee(change) || change.Offset+change.Length <= size {
			continue
		}
		mayTruncate := func(c Change) bool { return c.Kind == Truncate && c.Offset <= size && !c.precedes(change) }
		if !slices.ContainsFunc(possible, mayTruncate) {
			violation := AttachHistory(NewViolation(CheckSize, "the file ends at offset %d (%v), before the end of a saved change", size, view), change)
			violation.WrongByteCount = change.Offset + change.Length - size
			return []Violation{violation}
		}
	}
	return nil
}

// checkContent splits the read into segments that each change covers wholly or not at all.
func checkContent(possible []Change, read Read) []Violation {
	limit := read.Offset + int64(len(read.Data))
	boundaries := []int64{read.Offset, limit}
	for _, change := range possible {
		boundaries = append(boundaries, min(max(change.Offset, read.Offset), limit), min(max(change.getLimit(), read.Offset), limit))
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)

	var violations []Violation
	for index, offset := range boundaries[:len(boundaries)-1] {
		data := read.Data[offset-read.Offset : boundaries[index+1]-read.Offset]
		covering := slices.DeleteFunc(slices.Clone(possible), func(c Change) bool { return offset < c.Offset || offset >= c.getLimit() })
		wrongCount, firstIndex := countWrongBytes(listCurrent(covering, read.mustSee), offset, data)
		if wrongCount == 0 {
			continue
		}
		if violations == nil {
			firstOffset := offset + int64(firstIndex)
			violation := NewViolation(CheckContent, "read (%v) returned at offset %d %s", read.View, firstOffset, describeOrigin(covering, firstOffset, data[firstIndex:]))
			violations = []Violation{AttachHistory(violation, covering...)}
		}
		violations[0].WrongByteCount += wrongCount
	}
	return violations
}

// countWrongBytes counts the bytes of data that match none of sources.
func countWrongBytes(sources []Change, offset int64, data []byte) (count int64, firstIndex int) {
	contents := make([][]byte, len(sources))
	for index, source := range slices.Backward(sources) {
		contents[index] = make([]byte, len(data))
		if source.Kind != Truncate {
			FillContent(contents[index], source.Seed, offset-source.Offset)
		}
		if bytes.Equal(contents[index], data) {
			return 0, 0
		}
	}
	for index, value := range slices.Backward(data) {
		if !slices.ContainsFunc(contents, func(content []byte) bool { return content[index] == value }) {
			count, firstIndex = count+1, index
		}
	}
	return count, firstIndex
}

func describeOrigin(covering []Change, offset int64, data []byte) string {
	sample := data[:min(len(data), 8)]
	for _, change := range covering {
		if wrongCount, _ := countWrongBytes([]Change{change}, offset, sample); wrongCount > 0 {
			continue
		}
		if change.Kind == Truncate {
			return "zeros in place of saved data"
		}
		return fmt.Sprintf("the overwritten data of (%v)", change)
	}
	return fmt.Sprintf("the bytes %x, which nobody wrote there", sample)
}
