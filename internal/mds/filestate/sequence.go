package filestate

// A seqid wraps around and skips 0, so two of them are ordered by their distance (RFC 8881 section 8.2.2).

// AdvanceSequence gives the layout's stateid its next seqid.
func (l *Layout) AdvanceSequence() { l.Sequence = max(l.Sequence+1, 1) }

// HasIssued reports whether sequence is the layout's current seqid or an earlier one.
func (l *Layout) HasIssued(sequence uint32) bool {
	return sequence != 0 && int32(sequence-l.Sequence) <= 0
}

// PrecedesGrant reports whether sequence is older than the latest LAYOUTGET reply.
func (l *Layout) PrecedesGrant(sequence uint32) bool { return int32(sequence-l.GrantSequence) < 0 }
