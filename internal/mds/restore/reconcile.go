package restore

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Outcome says what a file holds after a restore.
type Outcome string

const (
	// OutcomeUnchanged files show no sign of a change since the backup.
	OutcomeUnchanged Outcome = "unchanged"
	// OutcomeUpdated files have newer content, on which all their objects agree.
	OutcomeUpdated Outcome = "updated"
	// OutcomeConflict files are at least as new as the backup, and have orphan objects with other content.
	OutcomeConflict Outcome = "conflict"
	// OutcomeUnavailable files wait for a data server that the restore did not reach.
	OutcomeUnavailable Outcome = "unavailable"
	// OutcomeLost files have no object that is known to be complete, usually because they were deleted.
	OutcomeLost Outcome = "lost"
)

// foundObject is a fenced object on a reachable server.
type foundObject struct {
	id     object.ID
	status object.Status
	store  object.StoreID
	boot   object.BootID
	// prefix and truncateEpoch are those of control.ObjectHistory.
	prefix        object.CurrentPrefix
	truncateEpoch object.Epoch
	// rollbackEpoch is the server's latest rollback that the backup knows of.
	rollbackEpoch object.Epoch
	// isRolledBack means that the server's disk is older than the backup.
	isRolledBack bool
	// isContinuation means that the server's disk is known to have kept all that it held at the backup.
	isContinuation bool
	// wasPartial means that an object without a prefix has been a partial mirror, and the backup does not record the end of that repair.
	wasPartial bool
	// wasDeletionQueued means that the backup has a deletion record of the object, which the restore has canceled.
	wasDeletionQueued bool
	// hasRevivedContent means that the content is older than the backup; see markRevivedContent.
	hasRevivedContent bool
	server            *dataServer
}

// backupFile is a file as the backup describes it, with the objects that exist now.
type backupFile struct {
	record  recovery.Record
	inode   namespace.Inode
	objects []foundObject
	// isInSnapshot means that a snapshot reads the objects of the file.
	isInSnapshot bool
	isReachable  func(object.StoreID) bool
	// isRetired reports an unreachable store that is not expected back.
	isRetired func(object.StoreID) bool
	// epoch is the Serial of no object.
	epoch object.Epoch
	// termEndEpoch is above every epoch of the backup's term, and below those of later terms.
	termEndEpoch object.Epoch
	// hasEqualIntactBlocks has the result for each pair of listDamagedPairs.
	hasEqualIntactBlocks map[[2]object.ID]bool
}

// reconciliation is the state of a file after the restore.
//
// Invariant: record has no intent, no truncate or undo that could cut newer data, and the objects that it lists have
// the same content or are candidates. No repair can therefore overwrite or drop other content.
type reconciliation struct {
	record  recovery.Record
	outcome Outcome
	// isContentUnknown means that the backup does not vouch for the content. The file then gets size.
	isContentUnknown    bool
	size, dataBytes     uint64
	mirroredObjectCount int
}

func (f *backupFile) makeEmptyResult() reconciliation {
	return reconciliation{record: recovery.Record{MirrorCount: f.inode.MirrorCount}, outcome: OutcomeUnchanged}
}

func (f *backupFile) reconcile() reconciliation {
	result := f.makeEmptyResult()
	// A file in the trash may have left it since the backup, so its expiry must not delete its objects.
	result.record.OutlivesDeletion = f.inode.IsOnlyInTrash()
	if f.inode.LinkCount == 0 && !f.inode.IsOnlyInTrash() && !f.isInSnapshot {
		// The MDS destroys an unlinked file, and would delete its mirrors.
		return result
	}
	result.record.GrantEpoch, result.record.History = f.record.GrantEpoch, f.record.History
	// The grants and truncates since the backup are unknown, so no client may repeat an unsaved write.
	result.record.Succession.TruncateEpoch = f.epoch
	f.markRevivedContent()
	f.objects = slices.DeleteFunc(slices.Clone(f.objects), f.wasOrphan)
	if source, found := f.findSource(); found {
		f.adoptObjects(&result, source)
	} else if f.hasSavedData() {
		f.recordMissingData(&result)
	} else if len(f.objects) > 0 {
		result.outcome = OutcomeConflict
	}
	return result
}

