package fsclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// stateHolder restores a client's opens, locks and error reports after the server
// has lost them. While it runs, the session sends no other request.
type stateHolder struct{ client *Client }

var _ nfs4client.StateHolder = stateHolder{}

func (h stateHolder) RecallLayout(handle nfs4.FileHandle, stateID nfs4.StateID) nfs4.Status {
	return h.client.recallLayout(Handle(handle), stateID)
}

func (h stateHolder) BeginRecovery() {
	h.client.pushes.recoveryCount.Add(1)
	if callback := h.client.trace.RecoveryStarted; callback != nil {
		callback()
	}
}

func (h stateHolder) EndRecovery() {
	if callback := h.client.trace.RecoveryFinished; callback != nil {
		callback()
	}
}

// Reclaim follows the order of RFC 9737: opens, locks, then error reports.
func (h stateHolder) Reclaim(ctx context.Context, recovery *nfs4client.Recovery) error {
	h.client.cache.discardOpens()
	if len(h.collectTasks(collectLockReclaims)) == 0 && len(h.collectTasks(collectErrorReports)) == 0 {
		return recovery.RunLastReclaims(ctx, h.collectTasks(collectOpenReclaims))
	}
	for _, collect := range []func(*fileState, *taskList){collectOpenReclaims, collectLockReclaims, collectDowngradedLockReclaims, collectErrorReports} {
		if err := h.runTasks(ctx, recovery, collect); err != nil {
			return err
		}
	}
	return nil
}

// Reopen opens the files whose reclaim was refused, because the lease had expired.
func (h stateHolder) Reopen(ctx context.Context, recovery *nfs4client.Recovery) error {
	for _, method := range []reopenMethod{reopenAsOwner, reopenAsClient} {
		if err := h.reopenFiles(ctx, recovery, method); err != nil {
			return err
		}
	}
	return nil
}

// reopenMethod is one attempt to replace a lost open. A file's mode does not affect an existing
// open, so there are several: the mode can deny the opener, as that of a file created with 0444 does.
type reopenMethod int

const (
	// reopenAsOwner has the opener's credential, and needs no trust in the client's root.
	reopenAsOwner reopenMethod = iota + 1
	// reopenAsClient is the last one, because a later root squash ends the opens of root.
	reopenAsClient
)

func (h stateHolder) reopenFiles(ctx context.Context, recovery *nfs4client.Recovery, method reopenMethod) error {
	return h.runTasks(ctx, recovery, func(s *fileState, tasks *taskList) {
		for _, file := range s.opens {
			credential := file.credential
			if method == reopenAsClient {
				credential = h.client.credential
			}
			if file.isStateLost && file.err == nil {
				tasks.add(credential, &openTask{file: file, claim: nfs4.ClaimFH, method: method})
			}
		}
	})
}

func (h stateHolder) runTasks(ctx context.Context, recovery *nfs4client.Recovery, collect func(*fileState, *taskList)) error {
	return recovery.RunTasks(ctx, h.collectTasks(collect))
}

func (h stateHolder) collectTasks(collect func(*fileState, *taskList)) taskList {
	var tasks taskList
	for _, s := range h.client.files.list() {
		s.mutex.Lock()
		collect(s, &tasks)
		s.advanceAndUnlock()
	}
	return tasks
}

// taskList groups tasks by credential, because a compound has only one.
type taskList []nfs4client.TaskGroup

func (l *taskList) add(credential *rpc.Credential, task nfs4client.Task) {
	for index := range *l {
		if group := &(*l)[index]; isSameIdentity(group.Credential, credential) {
			group.Tasks = append(group.Tasks, task)
			return
		}
	}
	*l = append(*l, nfs4client.TaskGroup{Credential: credential, Tasks: []nfs4client.Task{task}})
}

func isSameIdentity(a, b *rpc.Credential) bool {
	return a.UID == b.UID && a.GID == b.GID && a.Flags == b.Flags && slices.Equal(a.Groups, b.Groups) && a.Capabilities.Equal(b.Capabilities)
}

func collectOpenReclaims(s *fileState, tasks *taskList) {
	s.locks.applyExecutedCloses() // The reclaim of an open clears wasCloseSent.
	reclaim := s.beginLayoutReclaim()
	for _, file := range s.opens {
		if file.isStateLost {
			continue
		}
		task := &openTask{file: file, claim: nfs4.ClaimPrevious}
		if file == s.findOpen(nfs4.ShareAccessWrite) {
			task.layout, task.hasUnsavedWrites = reclaim, s.writes.log.GetRecordCount() > 0
			s.layouts.hasUnsavedStatement = s.layouts.hasUnsavedStatement || task.hasUnsavedWrites
		}
		tasks.add(file.credential, task)
	}
}

// openTask reclaims an open (ClaimPrevious), or replaces a lost one (ClaimFH).
type openTask struct {
	file   *File
	claim  nfs4.ClaimType
	result nfs4.OpenResult
	// method is zero in a reclaim.
	method reopenMethod
	// layout, if not nil, follows the reclaim of the open.
	layout           *layoutReclaim
	hasUnsavedWrites bool
}

func (t *openTask) AppendOperations(compound *nfs4client.Compound) {
	args := t.file.state.client.newOpenArgs(t.file, t.claim)
	args.Owner.ClientID = compound.ClientID
	if t.method != 0 {
		args.ShareAccess |= nfs4.ShareAccessAsOwner
	}
	if t.hasUnsavedWrites {
		args.ShareAccess |= nfs4.ShareAccessUnsavedWrites
	}
	compound.Add(&t.file.state.putFH, nil)
	compound.Add(&args, &t.result)
	if t.layout != nil {
		compound.Add(&t.layout.args, &t.layout.result)
	}
}

