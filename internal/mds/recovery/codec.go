package recovery

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxStoredMirrorCount limits a decoded record. A file has at most one mirror on each server.
const maxStoredMirrorCount = 4096

// successionVersion is the first format version whose records have a Succession.
const successionVersion = 4

// removedTailVersion is the first one whose records have RemovedTails.
const removedTailVersion = 5

// restoredTrashVersion is the first one whose records have OutlivesDeletion.
const restoredTrashVersion = 6

// currentBlocksVersion is the first one whose mirrors have HasCurrentBlocks.
const currentBlocksVersion = 7

// absentWriterVersion is the first one whose records have an AbsentWriter.
const absentWriterVersion = 7

// absentGrantVersion is the first one whose AbsentWriter has a GrantEpoch.
const absentGrantVersion = 8

// savedSequenceVersion is the first one with UnfencedState.SavedSequence and Record.Repetition.
const savedSequenceVersion = 9

// earlierWriterVersion is the first one with an earlierAbsentWriter.
const earlierWriterVersion = 10

// fencedWritesVersion is the first one with UnfencedState.FencedWrites.
const fencedWritesVersion = 10

// expectedWriterVersion is the first one with Record.isWriterExpectedBack.
const expectedWriterVersion = 11

// revokedLimitVersion is the first one with Record.RevokedSizeLimit.
const revokedLimitVersion = 12

// decidedContentVersion is the first one with Record.isContentDecided.
const decidedContentVersion = 13

// CodeXDR implements xdr.Value.
func (r *Record) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &r.MirrorCount)
	xdr.Slice(c, &r.Mirrors, maxStoredMirrorCount)
	xdr.Slice(c, &r.Extras, MaxExtraCount)
	xdr.Uint64(c, &r.Source)
	xdr.Uint64(c, &r.Intent.Client)
	xdr.Uint64(c, &r.Intent.LayoutID)
	xdr.Bool(c, &r.Intent.SavesWithoutCommit)
	xdr.Uint64(c, &r.InterruptedWriter)
	xdr.Uint64(c, &r.GrantEpoch)
	xdr.Bool(c, &r.IsUnverified)
	xdr.Uint32(c, &r.Evidence)
	xdr.Bool(c, &r.HasUndecidedWrites)
	xdr.Uint64(c, &r.Length)
	xdr.Uint64(c, &r.Digest[0])
	xdr.Uint64(c, &r.Digest[1])
	xdr.Slice(c, &r.History, maxHistoryLength)
	// Only a stored record has a format version, and can be older than this program.
	hasSuccession := c.FormatVersion == 0 || c.FormatVersion >= successionVersion
	for index := range r.Mirrors {
		if hasSuccession {
			xdr.Bool(c, &r.Mirrors[index].HasUnwitnessedWrites)
		} else {
			r.Mirrors[index].HasUnwitnessedWrites = r.IsUnverified
		}
	}
	if hasSuccession {
		xdr.Bool(c, &r.Intent.IsClosed)
		xdr.Uint64(c, &r.Succession.LastWriter)
		xdr.Uint64(c, &r.Succession.OtherWriterEpoch)
		xdr.Uint64(c, &r.Succession.TruncateEpoch)
		xdr.Uint64(c, &r.PendingAppend.Offset)
		xdr.Uint64(c, &r.PendingAppend.End)
	}
	if c.FormatVersion == successionVersion {
		var only UncomparedSource
		if xdr.Uint64(c, &only.Store); only.Store != 0 {
			r.UncomparedSources = []UncomparedSource{only}
		}
	}
	if c.FormatVersion == 0 || c.FormatVersion >= removedTailVersion {
		xdr.Bool(c, &r.PendingAppend.MayBeAcknowledged)
		xdr.Bool(c, &r.PendingAppend.MayBeCopied)
		xdr.Slice(c, &r.RemovedTails, maxRemovedTailCount)
		xdr.Bool(c, &r.MayHaveSavedTail)
		r.Adopted.CodeXDR(c)
		xdr.Slice(c, &r.UncomparedSources, maxUncomparedSourceCount)
		if r.HasIntent() {
			xdr.Bool(c, &r.Intent.UsesWriteBack)
		}
		hasSizeLimit := r.GetSizeLimit() != 0
		if xdr.Bool(c, &hasSizeLimit); hasSizeLimit {
			xdr.Uint64(c, &r.sizeLimit)
		}
		for index := range r.Mirrors {
			xdr.Uint64(c, &r.Mirrors[index].LinuxWriteBoot)
		}
	} else {
		r.MayHaveSavedTail = r.IsUnverified
	}
	if c.FormatVersion == 0 || c.FormatVersion >= restoredTrashVersion {
		xdr.Bool(c, &r.OutlivesDeletion)
	}
	if c.FormatVersion == 0 || c.FormatVersion >= currentBlocksVersion {
		for index := range r.Mirrors {
			xdr.Bool(c, &r.Mirrors[index].HasCurrentBlocks)
		}
	}
	if c.FormatVersion == 0 || c.FormatVersion >= absentWriterVersion {
		r.AbsentWriter.CodeXDR(c)
	}
	if c.FormatVersion == 0 || c.FormatVersion >= savedSequenceVersion {
		xdr.Uint32(c, &r.Repetition)
	}
	if r.AbsentWriter.Client != 0 && (c.FormatVersion == 0 || c.FormatVersion >= earlierWriterVersion) {
		r.earlierAbsentWriter.CodeXDR(c)
		xdr.Uint64(c, &r.earlierAbsentWriter.successorEpoch)
	}
	if r.InterruptedWriter != 0 && (c.FormatVersion == 0 || c.FormatVersion >= expectedWriterVersion) {
		xdr.Bool(c, &r.isWriterExpectedBack)
	}
	if c.FormatVersion == 0 || c.FormatVersion >= revokedLimitVersion {
		r.RevokedSizeLimit.CodeXDR(c)
	}
	if r.Evidence != 0 && (c.FormatVersion == 0 || c.FormatVersion >= decidedContentVersion) {
		xdr.Bool(c, &r.isContentDecided)
	}
}

