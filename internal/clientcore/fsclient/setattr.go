package fsclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// SetAttributes saves this client's unsaved writes to a node, changes its
// attributes and returns the new ones.
func (c *Client) SetAttributes(ctx context.Context, handle Handle, update AttributeUpdate) (Attributes, error) {
	return c.setAttributes(ctx, handle, nil, update)
}

// setAttributes uses the rights of file if it is not nil.
func (c *Client) setAttributes(ctx context.Context, handle Handle, file *File, update AttributeUpdate) (Attributes, error) {
	if err := update.normalizeACLs(); err != nil {
		return Attributes{}, err
	}
	if state := c.files.find(handle); state != nil {
		// A write that began now could be left unsaved behind a truncate, which would discard it.
		state.adjustAttributeChangeCount(1)
		defer state.adjustAttributeChangeCount(-1)
		change := &attachedChange{state: state, ctx: ctx, caller: c.getCredential(ctx), file: file, update: update}
		switch wasExecuted, err := change.saveAndExecute(); {
		case err != nil:
			return Attributes{}, err
		case wasExecuted:
			if change.isReplay && update.Size != nil {
				if err := state.repeatResizePush(ctx); err != nil {
					return Attributes{}, err
				}
			}
			return change.getAttributes()
		}
	}
	args := &nfs4.SetAttrArgs{Attributes: update.toWire()}
	call := c.callForAttributes
	if file != nil {
		call = file.callForAttributes
	}
	return call(ctx, func(compound *nfs4client.Compound) {
		if file != nil && update.Size != nil {
			args.StateID = file.getStateID()
		}
		location{base: handle}.appendTo(compound)
		compound.Add(args, &nfs4.SetAttrResult{})
	})
}

// callForAttributes is that of the client for a change through f. It sends no change once f has failed,
// because a recovery during the call can lose a lock of f, and keep the open whose stateid the change uses.
func (f *File) callForAttributes(ctx context.Context, build func(*nfs4client.Compound)) (Attributes, error) {
	var failure atomic.Pointer[error]
	attributes, err := f.state.client.callForAttributes(ctx, func(compound *nfs4client.Compound) {
		if err := f.lockAndCheckAccess(nfs4.ShareAccessBoth); err != nil {
			failure.Store(&err)
			compound.Add(&f.state.putFH, nil)
		} else {
			build(compound)
		}
	})
	if err := failure.Load(); err != nil {
		return Attributes{}, *err
	}
	return attributes, err
}

// adjustAttributeChangeCount must be called without the mutex.
func (s *fileState) adjustAttributeChangeCount(delta int) {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	s.writes.attributeChangeCount += delta
}

// attachedChange is a SETATTR that shares a compound with the fileUpdate that must precede it: the
// commit of the last writes and, before a truncate or an explicit mtime, the return of the layout,
// which the server would otherwise recall. tar and cp -p set attributes right after their writes.
//
// It is one attempt. If the update has anything else to do, or the SETATTR would have to wait,
// only the update takes effect, and the caller sends the SETATTR alone.
type attachedChange struct {
	state  *fileState
	ctx    context.Context
	caller *rpc.Credential
	file   *File
	update AttributeUpdate
	// waitCtx ends when the caller stops waiting for the compound.
	waitCtx context.Context

	// updateEnd is the index after the operations of the fileUpdate.
	updateEnd    int
	isUpdateDone bool
	// wasExecuted means that status is the final result of the SETATTR.
	wasExecuted   bool
	status        nfs4.Status
	hasAttributes bool
	attributes    nfs4.GetAttrResult
	// isReplay means that the reply has not waited for the pushes of the update and the change.
	isReplay bool
	// isFinished is guarded by state.mutex, and publishes the preceding results.
	isFinished bool
	// isOutcomeUnknown means that the change may have been executed, and must not be sent again.
	isOutcomeUnknown bool
}

func (a *attachedChange) needsLayoutReturn() bool {
	return a.update.Size != nil || a.update.ModifyTime != nil && !a.update.ModifyTimeNow
}

// saveAndExecute saves the file's writes, and executes the change if it can be attached. New writes must be blocked.
func (a *attachedChange) saveAndExecute() (wasExecuted bool, err error) {
	s := a.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !a.canAttach() {
		return false, s.saveAndWait(a.ctx)
	}
	var endWait context.CancelFunc
	a.waitCtx, endWait = context.WithCancel(s.client.lifetime)
	defer endWait()
	s.update.change = a
	if err = s.saveAndWait(a.ctx); err == nil {
		err = s.waitUntil(a.ctx, func() bool { return a.isFinished })
	}
	if s.update.change == a {
		s.update.change = nil
	}
	if a.isOutcomeUnknown {
		err = nfs4client.ErrOutcomeUnknown
	}
	if err != nil || !a.wasExecuted {
		return false, err
	}
	if a.status != nfs4.OK {
		return true, translateError(a.status)
	}
	return true, nil
}

