// Package witness defines what data servers store for a metadata server with three members, so
// that two members can start without the third. See model/member_admission.pml.
package witness

import (
	"cmp"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Exclusion names the member without which a leader commits. The other two hold every committed entry.
type Exclusion struct {
	// Term and Sequence order the exclusions.
	Term, Sequence uint64
	// MemberID is 0 if all three members hold every committed entry.
	MemberID uint64
	// MaxIndex bounds the commits without that member, and the other two hold that entry. It is 0 if there is no bound.
	MaxIndex uint64
}

// Record is the state of one witness. It only grows under Merge, so a delayed or repeated write is harmless.
type Record struct {
	// LineageID separates the logs before and after a restore, whose terms are unrelated.
	LineageID uint64
	// ElectionTerm is the highest term in which two members may have elected a leader without the third.
	ElectionTerm uint64
	Exclusion    Exclusion
}

// Merge returns r with the higher ElectionTerm and the later Exclusion of r and other.
func (r Record) Merge(other Record) Record {
	r.ElectionTerm = max(r.ElectionTerm, other.ElectionTerm)
	own, theirs := r.Exclusion, other.Exclusion
	// The subtraction makes the absence of a bound the highest one.
	if cmp.Or(cmp.Compare(theirs.Term, own.Term), cmp.Compare(theirs.Sequence, own.Sequence), cmp.Compare(theirs.MaxIndex-1, own.MaxIndex-1)) > 0 {
		r.Exclusion = other.Exclusion
	}
	return r
}

// CodeXDR implements xdr.Value.
func (r *Record) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &r.LineageID)
	xdr.Uint64(c, &r.ElectionTerm)
	xdr.Uint64(c, &r.Exclusion.Term)
	xdr.Uint64(c, &r.Exclusion.Sequence)
	xdr.Uint64(c, &r.Exclusion.MemberID)
	// Neither a record of version 1 nor the message of an earlier release has a bound.
	if c.FormatVersion != 1 && (!c.IsDecoding() || len(c.Remaining()) > 0) {
		xdr.Uint64(c, &r.Exclusion.MaxIndex)
	}
}
