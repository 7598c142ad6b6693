package filehandle

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// RequireSequence returns a Handle.Boot that the run boot accepts only once its store has reached sequence.
// A run that has resumed from an earlier snapshot of its memory keeps its boot ID, but has a lower sequence number.
func RequireSequence(boot object.BootID, sequence uint64) object.BootID {
	return boot + object.BootID(sequence)
}

// MatchesRun reports whether the run boot, whose store has reached sequence, accepts handleBoot.
// Boot IDs are random, so another run's handle matches with a probability of sequence/2^64.
func MatchesRun(handleBoot, boot object.BootID, sequence uint64) bool {
	return uint64(handleBoot-boot) <= sequence
}
