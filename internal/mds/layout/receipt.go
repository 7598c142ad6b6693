package layout

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// queryReceipts records the sequence numbers of the mirrors in place of the receipts of a standard NFS client, and returns
// the answered queries. Each mirror has acknowledged the writes before their commit arrived, so its number covers them.
// It unlocks entry for the queries, which end when a server is found to be down.
func (m *Manager) queryReceipts(entry *filestate.Entry, client clientstate.Key, encodedBody []byte) (answered []recovery.Fence) {
	if len(encodedBody) > 0 || !entry.File.IsHeldBy(client) || entry.File.Intent.SavesWithoutCommit {
		return nil
	}
	queries := entry.File.PlanReceiptQueries()
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	if m.Leader.WaitDurable(m.ctx) != nil { // A query carries the epoch of the latest grant.
		return nil
	}
	results, _ := m.Registry.Fence(queries) // It fails only with the term, and then has no results.
	for index, result := range results {
		if result.Err == nil {
			answered = append(answered, queries[index])
		}
	}
	return answered
}

// recordCommitBody is clearEarlierSetIDBits and recordReceipts for the body of a LAYOUTCOMMIT. It returns the decoded body.
func (m *Manager) recordCommitBody(entry *filestate.Entry, encoded []byte, clearSetIDBits func() error, answered ...recovery.Fence) (body nfs4.CommitBody, _ error) {
	if len(encoded) == 0 {
		if !entry.File.RecordWritesWithoutReceipts(answered...) {
			return body, nfs4.ErrIO
		}
		m.Files.Flush(entry)
	} else if xdr.Unmarshal(encoded, &body) != nil {
		return body, nfs4.ErrBadXDR
	}
	if body.LastWrite.Epoch > entry.File.GrantEpoch {
		return body, nfs4.ErrInval
	}
	// No crash may keep the commit together with the bits, because its repetition changes nothing.
	if err := m.clearEarlierSetIDBits(entry.File, body.LastWrite, clearSetIDBits); err != nil {
		return body, err
	}
	return body, m.recordReceipts(entry, body.Receipts)
}

// recordReceipts must precede the inode change of the writes that receipts cover.
// It returns nfs4.ErrIO if the file went on from an old disk or an undo without those writes.
func (m *Manager) recordReceipts(entry *filestate.Entry, receipts nfs4.Receipts) error {
	version := entry.File.GetVersion()
	for _, receipt := range receipts {
		store, boot := layoutstate.ParseDeviceID(receipt.Device)
		isValid := m.Signer.IsValidSequence(store, boot, receipt.Sequence)
		if !entry.File.RecordReceipt(store, receipt.Sequence.Number) {
			return nfs4.ErrIO
		}
		if isValid && m.Registry.RecordReceipt(store, boot, receipt.Sequence.Number) {
			continue
		}
		if !entry.File.RecordUnconfirmedReceipt(store, boot) {
			return nfs4.ErrIO
		}
	}
	if entry.File.GetVersion() != version {
		m.Files.Flush(entry)
	}
	return nil
}
