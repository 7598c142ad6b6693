package nfs3

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// SetDurableSequence adds a sequence number of the store that covers this stable write.
// It travels in the previous attributes, which flexible file clients ignore, because
// only the metadata server has a file's attributes.
func (v *WriteResult) SetDurableSequence(sequence object.SignedSequence) {
	v.Consistency.Before = &PreviousAttributes{
		Size:       sequence.Number,
		ModifyTime: Time{Seconds: uint32(sequence.Signature >> 32)},
		ChangeTime: Time{Seconds: uint32(sequence.Signature)},
	}
}

// GetDurableSequence returns the argument of SetDurableSequence, or zero if the server sent none.
func (v *WriteResult) GetDurableSequence() object.SignedSequence {
	before := v.Consistency.Before
	if before == nil {
		return object.SignedSequence{}
	}
	return object.SignedSequence{Number: before.Size, Signature: uint64(before.ModifyTime.Seconds)<<32 | uint64(before.ChangeTime.Seconds)}
}
