package nfsserver

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/cachelease"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxPushPollInterval is the longest time between two callbacks that ask for the same pending push.
const maxPushPollInterval = 50 * time.Millisecond

// plannedPush is a version that a compound has read. It is sent once the compound is durable, and with it the version.
type plannedPush struct {
	version coherence.FileVersion
	clients []clientstate.Key
	// isAwaited means that the reply confirms the change, and so must follow the push.
	isAwaited bool
	// isResize means that the change is a truncate or an allocation, which no fsync or close need follow.
	isResize bool
	// mayMissReceiver means that a mount that has not reclaimed its opens may have the file open.
	mayMissReceiver bool
}

// savesContent reports whether the success of an operation confirms new data or a new size of the current file.
func (c *compound) savesContent(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.LayoutCommitArgs:
		return args.LastWriteOffset != nil
	case *nfs4.SetAttrArgs:
		return args.Attributes.Mask.Has(nfs4.AttrSize)
	case *nfs4.OpenArgs:
		return args.Attributes.Mask.Has(nfs4.AttrSize)
	case *nfs4.WriteArgs:
		return args.Stability != nfs4.Unstable || !c.profile.Has(clientstate.FlushesPageCache)
	case *nfs4.CloseArgs:
		// Linux can return from close before its LAYOUTCOMMIT.
		return c.profile.Has(clientstate.FlushesPageCache) && c.layouts.HasUnfinishedWrites(c.current.file)
	case *nfs4.AwaitPushesArgs:
		return args.RepeatsPush
	case *nfs4.CommitSupersededArgs:
		// An earlier leader can have stored the commit of these writes, and crashed before its push.
		return true
	case *nfs4.CommitArgs, *nfs4.AllocateArgs, *nfs4.CloneArgs:
		return true
	}
	return false
}

// isResizeOperation returns plannedPush.isResize for an operation that savesContent.
func isResizeOperation(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.SetAttrArgs, *nfs4.AllocateArgs, *nfs4.CloneArgs:
		return true
	case *nfs4.AwaitPushesArgs:
		return args.IsResize
	}
	return false
}

// findChangedRange returns offsets that enclose the bytes which an operation has changed.
// size is read after that operation, so it can include another client's later extension.
func findChangedRange(arguments nfs4.Args, size uint64) (start, end uint64) {
	switch args := arguments.(type) {
	case *nfs4.LayoutCommitArgs:
		var body nfs4.CommitBody
		if xdr.Unmarshal(args.Body, &body) == nil {
			return body.StartOffset, *args.LastWriteOffset + 1
		}
	case *nfs4.SetAttrArgs:
		return min(args.Attributes.Size, size), math.MaxInt64
	case *nfs4.AllocateArgs, *nfs4.CloneArgs:
		return size, math.MaxInt64
	}
	return 0, math.MaxInt64
}

// hasInheritedPushLease reports whether a mount that this term cannot reach may still rely on the lease of an earlier one.
func (s *Server) hasInheritedPushLease() bool {
	return s.hasReleasedPushLease() || s.sessions.HasInheritedPushLease(time.Since(s.termStartTime))
}

func (c *compound) mayMissReceiver(file object.FileID) bool {
	return c.hasReleasedPushLease() || c.hasInheritedPushLease() && c.opens.MayHaveUnreclaimedReceiver(c.client, file)
}

// recordChangeInGrace keeps a change for the mounts that have yet to reclaim. Its ctime can be that of a write before this term.
func (s *Server) recordChangeInGrace(writer clientstate.Key, file object.FileID) {
	if s.sessions.HasPushReceiverInGrace() && s.opens.MayHaveUnreclaimedReceiver(writer, file) {
		s.filesChangedInGrace.Store(file, nil)
	}
}

func newFileVersion(inode *namespace.Inode, file object.FileID) coherence.FileVersion {
	return coherence.FileVersion{File: file, Change: inode.Change, Size: inode.Size, ModifyTime: inode.ModifyTime, ChangeTime: inode.ChangeTime}
}

