package control

import (
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxTextLength limits names, addresses and error messages, in bytes.
const MaxTextLength = 1024

const maxDamagedObjectCount = 1024

func codeID(c *xdr.Codec, v *object.ID) {
	xdr.Uint64(c, &v.File)
	xdr.Uint64(c, &v.Serial)
}

func codeDigest(c *xdr.Codec, v *object.Digest) {
	xdr.Uint64(c, &v[0])
	xdr.Uint64(c, &v[1])
}

func codeStatus(c *xdr.Codec, v *object.Status) {
	xdr.Uint64(c, &v.Length)
	codeDigest(c, &v.Digest)
	xdr.Uint64(c, &v.DataBlockCount)
	xdr.Uint64(c, &v.DamagedBlockCount)
	xdr.Uint64(c, &v.WriteEpoch)
	xdr.Uint64(c, &v.WriteCount)
	xdr.Int64(c, &v.WriteTime)
}

func codePrefix(c *xdr.Codec, v *object.CurrentPrefix) {
	xdr.Uint64(c, &v.Epoch)
	xdr.Uint64(c, &v.Length)
}

func codeFencePurpose(c *xdr.Codec, v *object.FencePurpose) {
	if xdr.Uint32(c, v); *v > object.FenceToDelete {
		c.FailInvalid("fence purpose", uint32(*v))
	}
}

func codeCopyPriority(c *xdr.Codec, v *object.CopyPriority) {
	if xdr.Uint32(c, v); *v > object.CopyUnthrottled {
		c.FailInvalid("copy priority", uint32(*v))
	}
}

func codeCopyMode(c *xdr.Codec, v *object.CopyMode) {
	if xdr.Uint32(c, v); *v > object.CopyDamagedBlocks {
		c.FailInvalid("copy mode", uint32(*v))
	}
}

// CodeXDR implements xdr.Value.
func (v *Header) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Term)
	xdr.Uint64(c, &v.Boot)
}

// CodeXDR implements xdr.Value.
func (v *HistoryPosition) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Term)
	xdr.Uint64(c, &v.Nonce)
	xdr.Uint64(c, &v.Index)
}

// CodeXDR implements xdr.Value.
func (v *Identity) CodeXDR(c *xdr.Codec) {
	xdr.String(c, &v.Name, MaxTextLength)
	xdr.String(c, &v.FailureDomain, MaxTextLength)
	xdr.String(c, &v.NFSAddress, MaxTextLength)
	xdr.String(c, &v.ControlAddress, MaxTextLength)
	xdr.Uint64(c, &v.ClusterID)
	xdr.Uint64(c, &v.Store)
	xdr.Uint64(c, &v.Boot)
	xdr.Uint64(c, &v.BootSequence)
	v.History.CodeXDR(c)
	xdr.Bool(c, &v.IsProbed)
	if c.HasMoreFields() {
		xdr.Uint64(c, &v.Sequence)
	} else {
		v.Sequence = math.MaxUint64
	}
	if c.HasMoreFields() {
		v.Runs.CodeXDR(c)
	}
}

// CodeXDR implements xdr.Value.
func (v *AdmitRequest) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Boot)
	xdr.Uint64(c, &v.ClusterID)
	v.History.CodeXDR(c)
}

// CodeXDR implements xdr.Value.
func (v *ProbeRequest) CodeXDR(c *xdr.Codec) {
	v.codePreviousFields(c)
	if c.HasMoreFields() {
		xdr.Uint64(c, &v.TombstoneWatermark)
		route.CodeMemberAddresses(c, &v.MemberAddresses)
	} else {
		v.TombstoneWatermark = v.Watermark
	}
}

func (v *ProbeRequest) codePreviousFields(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	v.History.CodeXDR(c)
	xdr.Uint64(c, &v.Watermark)
	if c.HasMoreFields() {
		xdr.Uint64(c, &v.Lease.Epoch)
		xdr.Int64(c, &v.Lease.End)
	}
}

