package flushbarrier

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RepetitionTimeout is how long a Repetition lasts at most.
const RepetitionTimeout = maxPausedDuration

// Repetition is the flush with which a host that is declared to have sync extends a file after an interruption.
// No quota refuses it: if the declaration is false, close has succeeded already, and no program would get the error.
// It outlasts the Mark, which ends early if no server knows the dirty pages.
type Repetition struct {
	// StartSize is the file's size before the host's first write after the interruption.
	StartSize uint64
	// Grants are the host's direct grants since then.
	Grants []*Grant
	// ServerWriteEnd is the highest end offset of its writes through the metadata server since then.
	ServerWriteEnd uint64
}

// AdmitsSize reports whether r, which may be nil, lets the file grow to size beyond its quota.
func (r *Repetition) AdmitsSize(size uint64) bool {
	return r != nil && size < r.StartSize+quotaAllowanceBytes
}

// IsSavedOn reports whether mirrors, the answers about one of Grants, show the end of r.
func (r *Repetition) IsSavedOn(mirrors Mirrors) bool { return mirrors.HasSavedWriteBeyond(r.StartSize) }

// HasSavedWriteBeyond reports whether every mirror has a stable write under the grant that ends beyond offset.
func (m Mirrors) HasSavedWriteBeyond(offset uint64) bool {
	return !slices.ContainsFunc(m, func(mirror Mirror) bool {
		saved := slices.Clone(mirror.WrittenRanges).RemoveRanges(mirror.UnsavedRanges...)
		return !slices.ContainsFunc(saved, func(write object.Range) bool { return write.GetEnd() > offset })
	})
}