// wasOrphan reports whether found is an orphan of an earlier restore, whose epoch TruncateEpoch includes.
// No write, truncate or deletion has reached it since, so it says nothing about the file.
func (f *backupFile) wasOrphan(found foundObject) bool {
	_, isListed := f.findMirror(found)
	return !isListed && found.id.Serial < f.record.Succession.TruncateEpoch
}

func (f *backupFile) hasSavedData() bool {
	return len(f.record.Mirrors) > 0 && (f.record.Length > 0 || f.record.IsUnverified && f.inode.Size > 0)
}

func (f *backupFile) hasVerifiedContent(found foundObject) bool {
	return len(f.record.Mirrors) > 0 && !f.record.IsUnverified &&
		found.status.HasSameContent(object.Status{Length: f.record.Length, Digest: f.record.Digest})
}

func (f *backupFile) findMirror(found foundObject) (recovery.Mirror, bool) {
	index := slices.IndexFunc(f.record.Mirrors, func(mirror recovery.Mirror) bool { return mirror.Serial == found.id.Serial })
	if index < 0 {
		return recovery.Mirror{}, false
	}
	return f.record.Mirrors[index], true
}

// isComplete reports whether found holds at least what was saved at the time of the backup.
func (f *backupFile) isComplete(found foundObject) bool {
	if found.hasRevivedContent {
		return false
	}
	if f.hasVerifiedContent(found) || f.provesCompleteness(found) {
		return true
	}
	mirror, isListed := f.findMirror(found)
	// A later write does not prove the repair of a rollback, because a partial mirror receives writes too.
	isIntact := !found.isRolledBack && mirror.RollbackEpoch >= found.rollbackEpoch
	return isListed && wasComplete(&mirror) && isIntact && !f.isOlderThanBackup(found) && !f.mayBeUnfinished(found)
}

// provesCompleteness reports whether the header of found shows that it was a complete mirror after the backup's last change.
// That holds even if the backup does not list the object, or its disk has been rolled back.
func (f *backupFile) provesCompleteness(found foundObject) bool {
	if truncateEpoch := f.record.Succession.TruncateEpoch; truncateEpoch > f.record.GrantEpoch {
		// Further truncates raise no epoch. A write follows them all, as do an object from after the backup and the end of a copy that it has seen unfinished.
		mirror, isListed := f.findMirror(found)
		isNewObject := !isListed && found.id.Serial > truncateEpoch && f.isNewerThanMirrors(found)
		wasCopyTarget := isListed && (mirror.Coverage == recovery.CoverageEmpty || mirror.Coverage == recovery.CoveragePartial) &&
			mirror.RollbackEpoch >= found.rollbackEpoch && found.status.Length <= mirror.TruncateLength
		isLaterCopy := (isNewObject || wasCopyTarget) && !found.isRolledBack && found.prefix.Epoch > truncateEpoch
		return found.prefix.IsWhole() && (found.status.WriteEpoch > truncateEpoch || isLaterCopy)
	}
	// The fence that found a mirror lost had already marked it as complete.
	mirror, isListed := f.findMirror(found)
	mayBeLost := isListed && mirror.Coverage == recovery.CoverageLost && found.status.WriteEpoch <= f.record.GrantEpoch
	return found.prefix.IsWhole() && found.prefix.Epoch > f.record.GrantEpoch && !mayBeLost
}

func (f *backupFile) isNewerThanMirrors(found foundObject) bool {
	return !slices.ContainsFunc(f.record.Mirrors, func(mirror recovery.Mirror) bool { return mirror.Serial > found.id.Serial })
}

// isOlderThanBackup reports whether found differs from the verified content without a later write or a truncate.
// That reveals an old disk whose list of runs does not reach back to the backup. A copy
// transfers no write, so an object without any can be judged only beside one that has the verified content.
// A repair in place leaves the last write outdated too, so only isContinuation distinguishes a later truncate from an old disk.
func (f *backupFile) isOlderThanBackup(found foundObject) bool {
	last := f.findLastWrite(found)
	lacksCommittedWrite := last.Epoch != 0 && last.Compare(f.inode.CommittedWrite) < 0
	isTruncated := found.isContinuation && found.status.Length < f.record.Length
	if !f.record.IsUnverified && found.status.DamagedBlockCount == 0 && lacksCommittedWrite && !isTruncated {
		return true
	}
	return last.Epoch <= f.record.GrantEpoch && slices.ContainsFunc(f.objects, func(other foundObject) bool {
		return f.hasVerifiedContent(other) && (found.status.Length >= f.record.Length || last.Compare(f.findLastWrite(other)) < 0)
	})
}

