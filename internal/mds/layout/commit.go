package layout

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxChangeTimeAge limits how long a ctime precedes the save of its write, so that an incremental backup can rely on it.
const maxChangeTimeAge = 50 * time.Second

// CommitLayout records a writer's size and mtime. It is honored for as long as
// the intent lasts, with a stateid from before a restart too. After that the
// size has been, or will be, recovered from the mirrors, and only a repeated commit can succeed.
func (m *Manager) CommitLayout(client clientstate.Key, file object.FileID, args *nfs4.LayoutCommitArgs, clearSetIDBits func() error) (*nfs4.LayoutCommitResult, error) {
	var end uint64
	if args.LastWriteOffset != nil {
		if *args.LastWriteOffset >= object.MaxLength {
			return nil, nfs4.ErrFBig
		}
		end = *args.LastWriteOffset + 1
	}
	layoutID := parseStateID(args.StateID)
	switch {
	case args.Reclaim && !m.Sessions.IsInGrace(client):
		return nil, nfs4.ErrNoGrace
	case layoutID == 0:
		return nil, nfs4.ErrBadStateID
	}
	entry, err := m.Files.Lock(file)
	if err != nil {
		return nil, err
	}
	defer m.Files.Unlock(entry)
	end, writeTime := m.queryCommittedWrites(entry, client, end)
	answered := m.queryReceipts(entry, client, args.Body)
	if !layoutstate.AcceptsCommit(entry.File, client, layoutID) {
		if args.Reclaim {
			return nil, nfs4.ErrReclaimBad
		}
		if m.isCommitRepeated(entry, client, args.Body) {
			return &nfs4.LayoutCommitResult{}, nil
		}
		return nil, nfs4.ErrBadLayout
	}
	body, err := m.recordCommitBody(entry, args.Body, clearSetIDBits, answered...)
	if err != nil {
		return nil, err
	}
	// No crash may keep the commit without its range.
	m.marks.RecordChange(entry, client, body.StartOffset, end)
	if entry.File.RecordChangedRange(body.StartOffset, end) {
		m.Files.Flush(entry)
	}
	if args.ModifyTime != nil {
		writeTime = time.Unix(args.ModifyTime.Seconds, int64(args.ModifyTime.Nanoseconds)).UnixNano()
	}
	hasGrown, err := m.recordWrite(entry.File, end, args.Length, writeTime, body)
	if err != nil {
		return nil, err
	}
	entry.File.RecordCommit(end)
	entry.File.RecordCommittedWrite(body.LastWrite)
	entry.ChangeCoverage.RecordCommit()
	result := &nfs4.LayoutCommitResult{}
	if hasGrown {
		result.NewSize = &end
		m.enforceQuota(entry)
	}
	m.recallDuringCommit(entry, client)
	return result, nil
}

// isCommitRepeated reports whether an earlier commit has saved all writes that encodedBody names. After a refusal, the
// client would commit them under a new grant, which undoes an mtime or a set-ID bit that was set since.
// It still needs the refusal to learn of a revoked layout, or of another client's write or truncate.
func (m *Manager) isCommitRepeated(entry *filestate.Entry, client clientstate.Key, encodedBody []byte) bool {
	if layout := entry.Layouts[client]; layout != nil && layout.HasWrite {
		return false
	}
	var body nfs4.CommitBody
	if xdr.Unmarshal(encodedBody, &body) != nil || !entry.File.IsLatestFinishedGrant(client, body.LastWrite.Epoch) {
		return false
	}
	inode, err := m.Namespace.GetInode(entry.File.ID)
	return err == nil && inode.CommittedWrite == body.LastWrite
}

// CanCommitWithoutWait implements nfsserver.Layouts. It refuses every Linux host, because the
// recall for which recallDuringCommit waits can become due at any time. A commit without a body waits in queryReceipts.
func (m *Manager) CanCommitWithoutWait(client clientstate.Key, file object.FileID, arguments nfs4.Args) bool {
	if commit, isCommit := arguments.(*nfs4.LayoutCommitArgs); isCommit && len(commit.Body) == 0 {
		return false
	}
	return m.Files.MatchesIdleEntry(file, func(entry *filestate.Entry) bool {
		return entry.File.IsHeldBy(client) && !entry.File.Intent.SavesWithoutCommit
	})
}

