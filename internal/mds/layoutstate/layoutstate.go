// Package layoutstate decides what a client's layout operations mean for a file, and
// which layouts a change of the file recalls. It performs no I/O, so package layout
// and the simulation run the same rules.
package layoutstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// State is what one client holds of one file.
type State struct {
	ID                uint64
	HasRead, HasWrite bool
	// IsStale means that the layout may name a mirror that lacks saved data.
	IsStale bool
}

// BecomesStale reports whether effects make the layout of client stale. That includes
// a revoked writer, which can still read from a mirror that could not be fenced.
func (s *State) BecomesStale(client clientstate.Key, effects *recovery.Effects) bool {
	return s.HasWrite && client == effects.RevokedWriter || s.HasRead && effects.AreReadersStale
}

// NeedsRecall reports whether effects require a recall of the layout of client.
func (s *State) NeedsRecall(client clientstate.Key, effects *recovery.Effects) bool {
	return s.BecomesStale(client, effects) || client == effects.RecalledWriter || s.HasRead && effects.HasServerFailed
}

// ReturnModes ends the layouts of mode, and reports whether client holds none afterwards.
// hasUndeliveredWrites is what the statistics in its LAYOUTRETURN say.
func (s *State) ReturnModes(file *recovery.File, client clientstate.Key, mode nfs4.IOMode, hasUndeliveredWrites bool) (isEmpty bool) {
	if mode != nfs4.IOModeRead && s.HasWrite {
		s.HasWrite = false
		// The statistics of Linux are cumulative, so they do not tell what is still unsaved.
		if hasUndeliveredWrites && !file.Intent.SavesWithoutCommit {
			file.ReturnUnfinished(client)
		} else {
			file.ReturnIntent(client)
		}
	}
	s.HasRead = s.HasRead && mode == nfs4.IOModeReadWrite
	return !s.HasRead && !s.HasWrite
}

// AcceptsCommit reports whether a layout commit with layoutID belongs to the current intent.
// The layout itself need not exist any more, as after a restart.
func AcceptsCommit(file *recovery.File, client clientstate.Key, layoutID uint64) bool {
	return file.IsHeldBy(client) && layoutID >= file.Intent.LayoutID
}

// AdmitAttributeChange returns nil if client may now truncate the file or set its mtime.
func AdmitAttributeChange(file *recovery.File, client clientstate.Key) error {
	// A client saves its writes before it asks for this change.
	file.ReleaseReservation(client)
	if !file.CanSetAttributes() {
		return recovery.ErrMustWait
	}
	file.ObserveServers()
	if !file.RemoveTornAppend() {
		return recovery.ErrMustWait
	}
	return nil
}

// CloseFile ends what client still holds after its last open, and reports whether there
// was anything. An intent with a write layout lasts until that is returned or recalled.
func CloseFile(file *recovery.File, client clientstate.Key, hasWriteLayout bool) (isChanged bool) {
	isIntentClosed := file.IsHeldBy(client) && !hasWriteLayout
	if isIntentClosed {
		file.CloseIntent(client)
	}
	file.MarkIntentClosed(client)
	isReserved := file.InterruptedWriter == client
	file.ReleaseReservation(client)
	return isIntentClosed || isReserved
}
