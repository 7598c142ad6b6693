package fsclient

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxClosesPerUpdate leaves room for the 5 other operations of an update, and for its refresh.
const maxClosesPerUpdate = nfs4client.MaxTaskOperations - 5 - refreshOperationCount

// fileUpdate tells the metadata server whatever is due for one file, in this
// order: an error report, the layout commit, an announcement or the layout return, and
// closes. The session batches the updates of different files into one compound. An update
// chooses its operations when it is sent, so it is valid after any recovery.
type fileUpdate struct {
	state    *fileState
	isActive bool
	// isUnprivileged means that the update is not sent as root.
	isUnprivileged bool
	// change, if not nil, waits to be sent with the update that commits the last write.
	change *attachedChange
	// needsRefresh asks the cache to fetch the attributes after the commit.
	needsRefresh bool

	// receipts outlive their layout, because a refused commit is repeated under the
	// next one without its writes.
	receipts nfs4.Receipts
	// commitBody is that of the latest commit.
	commitBody nfs4.CommitBody

	committed writeback.Prefix
	announced writeback.Announcement
	closed    []*File
	// Storage for the operations of the common case.
	commitArgs      nfs4.LayoutCommitArgs
	commitResult    nfs4.LayoutCommitResult
	versionResult   nfs4.GetAttrResult
	lastWriteOffset uint64
	modifyTime      nfs4.Time
}

func (s *fileState) startUpdate() {
	if s.update.isActive || s.startAttachedChange() {
		return
	}
	_, isAnnouncementDue := s.writes.log.GetAnnouncement()
	if !isAnnouncementDue && !s.isReportDue() && !s.writes.log.IsCommitDue() && !s.isReturnDue() && !s.isWithdrawalDue() &&
		!slices.ContainsFunc(s.opens, s.isCloseDue) {
		return
	}
	s.submitUpdate()
}

func (s *fileState) submitUpdate() {
	s.update.isActive = true
	s.update.isUnprivileged = s.needsUnprivilegedCommit()
	if s.update.isUnprivileged {
		s.client.session.SubmitUnprivileged(&s.update)
	} else {
		s.client.session.Submit(&s.update)
	}
}

// needsUnprivilegedCommit reports whether a root client writes for another user.
// The server clears the set-ID bits at a layout commit, unless root sends it.
func (s *fileState) needsUnprivilegedCommit() bool {
	return s.client.credential.UID == 0 &&
		slices.ContainsFunc(s.opens, func(file *File) bool { return file.isWritable() && file.credential.UID != 0 })
}

// isReportDue reports whether an error needs LAYOUTERROR, because no layout return will carry it.
func (s *fileState) isReportDue() bool {
	return len(s.reports) > 0 && (!s.layouts.isReleasing || !s.layouts.hasStateID)
}

func (s *fileState) isReturnDue() bool {
	return s.layouts.isReleasing && s.layouts.hasStateID && s.writes.log.IsDrained()
}

// isWithdrawalDue reports whether the server may still keep the next grant for writes that no longer need it.
func (s *fileState) isWithdrawalDue() bool {
	l := &s.layouts
	return l.hasUnsavedStatement && l.write == nil && !l.isReleasing && len(s.reports) == 0 && s.writes.log.GetRecordCount() == 0 &&
		slices.ContainsFunc(s.opens, func(file *File) bool { return file.isWritable() && !file.isClosing && !file.isStateLost })
}

// isReadyToClose reports whether a commit is all that file's close still waits for.
func (s *fileState) isReadyToClose(file *File) bool {
	return file.isClosing && file != s.locks.rebindingFile &&
		(file.closeAfter <= s.writes.log.GetRemoved() || file.closeAfter <= s.writes.log.GetCommittable().Last)
}

// isCloseDue holds a CLOSE back while it would end the layouts before their writes and reports.
func (s *fileState) isCloseDue(file *File) bool {
	if s.layouts.isReleasing && (!s.writes.log.IsDrained() || (len(s.reports) > 1 && !s.layouts.hasStateID)) {
		return false
	}
	return s.isReadyToClose(file)
}

// isLastUserClosing reports whether the layouts must be returned, because every
// open that could use them is about to close.
func (s *fileState) isLastUserClosing() bool {
	l := &s.layouts
	if !l.hasStateID && l.write == nil {
		return false
	}
	return !slices.ContainsFunc(s.opens, func(file *File) bool {
		return (l.write == nil || file.isWritable()) && !s.isReadyToClose(file)
	})
}

// closeLostOpens ends the closing opens that the server does not know.
func (s *fileState) closeLostOpens() {
	s.removeOpens(func(file *File) bool { return file.isClosing && file.isStateLost && file.err != nil })
}