func wasComplete(mirror *recovery.Mirror) bool {
	return mirror.IsComplete() || mirror.Coverage == recovery.CoverageCandidate
}

// chooseSize returns the size of a file with the content of source. No object records
// a trailing hole, so that of the backup stays unless source shows a truncate.
func (f *backupFile) chooseSize(source foundObject) uint64 {
	length := f.record.Length
	if f.record.IsUnverified {
		length = f.inode.GetDataEnd()
	}
	// The writer of a preallocated file usually ends with a truncate to its data, which an object without a prefix does not record.
	hasFinalTruncate := f.record.HasIntent() && (source.truncateEpoch > f.record.GrantEpoch || !source.prefix.IsKnown())
	if _, isListed := f.findMirror(source); isListed && !hasFinalTruncate && source.status.Length >= length {
		return max(source.status.Length, f.inode.Size)
	}
	return source.status.Length
}

// findSource returns the object whose content the file gets. An object for which neither the
// backup nor its own header vouches can be an unfinished copy or a partial mirror, so it
// counts only as one of a whole set of identical mirrors.
func (f *backupFile) findSource() (foundObject, bool) {
	complete := slices.DeleteFunc(slices.Clone(f.objects), func(found foundObject) bool { return !f.isComplete(found) })
	if len(complete) > 0 {
		// An object without a prefix may be the newest, so epochs can order only a set in which each has one.
		if slices.ContainsFunc(complete, func(found foundObject) bool { return !found.prefix.IsKnown() }) {
			for index := range complete {
				complete[index].prefix = object.CurrentPrefix{}
			}
		}
		return slices.MaxFunc(complete, f.compareSources), true
	}
	if !f.isIdenticalSet() {
		return foundObject{}, false
	}
	return f.objects[0], true
}

// findLastWrite returns the latest client write that led to the content of found. A copy transfers none.
func (f *backupFile) findLastWrite(found foundObject) object.WritePosition {
	last := found.status.GetLastWrite()
	for _, other := range f.objects {
		if other.status.HasSameContent(found.status) && other.status.GetLastWrite().Compare(last) > 0 {
			last = other.status.GetLastWrite()
		}
	}
	return last
}

// mayHaveRevokedWrites reports whether a revoked writer could reach found at the backup, and no later grant has used it.
func (f *backupFile) mayHaveRevokedWrites(found foundObject) bool {
	mirror, _ := f.findMirror(found)
	return mirror.UnfencedState.RevokeTime != 0 && f.findLastWrite(found).Epoch <= f.record.GrantEpoch
}

// compareSources prefers an undamaged object, then one that no revoked writer could reach, then the one
// that was complete last, then a changed one, then the latest write. Between equal writes, an applied truncate wins.
// Objects that still tie differ in unsaved writes. The last criteria make every restore choose the same one.
func (f *backupFile) compareSources(a, b foundObject) int {
	getRank := func(isPreferred bool) int {
		if isPreferred {
			return 1
		}
		return 0
	}
	return cmp.Or(
		cmp.Compare(b.status.DamagedBlockCount, a.status.DamagedBlockCount),
		cmp.Compare(getRank(!f.mayHaveRevokedWrites(a)), getRank(!f.mayHaveRevokedWrites(b))),
		cmp.Compare(a.prefix.Epoch, b.prefix.Epoch),
		cmp.Compare(getRank(!f.hasVerifiedContent(a)), getRank(!f.hasVerifiedContent(b))),
		f.findLastWrite(a).Compare(f.findLastWrite(b)),
		cmp.Compare(b.status.Length, a.status.Length),
		cmp.Compare(a.status.DataBlockCount, b.status.DataBlockCount),
		cmp.Compare(len(f.selectIdentical(a)), len(f.selectIdentical(b))),
		cmp.Compare(b.id.Serial, a.id.Serial))
}