// AnnounceAppend implements nfsserver.Layouts.
func (m *Manager) AnnounceAppend(client clientstate.Key, file object.FileID, args *nfs4.AnnounceAppendArgs, clearSetIDBits func() error) error {
	switch {
	case args.Length == 0:
		return nfs4.ErrInval
	case args.Offset > object.MaxLength || args.Length > object.MaxLength-args.Offset:
		return nfs4.ErrFBig
	}
	return m.updateIntent(client, file, args.StateID, nil, func(entry *filestate.Entry) error {
		if err := clearSetIDBits(); err != nil {
			return err
		}
		inode, err := m.Namespace.GetInode(file)
		if err == nil {
			entry.File.AnnounceAppend(args.Offset, args.Offset+args.Length, inode.Size)
		}
		return err
	})
}

// CommitSuperseded implements nfsserver.Layouts.
func (m *Manager) CommitSuperseded(client clientstate.Key, file object.FileID, args *nfs4.CommitSupersededArgs, clearSetIDBits func() error) error {
	return m.updateIntent(client, file, args.StateID, args.Body, func(entry *filestate.Entry) error {
		_, err := m.recordCommitBody(entry, args.Body, clearSetIDBits)
		// A restore does not know which uncommitted writes were removed since its backup, and may itself have chosen objects without them.
		if err == nil && (entry.File.MayHaveRemovedWrites(args.Epoch) || m.Registry.PrecedesRestore(args.Epoch)) {
			return nfs4.ErrIO
		}
		return err
	})
}

// updateIntent runs update under the lock of file, if client holds its write intent under stateID.
// Otherwise it succeeds only if encodedBody is that of a repeated commit.
func (m *Manager) updateIntent(client clientstate.Key, file object.FileID, stateID nfs4.StateID, encodedBody []byte, update func(*filestate.Entry) error) error {
	layoutID := parseStateID(stateID)
	if layoutID == 0 {
		return nfs4.ErrBadStateID
	}
	entry, err := m.Files.Lock(file)
	if err != nil {
		return err
	}
	defer m.Files.Unlock(entry)
	switch {
	case layoutstate.AcceptsCommit(entry.File, client, layoutID):
		return update(entry)
	case m.isCommitRepeated(entry, client, encodedBody):
		return nil
	}
	return nfs4.ErrBadLayout
}

// recordWrite updates the inode for saved writes of at most byteCount bytes that end at end. writeTime is the
// client's time of the last one, in Unix nanoseconds, or zero.
func (m *Manager) recordWrite(file *recovery.File, end, byteCount uint64, writeTime int64, body nfs4.CommitBody) (hasGrown bool, err error) {
	_, err = m.Namespace.Update(file.ID, nil, func(inode *namespace.Inode) error {
		hasGrown = end > inode.Size
		inode.SetSize(max(inode.Size, end), byteCount)
		inode.RaiseDataEnd(end)
		if body.LastWrite.Compare(inode.CommittedWrite) > 0 {
			inode.CommittedWrite = body.LastWrite
		}
		if precedesEpoch(body.LastWrite, inode.AttributeEpoch) {
			return nil // An earlier commit, or the revocation, has made the times cover these writes.
		}
		now := m.Namespace.Now()
		if body.SendTime != 0 {
			// An mtime after the ctime is only the time at which a mirror received the repeated writes.
			inode.ModifyTime = min(inode.ModifyTime, inode.ChangeTime)
		}
		if file.Intent.SavesWithoutCommit && writeTime != 0 && inode.ModifyTime <= now {
			// The writeTime of a Linux host is by this server's clock, so a later mtime was set after the write.
			writeTime = max(writeTime, inode.ModifyTime)
		}
		inode.ModifyTime = file.ChooseModifyTime(writeTime, body.SendTime, inode.ModifyTime, now)
		// The writer has already shown this ctime to its programs.
		inode.ChangeTime = max(min(inode.ChangeTime, now), inode.ModifyTime)
		if now-inode.ChangeTime > maxChangeTimeAge.Nanoseconds() {
			inode.ChangeTime = now
		}
		return nil
	})
	return hasGrown, err
}