// canAttach requires state.mutex.
func (a *attachedChange) canAttach() bool {
	s := a.state
	// The sender of a commit decides whether it clears the set-ID bits, so the caller must be the writer.
	hasOtherWriter := slices.ContainsFunc(s.opens, func(file *File) bool { return file.isWritable() && !isSameIdentity(file.credential, a.caller) })
	needsUpdate := a.needsLayoutReturn() || s.writes.log.GetRecordCount() > 0
	return needsUpdate && !hasOtherWriter && s.update.change == nil && s.layouts.write != nil
}

// startAttachedChange reports whether it has started the next update. No update may be active.
func (s *fileState) startAttachedChange() bool {
	change, log := s.update.change, &s.writes.log
	if change == nil || log.GetCommittable().Count < log.GetRecordCount() {
		return false
	}
	if change.needsLayoutReturn() {
		s.beginRelease(drainTimeout)
	}
	s.update.change = nil
	s.update.isActive = true
	s.update.isUnprivileged = change.caller.UID != 0
	go change.sendCompound()
	return true
}

// sendCompound runs without the mutex. Others wait for the update, so it submits that alone if the compound is withdrawn.
func (a *attachedChange) sendCompound() {
	goroutine.GrowStack()
	s := a.state
	request := nfs4client.Request{Credential: a.caller, Build: a.buildCompound, Apply: a.applyReply, WaitsWhenAbandoned: true}
	if cache := s.client.cache; cache != nil {
		cache.extendRequest(&request).isFileUpdate = true
	}
	// applyReply records every result.
	err := s.client.session.Send(a.waitCtx, request)
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	a.isFinished = true
	a.isOutcomeUnknown = errors.Is(err, nfs4client.ErrOutcomeUnknown)
	if !a.isUpdateDone {
		s.submitUpdate()
	}
}

func (a *attachedChange) buildCompound(compound *nfs4client.Compound) {
	a.state.update.AppendOperations(compound)
	a.updateEnd = len(compound.Operations)
	if a.ctx.Err() != nil || a.file != nil && a.file.lockAndCheckAccess(nfs4.ShareAccessBoth) != nil || !a.canFollow(compound.Operations[1:]) {
		return
	}
	args := &nfs4.SetAttrArgs{Attributes: a.update.toWire()}
	if a.file != nil && a.update.Size != nil {
		args.StateID = a.file.getStateID()
	}
	compound.Add(args, &nfs4.SetAttrResult{})
	compound.Add(getAttributesArgs, &a.attributes)
}

// canFollow reports whether the operations of the update save all writes, return the layout if that
// is needed, and let a restarted server replay the compound, so that the SETATTR runs only once.
func (a *attachedChange) canFollow(operations []nfs4.Operation) bool {
	s := a.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSaved := s.writes.log.GetRecordCount() == 0
	isReturnMissing := a.needsLayoutReturn()
	for _, operation := range operations {
		switch operation.Args.(type) {
		case *nfs4.PutFHArgs, *nfs4.GetAttrArgs:
		case *nfs4.LayoutCommitArgs, *nfs4.CommitSupersededArgs:
			isSaved = s.update.committed.Last == s.writes.log.GetLast()
		case *nfs4.LayoutReturnArgs:
			isReturnMissing = false
		default:
			return false
		}
	}
	return isSaved && !isReturnMissing
}

func (a *attachedChange) applyReply(compound *nfs4client.Compound) {
	if a.isReplay = compound.IsReplay(); a.isReplay && a.state.update.committed.Count > 0 {
		a.state.requireRepeatedPush(a.state.update.versionResult.Attributes.Change)
	}
	a.isUpdateDone = a.state.update.ApplyResults(compound.SelectResults(1, a.updateEnd))
	if compound.SuccessCount < a.updateEnd {
		return
	}
	for operation, status := range compound.SelectResults(a.updateEnd, len(compound.Operations)).All() {
		if operation.Args == getAttributesArgs {
			a.hasAttributes = status == nfs4.OK
		} else if isSetAttr(operation) {
			a.wasExecuted = !nfs4client.IsTemporary(status)
			a.status = status
		}
	}
}

// getAttributes follows a successful execution.
func (a *attachedChange) getAttributes() (Attributes, error) {
	client := a.state.client
	if !a.hasAttributes {
		attributes, err := client.fetchAttributes(a.ctx, a.state.handle)
		if errors.Is(err, syscall.ESTALE) {
			err = errDeletedAfterRequest
		}
		return attributes, err
	}
	attributes := decodeAttributes(&a.attributes.Attributes)
	err := client.mergeValidLog(a.ctx, &attributes)
	return attributes, err
}