// CodeXDR implements xdr.Value.
func (l *RevokedSizeLimit) CodeXDR(c *xdr.Codec) {
	isSet := l.Client != 0
	if xdr.Bool(c, &isSet); isSet {
		xdr.Uint64(c, &l.Client)
		xdr.Uint64(c, &l.Epoch)
		xdr.Uint64(c, &l.SizeLimit)
	}
}

// CodeXDR implements xdr.Value.
func (w *AbsentWriter) CodeXDR(c *xdr.Codec) {
	if xdr.Uint64(c, &w.Client); w.Client == 0 {
		return
	}
	xdr.Uint64(c, &w.OtherWriterEpoch)
	xdr.Uint64(c, &w.Size)
	xdr.SliceFunc(c, &w.ChangedRanges, maxChangedRangeCount, func(c *xdr.Codec, changed *object.Range) {
		xdr.Uint64(c, &changed.Offset)
		xdr.Uint64(c, &changed.Length)
	})
	if c.FormatVersion == 0 || c.FormatVersion >= absentGrantVersion {
		xdr.Uint64(c, &w.GrantEpoch)
	}
}

// CodeXDR implements xdr.Value.
func (r *EpochRange) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &r.After)
	xdr.Uint64(c, &r.Through)
}

// CodeXDR implements xdr.Value.
func (m *Mirror) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &m.Store)
	xdr.Uint64(c, &m.Serial)
	xdr.Uint32(c, &m.Coverage)
	xdr.Uint64(c, &m.From)
	xdr.Uint64(c, &m.Until)
	xdr.Uint64(c, &m.TruncateLength)
	xdr.Uint64(c, &m.Boot)
	xdr.Uint64(c, &m.RollbackEpoch)
	xdr.Bool(c, &m.IsSuspect)
	xdr.Bool(c, &m.HasError)
	xdr.Bool(c, &m.IsLeaving)
	m.UnfencedState.CodeXDR(c)
}

// CodeXDR implements xdr.Value.
func (e *UnfencedState) CodeXDR(c *xdr.Codec) {
	if xdr.Int64(c, &e.RevokeTime); e.RevokeTime == 0 {
		return
	}
	xdr.Bool(c, &e.HasBaseline)
	xdr.Uint64(c, &e.Baseline.Length)
	xdr.Uint64(c, &e.Baseline.Digest[0])
	xdr.Uint64(c, &e.Baseline.Digest[1])
	xdr.Uint64(c, &e.Baseline.WriteEpoch)
	xdr.Uint64(c, &e.Baseline.WriteCount)
	if c.FormatVersion == 0 || c.FormatVersion >= savedSequenceVersion {
		xdr.Uint32(c, &e.Position)
		xdr.Uint64(c, &e.SavedSequence)
		xdr.Uint64(c, &e.OtherWriterEpoch)
	}
	if c.FormatVersion == 0 || c.FormatVersion >= fencedWritesVersion {
		var writes []object.WriteRecord
		if e.FencedWrites != nil {
			writes = *e.FencedWrites
		}
		if control.CodeWriteRecords(c, &writes); c.IsDecoding() && len(writes) > 0 {
			e.FencedWrites = &writes
		}
	}
}

// CodeXDR implements xdr.Value.
func (e *Event) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &e.UnixNanoseconds)
	xdr.Uint32(c, &e.Kind)
	xdr.Uint64(c, &e.Store)
	xdr.Uint64(c, &e.Value)
}

// CodeXDR implements xdr.Value.
func (a *AdoptedContent) CodeXDR(c *xdr.Codec) {
	if xdr.Uint64(c, &a.GrantEpoch); a.GrantEpoch == 0 {
		return
	}
	xdr.Uint64(c, &a.Length)
	xdr.Uint64(c, &a.Digest[0])
	xdr.Uint64(c, &a.Digest[1])
}

// CodeXDR implements xdr.Value.
func (s *UncomparedSource) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &s.Store)
	xdr.Uint64(c, &s.Boot)
}