// CodeXDR implements xdr.Value.
func (v *ProbeReply) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Sequence)
	xdr.Uint64(c, &v.CapacityBytes)
	xdr.Uint64(c, &v.FreeBytes)
	xdr.Uint64(c, &v.UsedBytes)
	xdr.Uint64(c, &v.LiveBytes)
	xdr.Uint64(c, &v.ObjectCount)
	xdr.Bool(c, &v.IsFull)
	xdr.Int64(c, &v.SyncLatency)
	xdr.Uint64(c, &v.BytesRead)
	xdr.Uint64(c, &v.BytesWritten)
	xdr.Uint64(c, &v.BytesCopied)
	xdr.Uint64(c, &v.CopyRate)
	for index := range v.Latency {
		xdr.Uint64(c, &v.Latency[index])
	}
	xdr.Int64(c, &v.Uptime)
	xdr.SliceFunc(c, &v.Damaged, maxDamagedObjectCount, codeID)
	if c.HasMoreFields() {
		xdr.Uint64(c, &v.DamageCount)
		v.History.CodeXDR(c)
	}
	if c.HasMoreFields() {
		xdr.Bool(c, &v.IgnoresCloneSource)
	} else {
		v.IgnoresCloneSource = true
	}
}

func codeFence(c *xdr.Codec, v *object.Fence) {
	codeID(c, &v.Object)
	xdr.Uint64(c, &v.Epoch)
	codeFencePurpose(c, &v.Purpose)
	xdr.Uint64(c, &v.TruncateLength)
}

// CodeXDR implements xdr.Value.
func (v *FenceRequest) CodeXDR(c *xdr.Codec) {
	fenceRequestWithoutWrites{v}.CodeXDR(c)
	if c.HasMoreFields() {
		for index := range v.Fences {
			xdr.Bool(c, &v.Fences[index].ListsWrites)
			xdr.Uint64(c, &v.Fences[index].LinuxGrantEpoch)
			if undo := v.Fences[index].Undo; undo != nil {
				CodeWriteRecords(c, &undo.FencedWrites)
			}
		}
	}
}

// fenceRequestWithoutWrites is the encoding of the fourth release.
type fenceRequestWithoutWrites struct{ *FenceRequest }

func (v fenceRequestWithoutWrites) CodeXDR(c *xdr.Codec) {
	v.codePreviousFields(c)
	if c.HasMoreFields() {
		for index := range v.Fences {
			xdr.Bool(c, &v.Fences[index].IsComplete)
			codeID(c, &v.Fences[index].CloneSource)
			if undo := v.Fences[index].Undo; undo != nil {
				xdr.Int64(c, &undo.RevokeTime)
				xdr.Uint64(c, &undo.SavedSequence)
				xdr.Uint64(c, &undo.OtherWriterEpoch)
			}
		}
	}
}

func (v *FenceRequest) codePreviousFields(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	xdr.SliceFunc(c, &v.Fences, MaxFenceCount, codeFence)
	if c.HasMoreFields() {
		for index := range v.Fences {
			codeBaseline(c, &v.Fences[index])
		}
	}
}

func codeBaseline(c *xdr.Codec, v *object.Fence) {
	hasBaseline := v.Undo != nil
	if xdr.Bool(c, &hasBaseline); !hasBaseline {
		return
	}
	if c.IsDecoding() {
		v.Undo = new(object.Undo)
	}
	codeStatus(c, &v.Undo.Baseline)
}

// CodeXDR implements xdr.Value.
func (v *FenceReply) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Sequence)
	xdr.SliceFunc(c, &v.Statuses, MaxFenceCount, codeStatus)
	if c.IsDecoding() && len(v.Statuses) > 0 {
		v.Histories = make([]ObjectHistory, len(v.Statuses))
	}
	if c.HasMoreFields() {
		for index := range v.Histories {
			codePrefix(c, &v.Histories[index].Prefix)
			xdr.Uint64(c, &v.Histories[index].TruncateEpoch)
			xdr.Uint64(c, &v.Histories[index].Origin)
		}
	}
	if c.HasMoreFields() {
		for index := range v.Histories {
			CodeWriteRecords(c, &v.Histories[index].Writes)
		}
	}
}

