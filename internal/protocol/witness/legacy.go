package witness

import (
	"cmp"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Exclusion is what the leaders of release ca1c134a wrote instead of a Tail. It names the member without
// which they committed. The other two held every committed entry.
type Exclusion struct {
	// Term and Sequence order the exclusions.
	Term, Sequence uint64
	// MemberID is 0 if all three members held every committed entry.
	MemberID uint64
	// MaxIndex bounds the commits without that member, and the other two held that entry. It is 0 if there is no bound.
	MaxIndex uint64
}

// lostExclusion marks a damaged record. Every exclusion of a leader follows it.
var lostExclusion = Exclusion{Sequence: math.MaxUint64}

func (e Exclusion) precedes(other Exclusion) bool {
	// The subtraction makes the absence of a bound the highest one.
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Sequence, other.Sequence), cmp.Compare(e.MaxIndex-1, other.MaxIndex-1)) < 0
}

// LegacyRecord is a Record in the encoding of release ca1c134a, which has no entries.
// The bound of its exclusion has the meaning of Tail.Base.
type LegacyRecord Record

// MakeLegacyRecord returns the part of update that a data server of that release can store.
func MakeLegacyRecord(update Record) LegacyRecord {
	legacy := LegacyRecord{LineageID: update.LineageID, ElectionTerm: update.ElectionTerm}
	// The base of an earlier term would replace that term's exclusion, which may cover more entries.
	if base := update.Tail.Base; base.Term == update.ElectionTerm && base.Index != 0 {
		legacy.Exclusion = Exclusion{Term: base.Term, MaxIndex: base.Index}
	}
	return legacy
}

func (r *LegacyRecord) codeFields(c *xdr.Codec) {
	xdr.Uint64(c, &r.LineageID)
	xdr.Uint64(c, &r.ElectionTerm)
	xdr.Uint64(c, &r.Exclusion.Term)
	xdr.Uint64(c, &r.Exclusion.Sequence)
	xdr.Uint64(c, &r.Exclusion.MemberID)
	if c.FormatVersion != 1 {
		xdr.Uint64(c, &r.Exclusion.MaxIndex)
	}
}

// CodeXDR implements xdr.Value.
func (r *LegacyRecord) CodeXDR(c *xdr.Codec) {
	if r.codeFields(c); c.IsDecoding() && r.Exclusion.MaxIndex != 0 {
		r.Tail.Base = Position{r.Exclusion.Term, r.Exclusion.MaxIndex}
	}
}
