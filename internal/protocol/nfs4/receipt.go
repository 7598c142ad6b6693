package nfs4

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxReceiptCount is the most Receipts that fit in the body of a LAYOUTCOMMIT.
const maxReceiptCount = (MaxTextLength - 36) / 32

// Receipt states that a client's writes to one run of a data server are on its
// disk if the disk's sequence number is at least Sequence.
type Receipt struct {
	Device   DeviceID
	Sequence object.SignedSequence
}

// CommitBody is the body of a LAYOUTCOMMIT from a mirrorfs client; RFC 8435 leaves it empty.
type CommitBody struct {
	Receipts Receipts
	// LastWrite is the position of the last committed write on the mirrors.
	LastWrite object.WritePosition
	// SendTime is the client's clock in Unix nanoseconds if the writes precede its grant, and otherwise zero.
	SendTime int64
	// StartOffset is a lower bound of the offsets of the committed writes.
	StartOffset uint64
}

// CodeXDR implements xdr.Value.
func (v *CommitBody) CodeXDR(c *xdr.Codec) {
	v.Receipts.CodeXDR(c)
	xdr.Uint64(c, &v.LastWrite.Epoch)
	xdr.Uint64(c, &v.LastWrite.Count)
	if v.SendTime != 0 || v.StartOffset != 0 || c.IsDecoding() && c.HasMoreFields() {
		xdr.Int64(c, &v.SendTime)
	}
	if v.StartOffset != 0 || c.IsDecoding() && c.HasMoreFields() {
		xdr.Uint64(c, &v.StartOffset)
	}
}

// Receipts covers the committed writes that no earlier commit's Receipts covered.
type Receipts []Receipt

// CodeXDR implements xdr.Value.
func (v *Receipt) CodeXDR(c *xdr.Codec) {
	xdr.FixedOpaque(c, v.Device[:])
	xdr.Uint64(c, &v.Sequence.Number)
	xdr.Uint64(c, &v.Sequence.Signature)
}

// CodeXDR implements xdr.Value.
func (v *Receipts) CodeXDR(c *xdr.Codec) { xdr.Slice(c, (*[]Receipt)(v), maxReceiptCount) }

// AddWrite adds the receipts of one write. devices and sequences are parallel.
func (v *Receipts) AddWrite(devices []DeviceID, sequences []object.SignedSequence) {
	for mirrorIndex, sequence := range sequences {
		device := devices[mirrorIndex]
		if index := slices.IndexFunc(*v, func(receipt Receipt) bool { return receipt.Device == device }); index < 0 {
			*v = append(*v, Receipt{Device: device, Sequence: sequence})
		} else if sequence.Number > (*v)[index].Sequence.Number {
			(*v)[index].Sequence = sequence
		}
	}
}

// RemoveCommitted removes the receipts in committed that no write has raised since.
func (v *Receipts) RemoveCommitted(committed Receipts) {
	*v = slices.DeleteFunc(*v, func(receipt Receipt) bool { return slices.Contains(committed, receipt) })
}