func (s *fileState) removeOpens(isClosed func(*File) bool) {
	s.opens = slices.DeleteFunc(s.opens, func(file *File) bool {
		if file.isClosed = isClosed(file); file.isClosed {
			s.locks.removeOwnersOf(file)
		}
		return file.isClosed
	})
}

// AppendOperations implements nfs4client.Task.
func (u *fileUpdate) AppendOperations(compound *nfs4client.Compound) {
	s := u.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !u.isUnprivileged && s.needsUnprivilegedCommit() {
		// That user's open is newer than this update, so the next update does the work.
		u.closed = u.closed[:0]
		compound.Add(&s.putFH, nil)
		return
	}
	if s.isLastUserClosing() {
		s.beginRelease(drainTimeout)
	}
	if s.layouts.isReleasing && s.writes.log.IsDrained() {
		s.endLayout(s.layouts.write)
	}
	u.committed, u.closed = s.writes.log.GetCommittable(), u.closed[:0]
	for _, file := range s.opens {
		if len(u.closed) < maxClosesPerUpdate && !file.isStateLost && s.isCloseDue(file) {
			u.closed = append(u.closed, file)
		}
	}

	compound.Add(&s.putFH, nil)
	if s.isReportDue() {
		report := nfs4.LayoutErrorArgs(s.reports[0].encode())
		compound.Add(&report, nil)
	}
	if u.committed.Count > 0 {
		// After a layout return, the GETATTR could wait for the next writer, and with it the whole batch.
		u.needsRefresh = s.wereAttributesRead && !s.layouts.isReleasing
		s.wereAttributesRead = false
		u.appendCommit(compound)
	}
	if announcement, isDue := s.writes.log.GetAnnouncement(); isDue {
		u.announced = announcement
		compound.Add(&nfs4.AnnounceAppendArgs{
			StateID: s.layouts.write.stateID, Offset: announcement.Offset, Length: announcement.End - announcement.Offset,
		}, nil)
	} else if s.isReturnDue() {
		args := s.newLayoutReturnArgs(s.layouts.stateID)
		if s.writes.log.NeedsNextGrant() {
			args.FlexFiles.AddUndeliveredWrites(args.StateID, s.writes.log.CountUnfinishedBytes())
		}
		compound.Add(args, &nfs4.LayoutReturnResult{})
	} else if s.isWithdrawalDue() {
		compound.Add(s.newLayoutReturnArgs(nfs4.AnonymousStateID), &nfs4.LayoutReturnResult{})
	}
	if u.committed.Count > 0 {
		// With this version, a reply from before the commit cannot lower the size.
		// The last close needs it too, because another open can be in progress.
		u.versionResult = nfs4.GetAttrResult{}
		compound.Add(getVersionArgs, &u.versionResult)
	}
	for _, file := range u.closed {
		file.wasCloseSent = true
		compound.Add(&nfs4.CloseArgs{StateID: file.stateID}, &nfs4.CloseResult{})
	}
}

// appendCommit appends the operation that commits u.committed.
func (u *fileUpdate) appendCommit(compound *nfs4client.Compound) {
	held := u.state.layouts.write
	u.commitBody = nfs4.CommitBody{Receipts: append(u.commitBody.Receipts[:0], u.receipts...), LastWrite: u.committed.LastWrite, StartOffset: u.committed.Start}
	if u.committed.WriteTime < u.state.grantTime {
		u.commitBody.SendTime = time.Now().UnixNano()
	}
	body := xdr.Append(u.commitArgs.Body[:0], &u.commitBody)
	if u.committed.End == 0 {
		compound.Add(&nfs4.CommitSupersededArgs{StateID: held.stateID, Epoch: u.committed.SupersededEpoch, Body: body}, nil)
		return
	}
	u.modifyTime, u.lastWriteOffset = nfs4.NewTime(u.committed.WriteTime), u.committed.End-1
	// The server estimates the file's holes from the length.
	length := min(uint64(u.committed.ByteCount), u.committed.End)
	u.commitArgs = nfs4.LayoutCommitArgs{
		Offset: u.committed.End - length, Length: length, StateID: held.stateID, LastWriteOffset: &u.lastWriteOffset,
		ModifyTime: &u.modifyTime, LayoutType: nfs4.LayoutTypeFlexFiles, Body: body,
	}
	compound.Add(&u.commitArgs, &u.commitResult)
}

