package model

import (
	"bytes"
	"slices"
)

// MinimumAppendLength makes the content of each append unique.
const MinimumAppendLength = 16

// Log describes a file that has a header, followed by appended records. Writes change
// only the header, and each truncate removes all records.
//
// The history cannot give the offset of a record, because an unsaved append can move
// behind that of another client. So each read covers all records, which their content identifies.
type Log struct {
	HeaderOffset, RecordsOffset int64
	Reads                       []LogRead
}

// LogRead is the result of opening a Log and reading it from HeaderOffset.
type LogRead struct {
	View
	// Size is the size at the open. The read requested more than that.
	Size int64
	Data []byte
}

// CheckReads verifies each read against history and against the earlier reads. In
// history, the Offset of an append is a lower bound.
func (l Log) CheckReads(history FileHistory) []Violation {
	for _, read := range l.Reads {
		if violations := l.checkRead(history, read); violations != nil {
			return violations
		}
	}
	for _, earlier := range l.Reads {
		for _, later := range l.Reads {
			if earlier.End < later.RevalidatedAt && !history.mayTruncateDuring(earlier.RevalidatedAt, later.End) &&
				!bytes.HasPrefix(l.getRecordBytes(later), l.getRecordBytes(earlier)) {
				return []Violation{AttachHistory(NewViolation(CheckAppend,
					"appended data that the read (%v) returned has vanished or moved in the read (%v)", earlier.View, later.View), history...)}
			}
		}
	}
	return nil
}

// ResolveAppends returns history with only the appends of the last read, at their true offsets.
func (l Log) ResolveAppends(history FileHistory) FileHistory {
	records, _ := l.parseRecords(history, l.Reads[len(l.Reads)-1])
	return append(history.removeAppends(), records...)
}

func (h FileHistory) removeAppends() FileHistory {
	return slices.DeleteFunc(slices.Clone(h), func(c Change) bool { return c.Kind == Append })
}

func (h FileHistory) mayTruncateDuring(start, end Time) bool {
	return slices.ContainsFunc(h, func(c Change) bool { return c.Kind == Truncate && c.Start < end && c.End > start })
}

func (l Log) getRecordBytes(read LogRead) []byte {
	return read.Data[min(l.RecordsOffset-l.HeaderOffset, int64(len(read.Data))):]
}

// parseRecords returns the whole, distinct appends with which the records of read start.
// isValid means that nothing follows them, except the start of an append that was not yet saved.
func (l Log) parseRecords(history FileHistory, read LogRead) (records []Change, isValid bool) {
	candidates := slices.DeleteFunc(history.listPossible(read.View), func(c Change) bool { return c.Kind != Append })
	offset := l.RecordsOffset
	for data := l.getRecordBytes(read); len(data) > 0; {
		index := slices.IndexFunc(candidates, func(c Change) bool { return c.Length <= int64(len(data)) && c.hasPrefix(data[:c.Length]) })
		if index < 0 {
			return records, slices.ContainsFunc(candidates, func(c Change) bool { return !read.mustSee(c) && c.hasPrefix(data) })
		}
		record := candidates[index]
		record.Offset = offset
		records = append(records, record)
		candidates = slices.Delete(candidates, index, index+1)
		offset += record.Length
		data = data[record.Length:]
	}
	return records, true
}

// hasPrefix reports whether the content of c starts with data. It compares a short
// prefix first, which spares the generation of most contents.
func (c Change) hasPrefix(data []byte) bool {
	matches := func(length int) bool {
		return bytes.Equal(Change{Seed: c.Seed, Length: int64(length)}.getContent(), data[:length])
	}
	return int64(len(data)) <= c.Length && matches(min(len(data), MinimumAppendLength)) && matches(len(data))
}

func (c Change) getContent() []byte {
	data := make([]byte, c.Length)
	FillContent(data, c.Seed, 0)
	return data
}

func (l Log) checkRead(history FileHistory, read LogRead) []Violation {
	header := read.Data[:len(read.Data)-len(l.getRecordBytes(read))]
	isHeaderShort := l.HeaderOffset+int64(len(header)) < l.RecordsOffset
	if violations := history.removeAppends().CheckRead(Read{read.View, l.HeaderOffset, header, isHeaderShort}); violations != nil {
		return violations
	}
	records, isValid := l.parseRecords(history, read)
	// A read is not atomic: during a truncate it can combine the old size with zeros or new records.
	if !history.mayTruncateDuring(read.RevalidatedAt, read.End) {
		if limit := l.HeaderOffset + int64(len(read.Data)); limit < read.Size {
			return []Violation{NewViolation(CheckSize, "the read (%v) ended at offset %d, before the size %d of its open", read.View, limit, read.Size)}
		}
		if !isValid {
			offset := l.RecordsOffset
			if len(records) > 0 {
				offset = records[len(records)-1].getLimit()
			}
			data := read.Data[offset-l.HeaderOffset:]
			return []Violation{AttachHistory(NewViolation(CheckAppend, "the read (%v) returned a torn or repeated append, or a gap, at offset %d of %d: %x",
				read.View, offset, read.Size, data[:min(len(data), MinimumAppendLength)]), history...)}
		}
	}
	for _, change := range history {
		if change.Kind != Append {
			continue
		}
		if violation := checkAppend(history, read, records, change); violation != nil {
			return []Violation{AttachHistory(*violation, history...)}
		}
	}
	return nil
}

// checkAppend verifies the position of change among the records of read, or its absence.
func checkAppend(history FileHistory, read LogRead, records []Change, change Change) *Violation {
	fail := func(check Check, problem string) *Violation {
		return new(NewViolation(check, "in the read (%v), the append (%v) %s", read.View, change, problem))
	}
	// A truncate that removes an append also removes the records that precede it.
	mayBeRemoved := slices.ContainsFunc(history.listPossible(read.View), func(c Change) bool {
		return c.Kind == Truncate && !c.precedes(change) &&
			(c.End > read.RevalidatedAt || !slices.ContainsFunc(records, func(record Change) bool { return record.precedes(change) }))
	})
	index := slices.IndexFunc(records, func(record Change) bool { return record.Seed == change.Seed })
	switch {
	case read.mustSee(change) && !mayBeRemoved && (index < 0 || records[index].getLimit() > read.Size):
		violation := fail(CheckAppend, "was saved, but is missing")
		violation.WrongByteCount = change.Length
		return violation
	case index < 0:
		return nil
	case slices.ContainsFunc(history, func(c Change) bool { return c.Kind == Truncate && read.mustSee(c) && change.precedes(c) }):
		return fail(CheckContent, "is present after a truncate that began later")
	case records[index].Offset < change.Offset:
		return fail(CheckAppend, "is below the offset that its call returned")
	case slices.ContainsFunc(records[:index], change.precedes):
		return fail(CheckAppend, "follows a later append")
	}
	return nil
}
