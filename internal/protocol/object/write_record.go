package object

// MaxWriteRecordCount limits the writes of one object that a fence lists.
const MaxWriteRecordCount = 512

// WriteRecord identifies a client write, or a part of at most 1 MiB of one.
type WriteRecord struct {
	Position WritePosition
	// Fingerprint is equal on two mirrors if the write has left the same content in the same blocks, under the same epoch.
	Fingerprint uint64
}

// FindSharedWrites reports for each of writes whether it is one of FencedWrites, and so precedes the revocation.
// writes are the latest of an object, oldest first. Each of FencedWrites vouches for one of them, and for none
// if it is older than all, because a revoked write can repeat an earlier one.
func (u *Undo) FindSharedWrites(writes []WriteRecord) (isShared []bool) {
	countByFingerprint := map[uint64]int{}
	for _, fenced := range u.FencedWrites {
		if len(writes) > 0 && fenced.Position.Compare(writes[0].Position) >= 0 {
			countByFingerprint[fenced.Fingerprint]++
		}
	}
	for _, write := range writes {
		countByFingerprint[write.Fingerprint]--
		isShared = append(isShared, countByFingerprint[write.Fingerprint] >= 0)
	}
	return isShared
}