func (t *openTask) ApplyResults(results nfs4client.Results) (isDone bool) {
	if nfs4client.IsTemporary(results.Status) {
		return false
	}
	file, s := t.file, t.file.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if t.layout != nil && !t.layout.result.IsValid {
		s.releaseAfterRestart()
	} else if t.layout != nil {
		s.layouts.hasUnsavedStatement = false
	}
	switch {
	case results.Status == nfs4.ErrStale:
		s.abandon(translateError(results.Status))
	case results.Status != nfs4.OK && t.claim == nfs4.ClaimPrevious:
		s.loseOpen(file)
	case results.Status == nfs4.ErrAccess && t.method != reopenAsClient:
	case errors.Is(translateError(results.Status), syscall.EROFS) && file.getGrantedAccess() == nfs4.ShareAccessBoth:
		file.hasLostWriteAccess.Store(true)
		s.discardUnsaved(fmt.Errorf("reopen for writing after the lease expired: %w", syscall.EROFS))
		return false
	case results.Status != nfs4.OK:
		file.err = fmt.Errorf("reopen after the lease expired: %w", translateError(results.Status))
		if file.isWritable() {
			s.discardUnsaved(file.err)
		}
	case t.claim == nfs4.ClaimPrevious:
		file.stateID, file.wasCloseSent = t.result.StateID, false
		if callback := s.client.trace.OpenReclaimed; callback != nil {
			callback(s.id, file.isWritable())
		}
	default:
		file.stateID, file.isStateLost, file.wasCloseSent = t.result.StateID, false, false
		// A GETATTR could wait for another client's writes, and the whole session waits for this task.
		s.invalidate()
		s.recordPossibleChange()
	}
	return true
}

// loseOpen records that the server has released an open, and so fenced its writes.
func (s *fileState) loseOpen(file *File) {
	file.isStateLost = true
	if s.layouts.write != nil {
		s.writes.log.RefuseCommit()
		s.beginRelease(drainTimeout)
	}
	if s.locks.isHeldThrough(file) {
		s.locks.removeOwnersOf(file)
		s.failOpens(ErrLockLost)
	}
	s.reportLostState()
}

func collectLockReclaims(s *fileState, tasks *taskList) {
	s.locks.applyPendingRelease()
	for ownerID, owner := range s.locks.ownerByID {
		for _, locked := range owner.ranges {
			tasks.add(owner.file.credential, &lockReclaim{ownerID: ownerID, owner: owner, locked: locked})
		}
	}
}

// collectDowngradedLockReclaims follows the reclaims that have shown a pendingDowngrade to be executed.
func collectDowngradedLockReclaims(s *fileState, tasks *taskList) {
	if downgrade := s.locks.downgrade; downgrade != nil && downgrade.wasExecuted {
		s.locks.downgrade = nil
		downgrade.owner.ranges = downgrade.owner.ranges.ReplaceRange(downgrade.locked.Range, downgrade.locked)
		collectLockReclaims(s, tasks)
	}
}

type lockReclaim struct {
	ownerID uint64
	owner   *lockOwner
	locked  rangelock.Lock
	result  nfs4.LockResult
}

func (t *lockReclaim) AppendOperations(compound *nfs4client.Compound) {
	s := t.owner.file.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	args := t.owner.file.newLockArgs(compound.ClientID, t.ownerID, t.locked)
	args.Reclaim = true
	compound.Add(&s.putFH, nil)
	compound.Add(args, &t.result)
}

func (t *lockReclaim) ApplyResults(results nfs4client.Results) (isDone bool) {
	if nfs4client.IsTemporary(results.Status) {
		return false
	}
	s := t.owner.file.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	switch downgrade := s.locks.downgrade; {
	case results.Status == nfs4.OK:
		t.owner.stateID.Other = t.result.StateID.Other
	case results.Status == nfs4.ErrReclaimConflict && downgrade != nil && downgrade.owner == t.owner &&
		t.locked.IsExclusive && t.locked.Overlaps(downgrade.locked.Range):
		downgrade.wasExecuted = true
	default:
		// A CLOSE whose reply was lost has released the lock, after committing the writes.
		if !s.isReadyToClose(t.owner.file) {
			s.failOpens(ErrLockLost)
			s.reportLostState()
		}
		// The owner's other locks last until it closes the file.
		delete(s.locks.ownerByID, t.ownerID)
	}
	return true
}

func collectErrorReports(s *fileState, tasks *taskList) {
	if len(s.reports) > 0 {
		tasks.add(s.client.credential, &graceReport{state: s})
	}
}

// graceReport sends a file's retained reports with the anonymous stateid.
type graceReport struct {
	state       *fileState
	reportCount int
}

func (t *graceReport) AppendOperations(compound *nfs4client.Compound) {
	s := t.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.reportCount = len(s.reports)
	compound.Add(&s.putFH, nil)
	compound.Add(s.newLayoutReturnArgs(nfs4.AnonymousStateID), &nfs4.LayoutReturnResult{})
}

// ApplyResults keeps the reports only if PUTFH failed, so that they did not arrive.
func (t *graceReport) ApplyResults(results nfs4client.Results) (isDone bool) {
	s := t.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if results.SuccessCount > 0 {
		s.acknowledgeReports(t.reportCount, results.Status == nfs4.OK)
	}
	return true
}
