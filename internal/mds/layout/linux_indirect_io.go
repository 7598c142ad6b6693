package layout

import (
	"cmp"
	"context"
	"errors"
	"math"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

// indirectWriter stands for the user behind an indirect write, whose call carries only a synthetic ID.
var indirectWriter = namespace.Credentials{UID: math.MaxUint32, GID: math.MaxUint32}

// ExecuteIndirectCall serves call as if its host had sent it to the metadata server.
func (m *Manager) ExecuteIndirectCall(ctx context.Context, call object.IndirectCall) (result object.IndirectResult) {
	result.Outcome = object.IndirectDelayed
	if m.Registry.AwaitConfirmation(ctx); ctx.Err() != nil || !m.awaitOpens() {
		return result
	}
	result.Outcome = object.IndirectRefused
	entry, err := m.Files.Lock(call.File)
	if err != nil {
		return result
	}
	defer m.Files.Unlock(entry)
	switch call.Procedure {
	case object.IndirectReserve:
		return m.reserveForMirror(ctx, entry, call)
	case object.IndirectGetSize:
		return m.getReadableSize(ctx, entry, call.EndOffset)
	case object.IndirectReportWriteBack:
		if m.checkDeclaration(entry, call) {
			result.Outcome = object.IndirectDone
		}
		return result
	}
	client, grant := entry.Barrier.FindIndirectGrant(call.Epoch)
	if grant == nil || !m.Sessions.HasClient(client) {
		return result
	}
	// A retransmission waits for this call, so the end of its connection must not cancel it.
	ctx = usage.WithAccount(grant.Context, usage.Account(call.Account))
	var execute func() error
	isBeyondTruncate := false
	switch call.Procedure {
	case object.IndirectRead:
		execute = func() (err error) {
			result.Data, result.EOF, err = m.Read(ctx, client, call.File, min(call.ID.Offset, object.MaxLength), make([]byte, min(call.ReadCount, maxDeviceIO)))
			isBeyondTruncate = len(result.Data) < int(call.ReadCount) && m.opens.HasOutdatedSize(client, call.File)
			return err
		}
	case object.IndirectWrite:
		execute = grant.DeduplicateWrite(call, func() error { return m.writeIndirectly(ctx, client, call) })
	case object.IndirectCommit:
		execute = func() error { return m.commitPrefix(client, call.File, cmp.Or(call.EndOffset, object.MaxLength)) }
	default:
		return result
	}
	switch err := m.runUnlocked(entry, execute); {
	case err == nil && isBeyondTruncate && entry.Barrier.IndirectGrants[client] == grant:
		// Linux would fill the read with zeros. Its request for the next layout makes it fetch the size.
		m.startRecall(entry, client, entry.Layouts[client])
	case err == nil:
		result.Outcome = object.IndirectDone
	case grant.Context.Err() != nil:
	case errors.Is(err, nfs4.ErrDelay):
		result.Outcome = object.IndirectDelayed
	case call.Procedure == object.IndirectWrite && isFinalWriteError(err):
		result.Outcome = object.IndirectFailed
		grant.Policy = object.FailAllWrites
	}
	return result
}

// getReadableSize serves an object.IndirectGetSize.
func (m *Manager) getReadableSize(ctx context.Context, entry *filestate.Entry, endOffset uint64) object.IndirectResult {
	const unknownClient = 0
	inode, err := m.Namespace.GetInode(entry.File.ID)
	if err == nil && endOffset > inode.Size {
		if _, err = m.refreshInode(ctx, entry, unknownClient); err == nil {
			inode, err = m.Namespace.GetInode(entry.File.ID)
		}
	}
	if err != nil {
		return object.IndirectResult{Outcome: object.IndirectDelayed}
	}
	size := entry.HiddenTail.LimitSize(unknownClient, inode.Size)
	if m.awaitPendingHoles(entry, unknownClient, size) != nil {
		return object.IndirectResult{Outcome: object.IndirectDelayed}
	}
	return object.IndirectResult{Outcome: object.IndirectDone, Size: size}
}

func (m *Manager) runUnlocked(entry *filestate.Entry, run func() error) error {
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	return run()
}

func (m *Manager) writeIndirectly(ctx context.Context, client clientstate.Key, call object.IndirectCall) error {
	if err := m.Namespace.ClearSetIDBits(indirectWriter, call.File); err != nil {
		return err
	}
	return m.writeData(ctx, client, call.File, call.ID.Offset, call.Data, call.IsUnstable)
}

func isFinalWriteError(err error) bool {
	return errors.Is(err, syscall.EDQUOT) || errors.Is(err, nfs4.ErrNoSpc) || errors.Is(err, nfs4.ErrIO) || errors.Is(err, nfs4.ErrFBig)
}
