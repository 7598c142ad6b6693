// Package witness defines what a witness stores for the metadata server: the latest term, and the
// end of the latest log. Package quorum has the rules that use it.
package witness

import (
	"cmp"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// MaxTailBytes limits the encoded entries of a Tail. It holds 80 ms of the nightly load.
	MaxTailBytes = 500 << 10
	// entryOverheadBytes covers the term, the length and the padding of an encoded entry.
	entryOverheadBytes = 16
)

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// Precedes reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) Precedes(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// CodeXDR implements xdr.Value.
func (p *Position) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &p.Term)
	xdr.Uint64(c, &p.Index)
}

// Entry is a log entry without its index.
type Entry struct {
	Term uint64
	Data []byte
}

// CodeXDR implements xdr.Value. A decoded entry does not alias the input, because records outlive their messages.
func (e *Entry) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &e.Term)
	if xdr.Opaque(c, &e.Data, MaxTailBytes); c.IsDecoding() {
		e.Data = append([]byte(nil), e.Data...)
	}
}

// Tail is the end of a leader's log.
//
// The leader sends it before its own sync, so a crash can leave a witness ahead of every member. A bare
// position would make that look like a rollback. With the entries, the next leader replays them instead.
type Tail struct {
	// Base is durable on a majority of the members. Only a lost or old disk can make a majority lack it.
	Base Position
	// Entries follow Base.
	Entries []Entry
}

// GetPosition returns the end of the log after the first entryCount entries.
func (t Tail) GetPosition(entryCount int) Position {
	if entryCount == 0 {
		return t.Base
	}
	return Position{t.Entries[entryCount-1].Term, t.Base.Index + uint64(entryCount)}
}

// GetLast returns the end of the log.
func (t Tail) GetLast() Position { return t.GetPosition(len(t.Entries)) }

// CountBytes returns the length of the data of all entries.
func (t Tail) CountBytes() (byteCount int) {
	for _, entry := range t.Entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

// LimitSize omits the entries beyond MaxTailBytes. A later Base covers them.
func (t Tail) LimitSize() Tail {
	byteCount := 0
	for index, entry := range t.Entries {
		if byteCount += len(entry.Data) + entryOverheadBytes; byteCount > MaxTailBytes {
			return Tail{t.Base, t.Entries[:index]}
		}
	}
	return t
}

// Record is the state of one witness. It only grows under Merge, so calls may be delayed, reordered or repeated.
type Record struct {
	// LineageID separates the logs before and after a restore, whose terms are unrelated.
	LineageID uint64
	// ElectionTerm is the highest term of a candidate or a leader. It deposes the leaders of lower terms.
	ElectionTerm uint64
	Tail         Tail
	// Committed is a committed position, which a data server takes only from a leader that has admitted it.
	// It reveals a rollback of the metadata even if the server returns after the election.
	Committed Position
	Exclusion Exclusion
}

// Merge returns r with the later of each part of r and update, and whether that differs from r.
func (r Record) Merge(update Record) (_ Record, isChanged bool) {
	if r.ElectionTerm < update.ElectionTerm {
		r.ElectionTerm, isChanged = update.ElectionTerm, true
	}
	if r.Tail.GetLast().Precedes(update.Tail.GetLast()) {
		r.Tail, isChanged = update.Tail, true
		if r.Committed.Precedes(update.Committed) { // It is not worth a sync of its own.
			r.Committed = update.Committed
		}
	}
	if r.Exclusion.precedes(update.Exclusion) {
		r.Exclusion, isChanged = update.Exclusion, true
	}
	return r, isChanged
}

// MakeDamagedRecord returns the replacement of an unreadable record.
func MakeDamagedRecord(lineageID uint64) Record {
	return Record{LineageID: lineageID, Exclusion: lostExclusion}
}

// IsDamaged reports whether the witness has lost its record, and no leader has written to it since.
func (r Record) IsDamaged() bool {
	return r.Exclusion == lostExclusion && r.Tail.GetLast() == Position{}
}

// CodeXDR implements xdr.Value.
func (r *Record) CodeXDR(c *xdr.Codec) {
	(*LegacyRecord)(r).codeFields(c)
	r.Committed.CodeXDR(c)
	r.Tail.Base.CodeXDR(c)
	xdr.Slice(c, &r.Tail.Entries, MaxTailBytes/entryOverheadBytes)
}

// Reply is the result of a durable merge.
type Reply struct {
	// Previous is the record before the merge. A leader's write gets it without the entries.
	Previous Record
	// Last is the end of the merged Tail.
	Last Position
	// IsCopy means that the record is in a copy of its file, to which no leader has written yet.
	IsCopy bool
}

// MakeReply returns the Reply of a witness that has merged update into previous.
func MakeReply(previous, update Record) Reply {
	merged, _ := previous.Merge(update)
	if update.Tail.GetLast() != (Position{}) {
		previous.Tail.Entries = nil
	}
	return Reply{Previous: previous, Last: merged.Tail.GetLast()}
}

// CodeXDR implements xdr.Value.
func (r *Reply) CodeXDR(c *xdr.Codec) {
	r.Previous.CodeXDR(c)
	r.Last.CodeXDR(c)
	xdr.Bool(c, &r.IsCopy)
}
