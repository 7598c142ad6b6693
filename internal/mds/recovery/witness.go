package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// A data server that restarts may have an old disk. Its admission detects that if the
// disk's sequence number is below the recorded one. A write is witnessed if the recorded
// number covers it before it counts as saved, which the receipts in a layout commit ensure.
// An admitted mirror whose saved writes are all witnessed therefore holds them, and needs
// no comparison with another mirror. model/rollback_witness.pml checks these rules.
//
// Linux sends no receipts. Other data servers record the sequence number of its writes, and
// are asked after the admission. Those writes are witnessed once Server.ConfirmedBoot says so.

// mayHideRollback reports whether only another mirror can show that m holds all saved writes.
func (m *Mirror) mayHideRollback() bool {
	return m.IsSuspect && (m.HasUnwitnessedWrites || m.LinuxWriteBoot != 0 && m.LinuxWriteBoot != m.Boot)
}

// findUnconfirmedRival returns a candidate that differs from source, and whose pending confirmation would make it the better source.
func (f *File) findUnconfirmedRival(source *Mirror, candidates []*Mirror) *Mirror {
	for _, mirror := range candidates {
		server := f.getServer(mirror)
		isPending := server.IsConfirmationPending && mirror.LinuxWriteBoot == server.PreviousBoot && !mirror.HasUnwitnessedWrites
		if isPending && mirror != source && source.mayHideRollback() && !mirror.round.status.HasSameContent(source.round.status) {
			return mirror
		}
	}
	return nil
}

// clearUnwitnessedWrites follows a fence that found all saved writes on m. Its sequence number covers them.
func (m *Mirror) clearUnwitnessedWrites() {
	m.HasUnwitnessedWrites = false
	m.LinuxWriteBoot = 0
}

// trackLinuxWrites must precede the update of mirror.Boot, which is the run that the latest layout named.
func (f *File) trackLinuxWrites(mirror *Mirror, server Server) {
	if mirror.LinuxWriteBoot == 0 && f.Intent.SavesWithoutCommit && mirror.ReceivesWrites() {
		mirror.LinuxWriteBoot = mirror.Boot
		f.markChanged()
	}
	if mirror.LinuxWriteBoot != 0 && mirror.LinuxWriteBoot == server.ConfirmedBoot {
		mirror.LinuxWriteBoot = server.Boot
		f.markChanged()
	}
}

// RecordWritesWithoutReceipts records that the holder of the intent commits writes without receipts.
func (f *File) RecordWritesWithoutReceipts() {
	if f.Intent.SavesWithoutCommit {
		return // trackLinuxWrites accounts for them.
	}
	for index := range f.Mirrors {
		if mirror := &f.Mirrors[index]; mirror.ReceivesWrites() {
			f.markUnwitnessed(mirror)
		}
	}
}

// recordAdoptedWrites follows the choice of a source, whose uncommitted writes thereby become
// part of the file. No receipt covers them. A fence does, unless a restart came before it.
func (f *File) recordAdoptedWrites(source *Mirror) {
	var adopted AdoptedContent
	if status := source.round.status; !source.isDamaged() {
		adopted = AdoptedContent{GrantEpoch: f.GrantEpoch, Length: status.Length, Digest: status.Digest}
	}
	if f.Adopted != adopted {
		f.Adopted = adopted
		f.markChanged()
	}
	for _, mirror := range f.selectMirrors((*Mirror).ReceivesWrites) {
		if mirror.IsSuspect || !mirror.isFenced() {
			f.markUnwitnessed(mirror)
		}
	}
}

// AdoptedContent is the content of a source at its choice. It is the whole file for as long as GrantEpoch is the latest grant.
type AdoptedContent struct {
	GrantEpoch object.Epoch
	Length     uint64
	Digest     object.Digest
}

// confirmAdoptedWrites finds the fenced mirrors that have the content of the latest source. They
// need no comparison with that source, whose server may have lost power just after theirs.
func (f *File) confirmAdoptedWrites(mirrors []*Mirror) {
	if f.Adopted.GrantEpoch == 0 || f.Adopted.GrantEpoch != f.GrantEpoch {
		return
	}
	for _, mirror := range mirrors {
		if mirror.mayHideRollback() && mirror.round.status.HasSameContent(object.Status{Length: f.Adopted.Length, Digest: f.Adopted.Digest}) {
			mirror.clearUnwitnessedWrites()
			f.markChanged()
		}
	}
}

func (f *File) markUnwitnessed(mirror *Mirror) {
	if mirror.HasUnwitnessedWrites {
		return
	}
	mirror.HasUnwitnessedWrites = true
	if mirror.IsSuspect {
		f.invalidateReaders()
	}
	f.markChanged()
}

// selectWitnessedMirrors returns the reachable mirrors that hold all saved data, restarted
// ones included. Those are a last resort: they may lack unsaved writes that a reader has seen.
func (f *File) selectWitnessedMirrors() []*Mirror {
	return f.selectMirrors(func(mirror *Mirror) bool {
		return mirror.IsComplete() && !mirror.mayHideRollback() && !mirror.hasTruncate() && f.getServer(mirror).State == ServerUp
	})
}
