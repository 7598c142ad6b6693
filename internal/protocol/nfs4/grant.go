package nfs4

import (
	"encoding/binary"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// EncodeGrantEpochs returns the DataServer.StateID of a layout. An NFSv3 data
// server takes no stateid, so mirrorfs uses the field for the earlier epochs.
//
// They are stored as distances from epochs.Grant, which is in the filehandle. The anonymous
// stateid therefore has the safe meaning that anything may have preceded the grant.
func EncodeGrantEpochs(epochs object.GrantEpochs) (stateID StateID) {
	writerDistance := epochs.Grant - epochs.OtherWriter
	stateID.Sequence = uint32(writerDistance >> 32)
	binary.BigEndian.PutUint32(stateID.Other[:4], uint32(writerDistance))
	binary.BigEndian.PutUint64(stateID.Other[4:], uint64(epochs.Grant-epochs.Truncate))
	return stateID
}

// DecodeGrantEpochs is the inverse of EncodeGrantEpochs.
func DecodeGrantEpochs(grant object.Epoch, stateID StateID) object.GrantEpochs {
	writerDistance := uint64(stateID.Sequence)<<32 | uint64(binary.BigEndian.Uint32(stateID.Other[:4]))
	return object.GrantEpochs{
		Grant:       grant,
		OtherWriter: grant - object.Epoch(writerDistance),
		Truncate:    grant - object.Epoch(binary.BigEndian.Uint64(stateID.Other[4:])),
	}
}

// SetOverwrittenRange states that all unsaved writes of the Go client are within unsaved, unless that is empty.
// The offset holds the end of the range, so that it differs from the 0 of every other request.
func (v *LayoutGetArgs) SetOverwrittenRange(unsaved object.Range) {
	if unsaved.Length > 0 {
		v.Offset, v.MinimumLength = unsaved.GetEnd(), unsaved.Length
	}
}

// GetOverwrittenRange is the inverse of SetOverwrittenRange.
func (v *LayoutGetArgs) GetOverwrittenRange() object.Range {
	length := min(v.Offset, v.MinimumLength)
	return object.Range{Offset: v.Offset - length, Length: length}
}

// AddUndeliveredWrites states that the client has yet to write byteCount bytes
// that it accepted under the layout stateID. That asks for the next write grant.
func (v *FlexFilesReturn) AddUndeliveredWrites(stateID StateID, byteCount uint64) {
	v.IOStatistics = append(v.IOStatistics, IOStatistics{
		Length: LengthToEOF, StateID: stateID, Update: FlexFilesUpdate{Write: IOLatency{BytesNotDelivered: byteCount}},
	})
}

// HasUndeliveredWrites reports whether any statistics count written bytes that were not delivered.
func (v *FlexFilesReturn) HasUndeliveredWrites() bool {
	return slices.ContainsFunc(v.IOStatistics, func(s IOStatistics) bool { return s.Update.Write.BytesNotDelivered > 0 })
}
