package nfs3

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// SetLastWrite adds a position that is at least that of every write in the data. It
// travels in the attributes, for the reason given at WriteResult.SetDurableSequence.
func (v *ReadResult) SetLastWrite(position object.WritePosition) {
	v.Attributes = &Attributes{Type: TypeRegular, FSID: uint64(position.Epoch), FileID: position.Count}
}

// GetLastWrite returns the argument of SetLastWrite, or zero if the server sent none.
func (v *ReadResult) GetLastWrite() object.WritePosition {
	if v.Attributes == nil {
		return object.WritePosition{}
	}
	return object.WritePosition{Epoch: object.Epoch(v.Attributes.FSID), Count: v.Attributes.FileID}
}