// canMirror reports whether other holds the content of source. Two damaged objects of one content can heal each other.
func (f *backupFile) canMirror(source, other foundObject) bool {
	isSameVersion := other.status.Length == source.status.Length && other.status.Digest == source.status.Digest
	return other.status.HasSameContent(source.status) || source.status.DamagedBlockCount > 0 && isSameVersion ||
		other.status.DamagedBlockCount > 0 && f.hasEqualIntactBlocks[[2]object.ID{source.id, other.id}]
}

// listDamagedPairs returns the pairs of objects of which one is damaged, and neither can have missed a write that the other has.
// Otherwise an outdated block could replace a damaged one.
func (f *backupFile) listDamagedPairs() (pairs []objectPair) {
	wasIntact := func(found foundObject) bool {
		mirror, isListed := f.findMirror(found)
		return isListed && mirror.IsComplete() && !found.isRolledBack && mirror.RollbackEpoch >= found.rollbackEpoch
	}
	for index, first := range f.objects {
		for _, second := range f.objects[:index] {
			a, b := first.status, second.status
			hasSameWrites := a.GetLastWrite() == b.GetLastWrite() ||
				!f.record.IsUnverified && first.isContinuation && second.isContinuation && max(a.WriteEpoch, b.WriteEpoch) <= f.record.GrantEpoch
			if a.DamagedBlockCount+b.DamagedBlockCount > 0 && a.Length == b.Length && hasSameWrites && wasIntact(first) && wasIntact(second) {
				pairs = append(pairs, objectPair{first, second})
			}
		}
	}
	return pairs
}

// compareDamagedObjects precedes reconcile. compare is objectPair.hasEqualIntactBlocks.
func (f *backupFile) compareDamagedObjects(compare func(objectPair) (bool, error)) error {
	f.hasEqualIntactBlocks = map[[2]object.ID]bool{}
	for _, pair := range f.listDamagedPairs() {
		isEqual, err := compare(pair)
		if err != nil {
			return err
		}
		f.hasEqualIntactBlocks[[2]object.ID{pair[0].id, pair[1].id}] = isEqual
		f.hasEqualIntactBlocks[[2]object.ID{pair[1].id, pair[0].id}] = isEqual
	}
	return nil
}

func (f *backupFile) hasOtherContent(source foundObject) bool {
	return slices.ContainsFunc(f.objects, func(other foundObject) bool {
		return other.id != source.id && !f.canMirror(source, other)
	})
}

// selectIdentical returns source and its identical objects, one for each server.
func (f *backupFile) selectIdentical(source foundObject) []foundObject {
	identical := []foundObject{source}
	for _, other := range f.objects {
		isServerUsed := slices.ContainsFunc(identical, func(selected foundObject) bool { return selected.store == other.store })
		if !isServerUsed && f.canMirror(source, other) {
			identical = append(identical, other)
		}
	}
	return identical
}

// findPartialEpoch returns Mirror.From for found. It is nonzero if the object may have written ranges, so that
// the object does not become partial again, and a later restore does not attribute those ranges to an unfinished repair.
func (f *backupFile) findPartialEpoch(found foundObject) object.Epoch {
	mirror, _ := f.findMirror(found)
	if mirror.MayHaveBecomePartial(found.status, f.record.GrantEpoch) {
		return f.epoch
	}
	return mirror.From
}

func (f *backupFile) adoptObjects(result *reconciliation, source foundObject) {
	record := &result.record
	for _, found := range f.selectIdentical(source) {
		record.Mirrors = append(record.Mirrors, recovery.Mirror{
			Store: found.store, Serial: found.id.Serial, TruncateLength: object.NoTruncate, Boot: found.boot, RollbackEpoch: found.rollbackEpoch,
			From: f.findPartialEpoch(found),
		})
		if found.status.DamagedBlockCount > 0 {
			record.Evidence, record.IsUnverified = record.Evidence|recovery.EvidenceDamage, true
		}
	}
	record.Source, record.Length, record.Digest = source.id.Serial, source.status.Length, source.status.Digest
	if len(record.Mirrors) != int(record.MirrorCount) {
		record.Evidence |= recovery.EvidenceMirrorCount
	}
	result.mirroredObjectCount, result.isContentUnknown = len(record.Mirrors), !f.hasVerifiedContent(source)
	result.size, result.dataBytes = f.chooseSize(source), source.status.DataBlockCount*object.BlockSize
	if length := f.findPendingTruncate(source); length < source.status.Length {
		for index := range record.Mirrors {
			record.Mirrors[index].TruncateLength = length
		}
		record.Length, record.IsUnverified, result.isContentUnknown = length, true, false
		record.Evidence |= recovery.EvidenceServerFailure // It queues the repair that applies the truncate.
	}
	switch {
	case f.hasOtherContent(source) || f.mayHaveRevokedWrites(source):
		result.outcome = OutcomeConflict
	case result.isContentUnknown && f.mayHaveChanged(source):
		result.outcome = OutcomeUpdated
	}
}