// PushRevokedWrites follows the revocation of writer, whose uncommitted writes can have changed any byte of file.
func (s *Server) PushRevokedWrites(ctx context.Context, writer clientstate.Key, file object.FileID) {
	s.recordChangeInGrace(writer, file)
	clients := s.listPushReceivers(writer, file)
	if len(clients) == 0 {
		return
	}
	inode, err := s.namespace.GetInode(file)
	if err != nil || s.leader.WaitDurable(ctx) != nil {
		return // The file is deleted, or the term has ended.
	}
	version := newFileVersion(&inode, file)
	version.EndOffset = math.MaxInt64
	if s.layouts.HasUnfinishedWrites(file) {
		version.WithholdAttributes()
	}
	s.pusher.PushVersion(clients, version)
}

// mayHaveMissedChange applies to a client that reclaims. The writers repeat the pushes that an earlier term has not delivered.
func (s *Server) mayHaveMissedChange(file object.FileID, changeTime int64) bool {
	_, isChangedInGrace := s.filesChangedInGrace.Load(file)
	return isChangedInGrace || changeTime > s.termStartTime.UnixNano()
}

// planPush follows each successful operation.
func (c *compound) planPush(arguments nfs4.Args) {
	var planned plannedPush
	file := c.current.file
	open, isOpen := arguments.(*nfs4.OpenArgs)
	if isOpen {
		c.recordFollowedFile(open)
		c.prepareKernelCache(open)
	}
	if isOpen && open.Claim == nfs4.ClaimPrevious && open.ShareAccess&nfs4.ShareAccessPush != 0 {
		planned.clients = []clientstate.Key{c.client}
	} else if c.savesContent(arguments) {
		// This order misses no mount that completes its reclaim in between.
		c.recordChangeInGrace(c.client, file)
		planned.isAwaited, planned.mayMissReceiver = true, c.mayMissReceiver(file)
		planned.clients = c.listPushReceivers(c.client, file)
		planned.isResize = isResizeOperation(arguments)
	}
	if len(planned.clients) == 0 && !planned.mayMissReceiver {
		return
	}
	inode, err := c.view.GetInode(file)
	if err == nil && (planned.isAwaited || c.mayHaveMissedChange(file, inode.ChangeTime)) {
		planned.version = newFileVersion(&inode, file)
		planned.version.StartOffset, planned.version.EndOffset = findChangedRange(arguments, inode.Size)
		c.revealed.pushes = append(c.revealed.pushes, planned)
		if !planned.isAwaited {
			c.reclaimPushCount.Add(1)
		}
	}
}

// prepareKernelCache follows an OPEN. It ends the changes that have begun without regard to that open, before the mount's kernel can use it.
func (c *compound) prepareKernelCache(open *nfs4.OpenArgs) {
	if open.ShareAccess&nfs4.ShareAccessPush == 0 || open.Claim == nfs4.ClaimPrevious {
		return
	}
	if c.findAnnouncement(c.current.file) == nil { // Otherwise the other truncates wait for this compound.
		c.announcedTruncates.awaitTruncates(c.ctx, c.client, c.current.file)
	}
	if open.ShareAccess&nfs4.ShareAccessBoth == nfs4.ShareAccessBoth {
		c.layouts.RecallWriteBack(c.ctx, c.client, c.current.file) // The next layout has nfs4.FlexFilesWriteThrough.
	}
}

// deliverPushes precedes the reply of a durable compound.
func (c *compound) deliverPushes() {
	deliveries := make([]cachelease.Delivery, len(c.revealed.pushes))
	for index, planned := range c.revealed.pushes {
		if announced := c.findAnnouncement(planned.version.File); announced != nil && planned.version.EndOffset == math.MaxInt64 {
			planned.version.TruncateID = announced.version.TruncateID
			announced.clients = slices.DeleteFunc(announced.clients, func(client clientstate.Key) bool { return slices.Contains(planned.clients, client) })
		}
		if c.layouts.HasUnfinishedWrites(planned.version.File) {
			planned.version.WithholdAttributes() // Only a GETATTR can tell the size.
		}
		deliveries[index] = c.pusher.PushVersion(planned.clients, planned.version)
		if !planned.isAwaited {
			c.reclaimPushCount.Add(-1)
		}
	}
	for index, planned := range c.revealed.pushes {
		if c.revealed.skipsPushWaits {
			_ = c.sendReminder(planned.version) // It serves the clients that ignore nfs4.SequenceRestartReclaimNeeded.
		} else if planned.isAwaited {
			c.awaitPush(planned, deliveries[index].AwaitOutcome())
		}
	}
}

