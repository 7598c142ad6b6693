package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Every recall of a Linux host's used write layout leaves a mark, and so does every delay of a flush's
// LAYOUTGET, which an exiting process does not repeat. Linux hosts therefore write a contended file through
// the metadata server. Such a WRITE needs no recall, and Linux repeats it until it succeeds.

// contentionTimeout is how long a file stays contended after a conflict. It exceeds the 120 s
// for which Linux asks for no layout after NFS4ERR_LAYOUTUNAVAILABLE.
const contentionTimeout = 10 * time.Minute

// recordContention also keeps entry in memory for contentionTimeout.
func (m *Manager) recordContention(entry *filestate.Entry) {
	if entry.ContentionTime.IsZero() {
		m.expireContention(entry, contentionTimeout)
	}
	entry.ContentionTime = time.Now()
}

func (m *Manager) expireContention(entry *filestate.Entry, delay time.Duration) {
	m.scheduleTask(entry, delay, func() {
		if remaining := contentionTimeout - time.Since(entry.ContentionTime); remaining > 0 {
			m.expireContention(entry, remaining)
		} else {
			entry.ContentionTime = time.Time{}
		}
	})
}

// scheduleTask runs task after delay with entry locked, unless the term has ended. The entry stays in memory until then.
func (m *Manager) scheduleTask(entry *filestate.Entry, delay time.Duration, task func()) {
	m.Files.Pin(entry)
	time.AfterFunc(delay, func() {
		if m.ctx.Err() == nil {
			m.Files.Resume(entry)
			defer m.Files.Unlock(entry)
			task()
		}
	})
}

// isContended reports whether the Linux host client should get no write layout. It may unlock entry meanwhile.
func (m *Manager) isContended(entry *filestate.Entry, client clientstate.Key) bool {
	file := entry.File
	hasOtherWriter := false
	if !entry.ContentionTime.IsZero() {
		m.Files.Suspend(entry)
		hasOtherWriter = m.awaitOpens() && m.opens.HasOtherWriteOpen(client, file.ID)
		m.Files.Resume(entry)
	}
	if layout := entry.Layouts[client]; layout != nil && layout.HasWrite {
		return false
	} else if file.IsHeldBy(client) {
		return entry.Barrier.IsBlockingChanges(client, client)
	}
	// The waiter for which a marked host was recalled can be a truncate, which needs no open.
	wasRecalled := !entry.ContentionTime.IsZero() && entry.Barrier.Marks[client] != nil
	return hasOtherWriter || wasRecalled || file.HasIntent() && !file.Intent.IsClosed || entry.Barrier.IsBlockingChanges(client, file.Intent.Client)
}

// divertFlush answers the LAYOUTGET of a flush of a contended file.
func (m *Manager) divertFlush(entry *filestate.Entry, client clientstate.Key, args *nfs4.LayoutGetArgs) (*nfs4.LayoutGetResult, error) {
	m.recordContention(entry)
	m.recordFlushResult(entry, client, nil)
	if entry.Barrier.MayContinueFlush(time.Now(), client) {
		// An exiting process gives up its flush while Linux returns the layout of refuseFlush.
		m.markPossibleInterruption(entry, client)
	}
	return m.refuseFlush(entry, client, args)
}

// refuseFlush makes Linux send a flush to the metadata server, even one that a recall or an error has interrupted.
//
// Such a flush may have requests queued for several mirrors, and Linux hangs if it is refused a layout. Its first
// answer is therefore a layout with one mirror on no device. The different mirror count makes Linux start the
// flush again, and its next LAYOUTGET is refused. A call that flushes a single page fails with EAGAIN instead,
// so only a flush that has visibly stopped halfway gets that layout.
func (m *Manager) refuseFlush(entry *filestate.Entry, client clientstate.Key, args *nfs4.LayoutGetArgs) (*nfs4.LayoutGetResult, error) {
	if !entry.Barrier.MayContinueFlush(time.Now(), client) {
		return nil, nfs4.ErrLayoutUnavailable
	}
	layout := entry.Layouts[client]
	switch {
	case layout == nil:
		layout = m.addLayout(entry, client, m.Leader.AllocateID())
	case layout.Returned != nil:
		m.recordRefusedFlush(entry, client)
		return nil, nfs4.ErrRecallConflict
	default:
		layout.AdvanceSequence()
	}
	layout.GrantSequence = layout.Sequence
	entry.Barrier.RecordFlushRestart(client)
	server := nfs4.DataServer{FileHandles: []nfs4.FileHandle{{0}}, User: writerUser, Group: writerUser}
	body := nfs4.FlexFilesLayout{Flags: nfs4.FlexFilesNoReadIO, Mirrors: []nfs4.Mirror{{DataServers: []nfs4.DataServer{server}}}}
	layouts := []nfs4.Layout{{Length: nfs4.LengthToEOF, IOMode: args.IOMode, FlexFiles: body}}
	return &nfs4.LayoutGetResult{ReturnOnClose: true, StateID: makeStateID(layout), Layouts: layouts}, nil
}