// mayHaveChanged reports whether source, whose content the backup does not vouch for, may differ from the backup's file.
func (f *backupFile) mayHaveChanged(source foundObject) bool {
	last := f.findLastWrite(source)
	// The writer of the backup's time goes on under the same grant.
	hasUncommittedWrite := f.record.HasIntent() && last.Epoch == f.record.GrantEpoch && last.Compare(f.inode.CommittedWrite) > 0
	// A copy transfers no write, so the only record of a later one can be gone with a mirror.
	mayHaveMissingWrite := source.status.Length > 0 && slices.ContainsFunc(f.record.Mirrors, func(mirror recovery.Mirror) bool {
		return wasComplete(&mirror) && !slices.ContainsFunc(f.objects, func(found foundObject) bool { return found.id.Serial == mirror.Serial })
	})
	return !f.record.IsUnverified || last.Epoch > f.record.GrantEpoch || hasUncommittedWrite || mayHaveMissingWrite ||
		source.status.Length != f.inode.GetDataEnd() || f.chooseSize(source) != f.inode.Size
}

// findPendingTruncate returns the length of a truncate from before the backup that source
// lacks, or object.NoTruncate. It requires proof that source or the whole file has not changed since.
func (f *backupFile) findPendingTruncate(source foundObject) uint64 {
	// The first fence after the backup would have applied it, before any copy of newer data.
	if mirror, isListed := f.findMirror(source); isListed && source.prefix.IsKnown() && max(source.status.WriteEpoch, source.truncateEpoch) <= f.record.GrantEpoch {
		return mirror.TruncateLength
	}
	isUntouched := !f.record.HasIntent() && len(f.objects) == len(f.record.Mirrors) && !f.hasOtherContent(source) &&
		f.findLastWrite(source).Epoch <= f.record.GrantEpoch
	length := uint64(0)
	for _, found := range f.objects {
		mirror, isListed := f.findMirror(found)
		if !isUntouched || !isListed {
			return object.NoTruncate
		}
		length = max(length, mirror.TruncateLength)
	}
	return length
}

// recordMissingData gives the file only mirrors that no copy can overwrite,
// and a length that makes a missing or short object an error instead of zeros.
func (f *backupFile) recordMissingData(result *reconciliation) {
	record := &result.record
	result.outcome = OutcomeLost
	hasNoTruncate := func(mirror recovery.Mirror) bool {
		return wasComplete(&mirror) && mirror.TruncateLength == object.NoTruncate
	}
	for _, mirror := range f.record.Mirrors {
		// The truncate of a candidate could cut newer data, so a mirror that has missed one becomes an orphan.
		isCurrent := hasNoTruncate(mirror) || wasComplete(&mirror) && !slices.ContainsFunc(f.record.Mirrors, hasNoTruncate)
		if isCurrent && !f.isReachable(mirror.Store) {
			mirror.Coverage, mirror.TruncateLength = recovery.CoverageCandidate, object.NoTruncate
			mirror.UnfencedState.DisableUndo()
			if record.Mirrors = append(record.Mirrors, mirror); !f.isRetired(mirror.Store) {
				result.outcome = OutcomeUnavailable
			}
		}
	}
	if len(record.Mirrors) == 0 {
		record.Mirrors = []recovery.Mirror{{Store: f.record.Mirrors[0].Store, Serial: f.epoch, Coverage: recovery.CoverageLost, TruncateLength: object.NoTruncate}}
	}
	record.Source, record.Length, record.Digest = record.Mirrors[0].Serial, f.record.Length, f.record.Digest
	record.IsUnverified, record.Evidence = true, recovery.EvidenceDataLoss
	if f.record.IsUnverified {
		record.Length = max(record.Length, f.inode.Size)
	}
}
