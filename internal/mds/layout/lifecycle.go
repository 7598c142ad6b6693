package layout

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// returnAfterCloseTimeout is how long a layout may outlive its last open before it is recalled.
const returnAfterCloseTimeout = time.Second

// loadIntents tells the files with stored intents of server failures, and
// revokes the intents whose client has no record and so cannot reclaim.
func (m *Manager) loadIntents(intents map[clientstate.Key][]object.FileID) {
	defer m.restoreRemainingReservations()
	for client, files := range intents {
		isLost := !m.Sessions.HasClient(client)
		for _, file := range files {
			m.notifyFile(file, func(entry *filestate.Entry) {
				m.restoreReservation(entry)
				entry.File.ObserveServers()
				// The server's own layout, if there is one, is from this term.
				if isLost && entry.Layouts[client] == nil {
					m.loseClient(entry, client)
				}
			})
		}
		if isLost {
			m.markDecided(client)
		}
	}
}

// ReclaimOpen records that client has reclaimed an open for writing.
func (m *Manager) ReclaimOpen(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) { entry.File.ReclaimOpen(client) })
}

// RecordUnsavedWrites follows the reclaim of an open whose client has unsaved writes to file.
func (m *Manager) RecordUnsavedWrites(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) {
		entry.File.RecordUnsavedWrites(client)
		m.reclaimRevokedReservation(entry, client)
	})
}

// RecordRefusedClose records a CLOSE that client has sent on a lost session.
func (m *Manager) RecordRefusedClose(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) { entry.File.RecordRefusedClose(client) })
}

// ReclaimLayout restores the state of a read-write layout from before the restart, and reports whether it did.
func (m *Manager) ReclaimLayout(client clientstate.Key, file object.FileID, args *nfs4.ReclaimLayoutArgs) (isValid bool) {
	layoutID := parseStateID(args.StateID)
	m.notifyFile(file, func(entry *filestate.Entry) {
		isValid = m.checkWriteQuota(entry, client) == nil && entry.File.ReclaimLayout(client, layoutID, args.Epoch)
		if isValid {
			layout := m.addLayout(entry, client, layoutID)
			layout.HasWrite = true
			layout.Sequence = args.StateID.Sequence
			layout.GrantSequence = args.StateID.Sequence
		}
	})
	return isValid
}

// CompleteReclaim gives the verdict on each intent that client had at the restart.
func (m *Manager) CompleteReclaim(client clientstate.Key) {
	m.layoutRecords.DiscardInheritedLayouts(client)
	m.getClient(client).replayedCreates.Clear()
	files := m.getClient(client).storedIntents
	for _, file := range files {
		m.notifyFile(file, func(entry *filestate.Entry) {
			if !entry.File.IsHeldBy(client) {
				return
			}
			m.marks.SuspectReclaimer(entry, client)
			if entry.File.CompleteReclaim(client) {
				m.reclaimedIntentCount.Add(1)
			} else {
				m.unreclaimedIntentCount.Add(1)
			}
		})
	}
	if len(files) > 0 {
		m.reclaimDuration.Store(int64(time.Since(m.StartTime)))
	}
	m.markDecided(client)
}

// markDecided records that every stored intent of client has its verdict.
func (m *Manager) markDecided(client clientstate.Key) {
	if m.getClient(client).isUndecided.Swap(false) {
		m.undecidedClientCount.Add(-1)
	}
}

// HasUndecidedIntents reports whether an intent from before the restart still lacks its verdict.
func (m *Manager) HasUndecidedIntents() bool { return m.undecidedClientCount.Load() > 0 }

// ReleaseClient revokes the layouts and intents of a client that is gone.
func (m *Manager) ReleaseClient(client clientstate.Key) {
	state := m.getClient(client)
	files := slices.Concat(state.storedIntents, state.listLayoutFiles())
	slices.Sort(files)
	for _, file := range slices.Compact(files) {
		m.notifyFile(file, func(entry *filestate.Entry) { m.loseClient(entry, client) })
	}
	m.markDecided(client)
	m.layoutRecords.RemoveHost(client)
	m.marks.RemoveHost(client)
	m.clients.Delete(client)
}

func (m *Manager) loseClient(entry *filestate.Entry, client clientstate.Key) {
	m.marks.LoseWriter(entry, client)
	m.removeLayout(entry, client)
	if entry.File.LoseClient(client) {
		m.recordUnreclaimedGrant(entry)
		m.unreclaimedIntentCount.Add(1)
	}
}

// CheckExclusion returns NFS4ERR_DELAY while the writes of a revoked writer can still change file.
func (m *Manager) CheckExclusion(file object.FileID) error {
	if namespace.IsInSnapshot(file) {
		return nil
	}
	entry, err := m.Files.Lock(file)
	if err != nil {
		return err
	}
	writer := entry.File.Intent.Client
	// loadIntents may not have reached the intent of a client that was lost before the restart.
	isWriterLost := entry.File.HasIntent() && entry.Layouts[writer] == nil && !m.Sessions.HasClient(writer)
	// An append that a repair is still copying would otherwise appear while the caller has the file.
	hasAbandonedAppend := entry.File.HasAbandonedAppend()
	if hasAbandonedAppend {
		entry.File.RemoveTornAppend()
	}
	hidesRanges := entry.File.Intent.SavesWithoutCommit && hasUnguardedGrant(entry)
	if !isWriterLost && !hasAbandonedAppend && !entry.File.HasUndecidedWrites && !hidesRanges {
		m.Files.Unlock(entry)
		return nil
	}
	m.unlock(entry)
	return nfs4.ErrDelay
}

// CloseFile ends what client still holds after its last open of file.
func (m *Manager) CloseFile(client clientstate.Key, file object.FileID) {
	m.marks.EndContinuation(client, file)
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return
	}
	m.marks.CloseMark(entry, client)
	layout := entry.Layouts[client]
	if layout != nil {
		m.recallUnlessUsed(client, file, layout)
	}
	if layoutstate.CloseFile(entry.File, client, layout != nil && layout.HasWrite) {
		m.unlock(entry)
		return
	}
	m.Files.Unlock(entry)
}

// recallUnlessUsed recalls a layout that is neither returned nor requested again
// in time. Linux can hold one that it does not know of.
func (m *Manager) recallUnlessUsed(client clientstate.Key, file object.FileID, layout *filestate.Layout) {
	grantCount := layout.GrantCount
	time.AfterFunc(returnAfterCloseTimeout, func() {
		if entry := m.Files.LockIfActive(file); entry != nil {
			if entry.Layouts[client] == layout && layout.GrantCount == grantCount {
				m.startRecall(entry, client, layout)
			}
			m.Files.Unlock(entry)
		}
	})
}

// DeleteFile destroys a file that has no link and no open.
func (m *Manager) DeleteFile(file object.FileID) { m.notifyFile(file, m.Files.Destroy) }
