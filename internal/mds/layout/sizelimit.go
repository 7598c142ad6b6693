package layout

import (
	"cmp"
	"errors"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Under a byte limit, a write layout of the Go client ends at a size whose bytes are reserved
// in the quota. The client asks for a longer layout before it accepts a write beyond that.

// chooseSizeLimit precedes the grant of intent, and returns the length of its layout or namespace.NoSizeLimit.
// If no grant follows, applyEffects releases the reservation.
func (m *Manager) chooseSizeLimit(entry *filestate.Entry, intent recovery.Intent, desiredSize uint64) (uint64, error) {
	file := entry.File
	switch {
	case !intent.UsesWriteBack:
		return namespace.NoSizeLimit, m.checkLayoutQuota(entry, intent.Client)
	case file.HasIntent() && !file.IsHeldBy(intent.Client):
		// The reservation is the holder's, and GrantWrite will refuse.
		return namespace.NoSizeLimit, nil
	case m.needsSizeLimit(entry):
		m.startRecall(entry, intent.Client, entry.Layouts[intent.Client])
		return 0, nfs4.ErrRecallConflict
	}
	sizeLimit, err := m.Namespace.ReserveQuota(file.ID, desiredSize, getAcceptedSize(file, intent.Client, desiredSize), getGrantedSize(entry, intent.Client))
	if errors.Is(err, syscall.EAGAIN) {
		return 0, nfs4.ErrLayoutTryLater
	}
	return sizeLimit, err
}

// isUnfinishedWriter reports whether the size limit of file is that of client.
func isUnfinishedWriter(file *recovery.File, client clientstate.Key) bool {
	return file.InterruptedWriter == client || file.IsHeldBy(client)
}

// getAcceptedSize returns the part of desiredSize that client may have accepted under its unfinished
// grant. A limit may have been set or lowered since then, or the file moved into another quota.
func getAcceptedSize(file *recovery.File, client clientstate.Key, desiredSize uint64) uint64 {
	if !isUnfinishedWriter(file, client) {
		return 0
	}
	return min(desiredSize, cmp.Or(file.GetSizeLimit(), object.MaxLength))
}

func (m *Manager) restoreReservation(entry *filestate.Entry) {
	m.Namespace.RestoreReservation(entry.File.ID, max(entry.File.GetSizeLimit(), m.getInheritedSizeLimit(entry)))
}

// releaseEndedReservation ends the reservation of a file without a size limit. Linux commits no flush
// that was interrupted or refused, so that reservation lasts until the size is recovered from the mirrors.
func (m *Manager) releaseEndedReservation(entry *filestate.Entry) {
	hasUnchargedWrites := entry.Barrier.HasUncommittedFlush && !entry.IsDeleted() && entry.File.MayHaveUncommittedWrites()
	entry.Barrier.HasUncommittedFlush = hasUnchargedWrites
	switch revokedLimit, successorLimit := m.pruneRevokedReservations(entry); {
	case entry.File.GetSizeLimit() != namespace.NoSizeLimit || hasUnchargedWrites:
	case revokedLimit != namespace.NoSizeLimit:
		m.Namespace.LowerReservation(entry.File.ID, revokedLimit, successorLimit)
	default:
		m.Namespace.ReleaseQuota(entry.File.ID)
	}
}

// restoreRemainingReservations follows the restoration of those of the stored intents, and admits new ones.
func (m *Manager) restoreRemainingReservations() {
	err := m.Files.ScanFilesWithSizeLimit(func(file object.FileID) bool {
		m.notifyFile(file, func(entry *filestate.Entry) {
			if m.restoreReservation(entry); m.getInheritedSizeLimit(entry) == 0 && len(entry.RevokedReservations) == 0 {
				entry.File.SetRevokedSizeLimit(recovery.RevokedSizeLimit{})
			}
		})
		return m.ctx.Err() == nil
	})
	if err != nil && m.ctx.Err() == nil {
		m.Logger.Error("quota reservations cannot be read", "error", err)
	}
	m.Namespace.SetRestoringReservations(false)
}

// needsSizeLimit reports whether a Go client has a write layout from before the file's byte limit applied to it.
func (m *Manager) needsSizeLimit(entry *filestate.Entry) bool {
	// loadIntents may not have reached the file yet.
	m.restoreReservation(entry)
	intent := &entry.File.Intent
	return intent.UsesWriteBack && m.Namespace.LacksReservation(entry.File.ID) &&
		entry.Layouts[intent.Client] != nil && entry.Layouts[intent.Client].HasWrite
}

// runQuotaRecalls ends the reservations that other requests wait for, until the term ends.
func (m *Manager) runQuotaRecalls() {
	var recalledFiles sync.Map
	for {
		files, err := m.Namespace.AwaitQuotaRecalls(m.ctx)
		if err != nil {
			return
		}
		for _, file := range files {
			if _, isRecalled := recalledFiles.LoadOrStore(file, nil); !isRecalled {
				go func() {
					defer recalledFiles.Delete(file)
					m.notifyFile(file, m.recallReservation)
				}()
			}
		}
	}
}

// endCurrentGrant recalls a layout with a size limit. It sets no timeout, because until the end of its lease the
// holder may accept writes that need the reservation. In any other case it waits for the file as a truncate does.
func (m *Manager) endCurrentGrant(entry *filestate.Entry) {
	intent := entry.File.Intent
	if layout := entry.Layouts[intent.Client]; intent.UsesWriteBack && layout != nil && layout.HasWrite {
		m.startRecall(entry, intent.Client, layout)
		return
	}
	m.releaseEndedReservation(entry)
	epoch := entry.File.GrantEpoch
	// After a timeout, the next attempt of the request that needs the bytes starts another wait.
	_ = m.awaitGrant(m.ctx, entry, recovery.AttributeWaiter, func() error {
		file := entry.File
		if file.CanSetAttributes() {
			// A repair that could keep the unsaved tail may be waiting for a server.
			file.ObserveServers()
			file.RemoveTornAppend()
		}
		if file.GetSizeLimit() != namespace.NoSizeLimit && file.GrantEpoch == epoch {
			return recovery.ErrMustWait
		}
		return nil
	})
}