// awaitPush follows the first answers to a push. A receiver can be waiting for the writer's layout, which that returns only
// after this reply. So the wait is left to the writer's fsync or close, if it understands a reminder.
func (c *compound) awaitPush(planned plannedPush, outcome cachelease.Outcome) {
	if outcome == cachelease.Applied && !planned.mayMissReceiver {
		return
	}
	confirmation := coherence.FileVersion{File: planned.version.File, Kind: coherence.PushConfirmation, Change: planned.version.Change}
	sufficientOutcome, needsReminder := cachelease.Applied, false
	switch {
	case planned.isResize:
		confirmation.Kind = coherence.PushResizeConfirmation
	case c.profile.Has(clientstate.UsesWriteBack):
		needsReminder = true
	case c.layouts.HasUnfinishedWrites(confirmation.File):
		// The change attribute does not count those writes yet.
		confirmation.Kind, confirmation.Change = coherence.PushGrantConfirmation, confirmation.Change+1
	}
	askAgain := func() cachelease.Outcome {
		// A writer that the reminder has not reached, as after its eviction, would not wait itself. One that refuses it is too old for that.
		if needsReminder {
			err := c.sendReminder(planned.version)
			if err == nil {
				return cachelease.Applied
			} else if status, isRefused := errors.AsType[nfs4.Status](err); isRefused && status != nfs4.ErrBadSession && status != nfs4.ErrDelay {
				sufficientOutcome, needsReminder = cachelease.Pending, false
			}
		}
		if outcome := c.askForConfirmation(confirmation); outcome > sufficientOutcome {
			return outcome
		}
		return cachelease.Applied
	}
	for repeatUntilApplied(c.ctx, askAgain) != nil && c.ctx.Err() == nil {
		c.logger.Debug("a change is waiting for a push", "file", confirmation.File)
	}
}

func (c *compound) sendReminder(version coherence.FileVersion) error {
	ctx, cancel := context.WithTimeout(c.ctx, coherence.PushTimeout)
	defer cancel()
	_, err := c.sessions.PushVersions(ctx, c.client, []coherence.FileVersion{{File: version.File, Kind: coherence.PushReminder, Change: version.Change}})
	return err
}

func (c *compound) askForConfirmation(confirmation coherence.FileVersion) cachelease.Outcome {
	// RECLAIM_COMPLETE ends a client's grace before the pushes of its compound are sent. The confirmation must not overtake them.
	if c.mayMissReceiver(confirmation.File) || c.reclaimPushCount.Load() > 0 {
		return cachelease.Undelivered
	}
	return c.pusher.PushVersion(c.listPushReceivers(c.client, confirmation.File), confirmation).AwaitOutcome()
}

// confirmPushes executes AWAIT_PUSHES.
func (c *compound) confirmPushes(args *nfs4.AwaitPushesArgs) error {
	file, err := c.getCurrentFile()
	if err != nil || args.IsResize {
		return err
	}
	return repeatUntilApplied(c.ctx, func() cachelease.Outcome {
		confirmation := coherence.FileVersion{File: file, Kind: coherence.PushStrictConfirmation, Change: args.Change}
		if c.isBlockingTruncate(file) {
			confirmation.Kind = coherence.PushConfirmation
		}
		return c.askForConfirmation(confirmation)
	})
}

// repeatUntilApplied gives NFS4ERR_DELAY after coherence.PushTimeout.
func repeatUntilApplied(ctx context.Context, push func() cachelease.Outcome) error {
	for start := time.Now(); push() != cachelease.Applied; {
		if elapsed := time.Since(start); elapsed > coherence.PushTimeout || !contexttime.Sleep(ctx, min(elapsed/10, maxPushPollInterval)) {
			return nfs4.ErrDelay
		}
	}
	return nil
}

// sendPushes is a cachelease.PushFunc. It withholds each version that a GETATTR of client would not reveal.
func (s *Server) sendPushes(ctx context.Context, client clientstate.Key, versions []coherence.FileVersion) (coherence.PendingSet, error) {
	for index, version := range versions {
		if version.Kind == coherence.PushChange &&
			(s.layouts.CheckAttributeAccess(client, version.File) != nil || s.layouts.LimitSize(client, version.File, version.Size) != version.Size) {
			versions[index].WithholdAttributes()
		}
	}
	return s.sessions.PushVersions(ctx, client, versions)
}
