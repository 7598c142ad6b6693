package control

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// One FenceRequest has at most MaxRequestWriteCount and one FenceReply at most MaxReplyWriteCount object.WriteRecords, beside MaxFenceCount fences.
const (
	MaxRequestWriteCount = 8 * object.MaxWriteRecordCount
	MaxReplyWriteCount   = 512 * object.MaxWriteRecordCount
)

// CodeWriteRecords codes a list of at most object.MaxWriteRecordCount records.
func CodeWriteRecords(c *xdr.Codec, records *[]object.WriteRecord) {
	xdr.SliceFunc(c, records, object.MaxWriteRecordCount, func(c *xdr.Codec, record *object.WriteRecord) {
		xdr.Uint64(c, &record.Position.Epoch)
		xdr.Uint64(c, &record.Position.Count)
		xdr.Uint64(c, &record.Fingerprint)
	})
}
