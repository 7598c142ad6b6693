package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// Coverage says which saved writes a mirror holds, up to Mirror.Until.
type Coverage uint32

const (
	// CoverageFull holds every saved write since the file was created.
	CoverageFull Coverage = iota
	// CoveragePartial holds every saved write with an epoch of at least Mirror.From.
	CoveragePartial
	// CoverageEmpty is a new copy target that no client has written to.
	CoverageEmpty
	// CoverageLost has lost durable data. It serves only as a copy target.
	CoverageLost
	// CoverageCandidate was complete in a restored backup, and the restore could not
	// reach it. Until one is adopted, the file has only candidates and lost mirrors.
	CoverageCandidate
)

// Mirror is one object of a file.
//
// Invariant: a mirror holds every saved write in the interval that Coverage,
// From and Until describe, once TruncateLength is applied. That is tracked apart from being
// identical to the other mirrors: an error report or an unfinished copy leaves
// it intact, and only data loss or a grant that omits the mirror ends it.
type Mirror struct {
	Store  object.StoreID
	Serial object.Epoch

	Coverage Coverage
	// From is the epoch of the grant that made the mirror partial, or zero if none has.
	From object.Epoch
	// Until is the epoch of the first grant that omitted the mirror, or zero.
	Until object.Epoch
	// TruncateLength is the lowest size truncated to and not yet applied, or object.NoTruncate.
	TruncateLength uint64

	// Boot and RollbackEpoch are the server's values that the other fields account for.
	Boot          object.BootID
	RollbackEpoch object.Epoch
	// IsSuspect means that the server restarted with unverified writes, which can hide a rollback,
	// or that a revoked writer could still reach the mirror. It is a source only as a last resort.
	IsSuspect     bool
	UnfencedState UnfencedState
	// HasUnwitnessedWrites means that the admission of an old disk could miss a write that
	// is saved or was read; see witness.go. It lasts until the mirror is next found complete.
	HasUnwitnessedWrites bool
	// LinuxWriteBoot is the latest run that is known to have had all the writes that Linux hosts
	// saved since the mirror was last found complete. It is zero if there are none.
	LinuxWriteBoot object.BootID
	// HasError means that the writer reported an error on this mirror.
	HasError bool
	// IsLeaving means that the repair should replace the mirror.
	IsLeaving bool
	// HasCurrentBlocks means that each block that a copy has written to an empty or partial mirror has all saved
	// writes: the object was new, has been in every grant since, and was copied only from complete mirrors.
	HasCurrentBlocks bool

	// wasUnreachable is the server's condition at the latest ObserveServers.
	wasUnreachable bool
	// isDamageReported lasts until the mirror is found undamaged.
	isDamageReported bool
	round            mirrorRound
	failures         copyFailures
}

// mirrorRound is what the current round of fences and copies has learned about a mirror.
type mirrorRound struct {
	// fenceEpoch is zero until the mirror is fenced; status, prefix and origin are valid from then on.
	fenceEpoch object.Epoch
	status     object.Status
	prefix     object.CurrentPrefix
	origin     object.FileID
	copyCount  int
	// isExhausted means that a copy finished without making the mirror identical.
	isExhausted bool
	// hasHealed means that the mirror has supplied the source's damaged blocks.
	hasHealed bool
	// hasRefusedCopies is the result of refusesCopies when the source was chosen.
	hasRefusedCopies bool
}

// IsComplete reports whether the mirror holds all saved data.
func (m *Mirror) IsComplete() bool { return m.Coverage == CoverageFull && m.Until == 0 }

// ReceivesWrites reports whether the mirror was in the latest read-write layout.
func (m *Mirror) ReceivesWrites() bool {
	return m.Until == 0 && (m.Coverage == CoverageFull || m.Coverage == CoveragePartial)
}

// canJoinLayout reports whether a layout may list the mirror during a repair. A suspect
// mirror is omitted: new writes would hide the low write count that reveals a rollback.
func (m *Mirror) canJoinLayout() bool {
	return m.ReceivesWrites() && !m.IsSuspect || m.Coverage == CoverageEmpty
}

func (m *Mirror) isFenced() bool { return m.round.fenceEpoch != 0 }

func (m *Mirror) isDamaged() bool { return m.round.status.DamagedBlockCount > 0 }

func (m *Mirror) hasTruncate() bool { return m.TruncateLength != object.NoTruncate }

// compareWrites orders two fenced mirrors by the client writes that they hold.
func compareWrites(a, b *Mirror) int {
	return a.round.status.GetLastWrite().Compare(b.round.status.GetLastWrite())
}

// Location tells a client or a data server where to find a mirror.
type Location struct {
	Store  object.StoreID
	Boot   object.BootID
	Object object.ID
	// MinimumLength is the length that the object is known to have reached.
	MinimumLength uint64
	// MinimumSequence is a sequence number that the store must have reached to accept a write handle.
	MinimumSequence uint64
	IsPartial       bool
}

func isCertainlyComplete(mirror *Mirror) bool { return mirror.IsComplete() && !mirror.IsSuspect }