// SetAttributes truncates a file or sets its mtime. It first recalls the writer,
// the caller included, so that no earlier write or commit can follow the change.
func (m *Manager) SetAttributes(ctx context.Context, client clientstate.Key, file object.FileID, size *uint64, hook namespace.BatchHook, change func(*namespace.Inode) error) (inode namespace.Inode, err error) {
	if size != nil && *size > object.MaxLength {
		return inode, nfs4.ErrFBig
	}
	var isDetached bool
	apply := func(state *recovery.File, inode *namespace.Inode) error {
		previousMode := inode.Mode
		if err := change(inode); err != nil {
			return err
		}
		m.recordAttributeEpochs(inode, previousMode, size != nil)
		if size == nil {
			return nil
		}
		previousSize := inode.Size
		if err := m.resizeInode(state, inode, *size); err != nil {
			return err
		}
		if isDetached {
			state.ReleaseMirrors() // If a server returns after all, it has the only copy of the snapshots' content.
		}
		state.Truncate(previousSize, *size)
		return nil
	}
	inode, err = m.changeWithoutWriter(ctx, client, file, size, hook, apply)
	if errors.Is(err, nfs4.ErrIO) && size != nil && *size == 0 {
		if isDetached = m.detachLostContent(ctx, file); isDetached {
			inode, err = m.changeWithoutWriter(ctx, client, file, size, hook, apply)
		}
	}
	if err == nil && size != nil {
		if *size == 0 {
			m.FlushRecords.ClearLoss(file)
		}
		m.awaitRecall(ctx, client, file)
	}
	return inode, err
}

// changeWithoutWriter recalls the writer of file, and then runs change under the locks of the file and its inode.
// size is nil unless change sets it.
func (m *Manager) changeWithoutWriter(ctx context.Context, client clientstate.Key, file object.FileID, size *uint64, hook namespace.BatchHook, change func(*recovery.File, *namespace.Inode) error) (inode namespace.Inode, err error) {
	scope := changeScope{maxSize: object.MaxLength, keepsContent: size == nil}
	if size != nil {
		scope.maxSize = *size
	}
	err = m.UpdateFile(file, func(entry *filestate.Entry) error {
		return m.awaitChangeWithinScope(ctx, entry, client, recovery.AttributeWaiter, scope, func() (err error) {
			if err := layoutstate.AdmitAttributeChange(entry.File, client); err != nil {
				return err
			}
			var previousSize uint64
			inode, err = m.Files.UpdateInode(entry, hook, func(inode *namespace.Inode) error {
				previousSize = inode.Size
				return change(entry.File, inode)
			})
			if err == nil && inode.Size < previousSize {
				m.marks.RecordChange(entry, client, inode.Size, object.MaxLength)
			}
			return err
		})
	})
	return inode, toStatus(err, nfs4.ErrDelay)
}

// resizeInode sets the size if the quota and the state of the mirrors allow it.
func (m *Manager) resizeInode(file *recovery.File, inode *namespace.Inode, size uint64) error {
	if err := m.Namespace.ReserveQuotaGrowth(inode, size); err != nil {
		return err
	}
	if size > inode.Size && !file.CanExtend() {
		return recovery.ErrMustWait
	}
	inode.SetSize(size, 0)
	return nil
}

// awaitRecall waits up to holdTimeout until client has no recalled layout of file,
// so that its reads after its own truncate use a new layout.
func (m *Manager) awaitRecall(ctx context.Context, client clientstate.Key, file object.FileID) {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return
	}
	var returned <-chan struct{}
	if layout := entry.Layouts[client]; layout != nil {
		returned = layout.Returned
	}
	m.Files.Unlock(entry)
	if returned == nil {
		return
	}
	select {
	case <-returned:
	case <-time.After(holdTimeout):
	case <-ctx.Done():
	}
}