// ApplyResults implements nfs4client.Task.
func (u *fileUpdate) ApplyResults(results nfs4client.Results) (isDone bool) {
	s := u.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	closed, known := u.closed, s.version
	for operation, status := range results.All() {
		isTemporary := nfs4client.IsTemporary(status)
		switch args := operation.Args.(type) {
		case *nfs4.PutFHArgs:
			if status != nfs4.OK && !isTemporary {
				s.abandon(translateError(status))
			}
		case *nfs4.LayoutErrorArgs:
			s.acknowledgeReports(1, false)
		case *nfs4.AnnounceAppendArgs:
			if status == nfs4.OK {
				s.writes.log.ApplyAnnouncement(u.announced)
			} else {
				u.applyCommit(status)
			}
		case *nfs4.LayoutCommitArgs, *nfs4.CommitSupersededArgs:
			if status != nfs4.OK || u.isVersionKnown(results) {
				u.applyCommit(status)
			}
		case *nfs4.LayoutReturnArgs:
			s.acknowledgeReports(len(args.FlexFiles.IOErrors), false)
			u.applyReturn(args.StateID, status)
		case *nfs4.GetAttrArgs:
			if status == nfs4.OK {
				s.applyCommittedVersion(decodeVersion(&operation.Result.(*nfs4.GetAttrResult).Attributes), known)
			}
		case *nfs4.CloseArgs:
			if !isTemporary {
				s.removeOpens(func(file *File) bool { return file == closed[0] })
				closed = closed[1:]
			}
		}
	}
	for _, file := range closed {
		file.wasCloseSent = false
	}
	u.isActive = nfs4client.IsTemporary(results.Status)
	return !u.isActive
}

// applyCommittedVersion follows applyCommit. known is the version from before the reply, which a push or another reply
// can have overtaken. If it is the newer one, its size stands: another client may have truncated the committed bytes.
func (s *fileState) applyCommittedVersion(committed, known fileVersion) {
	if known.change > committed.change {
		s.dataGeneration++
		committed = known
	}
	s.applyOwnVersion(committed)
}

// isVersionKnown reports whether the update returned the version that it asked for.
// If not, an older reply could later lower the size, so the commit is repeated.
func (u *fileUpdate) isVersionKnown(results nfs4client.Results) bool {
	return !slices.ContainsFunc(results.Operations[results.SuccessCount:], func(operation nfs4.Operation) bool {
		return operation.Args == getVersionArgs
	})
}

func (u *fileUpdate) applyCommit(status nfs4.Status) {
	s := u.state
	fetch := s.layouts.getFetch(nfs4.IOModeReadWrite)
	switch {
	case status == nfs4.OK:
		fetch.failureCount = 0
		u.receipts.RemoveCommitted(u.commitBody.Receipts)
		s.version.size = max(s.version.size, u.committed.End)
		if held := s.layouts.write; held != nil && held.epochs.Grant == u.committed.LastWrite.Epoch {
			held.committedCount.Store(u.committed.LastWrite.Count)
		}
		s.writes.log.ApplyCommit(u.committed.Last)
		s.accountForLog()
	case nfs4client.IsTemporary(status):
	case status == nfs4.ErrBadLayout, status == nfs4.ErrBadIOMode, status == nfs4.ErrNoGrace, isStateIDError(status):
		fetch.failureCount++
		s.writes.log.RefuseCommit()
		s.beginRelease(drainTimeout)
	case status == nfs4.ErrIO:
		fetch.failureCount++
		u.receipts.RemoveCommitted(u.commitBody.Receipts)
		if !s.writes.log.RepeatWrittenRecords() {
			s.discardUnsaved(ErrDataLost)
		}
		s.beginRelease(drainTimeout)
	default:
		u.receipts.RemoveCommitted(u.commitBody.Receipts)
		s.discardUnsaved(translateError(status))
		s.beginRelease(drainTimeout)
	}
}

func (u *fileUpdate) applyReturn(stateID nfs4.StateID, status nfs4.Status) {
	l := &u.state.layouts
	if stateID == nfs4.AnonymousStateID {
		l.hasUnsavedStatement = l.hasUnsavedStatement && nfs4client.IsTemporary(status)
		return
	}
	if status == nfs4.ErrOldStateID && l.hasStateID && l.stateID == stateID {
		// The server has made a grant that this release discards. The next return includes it.
		stateID.Sequence++
		l.adoptStateID(stateID)
		return
	}
	// A recall that arrived meanwhile has replaced the stateid, and may need a return of its own.
	isSuperseded := l.stateID != stateID && (status != nfs4.OK || l.stateID.Other != stateID.Other)
	if !nfs4client.IsTemporary(status) && !isSuperseded {
		l.hasStateID = false
	}
}

// abandon gives up a file that no longer exists at the server.
func (s *fileState) abandon(err error) {
	// An unanswered CLOSE may have ended the last open of an unlinked file.
	s.removeOpens(func(file *File) bool { return file.wasCloseSent })
	for _, file := range s.opens {
		file.isStateLost = true
	}
	s.failOpens(err)
	s.acknowledgeReports(len(s.reports), false)
	s.layouts.hasStateID = false
	s.beginRelease(drainTimeout)
}