// CodeXDR implements xdr.Value.
func (v *CopyRequest) CodeXDR(c *xdr.Codec) {
	v.codePreviousFields(c)
	if c.HasMoreFields() {
		codePrefix(c, &v.Prefix)
		xdr.Bool(c, &v.IsSourceCurrent)
		xdr.Uint64(c, &v.Origin)
	}
}

func (v *CopyRequest) codePreviousFields(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	codeCopyMode(c, &v.Mode)
	xdr.Uint64(c, &v.Epoch)
	codeID(c, &v.Target)
	codeID(c, &v.Source)
	xdr.String(c, &v.SourceAddress, MaxTextLength)
	xdr.Uint64(c, &v.SourceBoot)
	xdr.Int64(c, &v.Budget)
	codeCopyPriority(c, &v.Priority)
}

type copyReply object.CopyResult

func (v *copyReply) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.IsFinished)
	xdr.Uint64(c, &v.BytesCopied)
	xdr.Uint64(c, &v.Sequence)
	codeStatus(c, &v.Source)
	codeStatus(c, &v.Target)
	if c.HasMoreFields() {
		codePrefix(c, &v.TargetPrefix)
	}
}

// CodeXDR implements xdr.Value.
func (v *ListRequest) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	codeID(c, &v.After)
	xdr.Uint32(c, &v.Limit)
}

// CodeXDR implements xdr.Value.
func (v *ListReply) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, &v.Objects, MaxListCount, codeID)
}

// CodeXDR implements xdr.Value.
func (v *CopySource) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	codeCopyMode(c, &v.Mode)
	xdr.Uint64(c, &v.Epoch)
	codeID(c, &v.Object)
}

// CodeXDR implements xdr.Value.
func (v *CopyNotice) CodeXDR(c *xdr.Codec) {
	v.Source.CodeXDR(c)
	codeID(c, &v.Target)
	xdr.String(c, &v.TargetAddress, MaxTextLength)
	xdr.Uint64(c, &v.BytesCopied)
	xdr.Bool(c, &v.IsFinished)
	xdr.String(c, &v.Error, MaxTextLength)
}

// CodeXDR implements xdr.Value.
func (v *CompareRequest) CodeXDR(c *xdr.Codec) {
	v.Source.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.SubrangeLength)
	if xdr.Uint32(c, &v.SubrangeCount); v.SubrangeCount > MaxSubrangeCount {
		c.FailInvalid("subrange count", v.SubrangeCount)
	}
	xdr.SliceFunc(c, &v.TargetDigests, MaxSubrangeCount, codeDigest)
	xdr.Uint64(c, &v.TargetLength)
	codeCopyPriority(c, &v.Priority)
	xdr.Int64(c, &v.MaxDelay)
	xdr.Bool(c, &v.CanRefuse)
}

// CodeXDR implements xdr.Value.
func (v *Extent) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	xdr.Bool(c, &v.IsHole)
}

// CodeXDR implements xdr.Value.
func (v *CompareReply) CodeXDR(c *xdr.Codec) {
	xdr.Slice(c, &v.Extents, maxExtentCount)
	xdr.Uint32(c, &v.DamagedBlockCount)
	xdr.Bool(c, &v.IsRefused)
	xdr.Payload(c, &v.Data, ChunkSize)
}

// statusReply is the result of BeginCopy and EndCopy.
type statusReply object.Status

// CodeXDR implements xdr.Value.
func (v *statusReply) CodeXDR(c *xdr.Codec) { codeStatus(c, (*object.Status)(v)) }
