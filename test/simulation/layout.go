package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	holdTimeout             = 3 * time.Second
	recallInterval          = 500 * time.Millisecond
	returnAfterCloseTimeout = time.Second
)

var (
	errRecallConflict = errors.New("the layout is recalled")
	errRolledBack     = errors.New("the file went on without the writes")
	errNoLayout       = errors.New("no such layout")
)

// layout is the metadata server's state of one client's layout.
type layout struct {
	layoutstate.State
	key        clientstate.Key
	isRecalled bool
}

// waiter is a request that the metadata server holds until the file is available.
type waiter struct {
	// key is the request's name in the file's queue, if needsGrant.
	key                clientstate.Key
	needsGrant         bool
	attempt            func() error
	respond            func(error)
	isWaiting, isWoken bool
}

func (m *metadataServer) holdRequest(request *waiter) {
	err := m.attemptRequest(request)
	if !errors.Is(err, recovery.ErrMustWait) {
		m.endRequest(request, err)
		return
	}
	if request.needsGrant {
		m.file.AddWaiter(request.key)
	}
	request.isWaiting = true
	m.waiters = append(m.waiters, request)
	m.scheduleDriver()
	m.flushEffects()
	m.schedule(holdTimeout, func() {
		if request.isWaiting {
			m.endRequest(request, err)
		}
	})
}

func (m *metadataServer) attemptRequest(request *waiter) error {
	version := m.loadFile().GetVersion()
	err := request.attempt()
	if m.file.GetVersion() != version {
		m.scheduleDriver()
	}
	return err
}

func (m *metadataServer) endRequest(request *waiter, err error) {
	m.updateFile(func(file *recovery.File) {
		if request.isWaiting && request.needsGrant {
			file.RemoveWaiter(request.key)
		}
		request.isWaiting = false
		m.waiters = slices.DeleteFunc(m.waiters, func(other *waiter) bool { return other == request })
	})
	request.respond(err)
}

func (m *metadataServer) wakeWaiters() {
	for _, request := range m.waiters {
		if request.isWoken {
			continue
		}
		request.isWoken = true
		m.schedule(m.drawDuration(time.Millisecond), func() {
			if request.isWoken = false; !request.isWaiting {
				return
			}
			if err := m.attemptRequest(request); errors.Is(err, recovery.ErrMustWait) {
				m.flushEffects()
			} else {
				m.endRequest(request, err)
			}
		})
	}
}

// checkLayoutGet refuses a held request whose client has been recalled or released.
func (m *metadataServer) checkLayoutGet(index int, key clientstate.Key) error {
	if held := m.layouts[index]; m.state.clientKeys[index] != key || held != nil && held.isRecalled {
		return errRecallConflict
	}
	return nil
}

func (m *metadataServer) addLayout(index int, key clientstate.Key) *layout {
	if m.layouts[index] == nil {
		m.layouts[index] = &layout{State: layoutstate.State{ID: m.allocateID()}, key: key}
	}
	return m.layouts[index]
}

func (m *metadataServer) getWriteLayout(index int, intent recovery.Intent, avoided []object.StoreID, unsaved object.Range, grant *recovery.Grant, respond func(error)) {
	key := intent.Client
	m.holdRequest(&waiter{key: key, needsGrant: true, respond: respond, attempt: func() (err error) {
		defer func() {
			if err != nil && !errors.Is(err, recovery.ErrMustWait) {
				m.file.RecordRefusal(key)
			}
		}()
		if err := m.checkLayoutGet(index, key); err != nil {
			return err
		}
		intent.LayoutID = m.allocateID()
		if held := m.layouts[index]; held != nil {
			intent.LayoutID = held.ID
		}
		if *grant, err = m.file.GrantWrite(intent, avoided); err == nil {
			epochs, absentEpoch := grant.GetEpochs(), m.file.AbsentWriter.GrantEpoch
			if *grant = m.file.ResumeOverwrites(*grant, unsaved); grant.GetEpochs() != epochs {
				m.count("overwrites resumed after another writer")
				if m.file.AbsentWriter.GrantEpoch == absentEpoch && grant.GetEpochs().OtherWriter < absentEpoch {
					m.count("overwrites resumed after a second revoked writer")
				}
			}
			m.checkGrant(key, *grant)
			if m.clients[index].host == nil && !intent.SavesWithoutCommit {
				m.file.RecordWritesWithoutReceipts()
			}
			m.addLayout(index, key).HasWrite = true
		}
		return err
	}})
}

func (m *metadataServer) getReadLayout(index int, key clientstate.Key, locations *[]recovery.Location, respond func(error)) {
	m.holdRequest(&waiter{respond: respond, attempt: func() (err error) {
		if len(m.file.Mirrors) == 0 && !m.file.PlaceMirrors() {
			return errNoLayout
		}
		*locations, err = m.file.GrantRead()
		m.flushEffects()
		if err := m.checkLayoutGet(index, key); err != nil {
			return err
		}
		if err == nil {
			m.addLayout(index, key).HasRead = true
		}
		return err
	}})
}

func (m *metadataServer) truncateFile(key clientstate.Key, size uint64, respond func(error)) {
	m.holdRequest(&waiter{key: recovery.AttributeWaiter, needsGrant: true, respond: respond, attempt: func() error {
		if err := layoutstate.AdmitAttributeChange(m.file, key); err != nil {
			return err
		}
		m.flushEffects()
		if size > m.state.size && !m.file.CanExtend() {
			return recovery.ErrMustWait
		}
		m.count("truncates")
		m.trace("mds: truncates to %d", size)
		epoch := m.AllocateEpoch()
		for block := size; block < blockCount; block++ {
			m.state.truncateEpochs[block] = epoch
		}
		previousSize := m.state.size
		m.state.size = size
		m.state.change++
		m.file.Truncate(previousSize, size)
		return nil
	}})
}

func (m *metadataServer) commitLayout(key clientstate.Key, layoutID, start, end uint64, receipts []receipt) error {
	file := m.loadFile()
	defer m.unlockFile()
	if !layoutstate.AcceptsCommit(file, key, layoutID) {
		return errNoLayout
	}
	if len(receipts) == 0 && !file.RecordWritesWithoutReceipts() {
		return errRolledBack
	}
	for _, received := range receipts {
		if !file.RecordReceipt(received.Store, received.sequence) {
			m.count("commits refused after an undo")
			return errRolledBack
		}
		if !m.recordReceipt(received) && !file.RecordUnconfirmedReceipt(received.Store, received.Boot) {
			m.count("commits refused after a rollback")
			return errRolledBack
		}
	}
	m.flushEffects()
	if end == 0 {
		return nil
	}
	file.RecordCommit(end)
	file.RecordChangedRange(start, end)
	m.state.size = max(m.state.size, end)
	m.state.change++
	return nil
}

func (m *metadataServer) announceAppend(key clientstate.Key, layoutID, offset, end uint64) error {
	file := m.loadFile()
	defer m.unlockFile()
	if !layoutstate.AcceptsCommit(file, key, layoutID) {
		return errNoLayout
	}
	m.flushEffects()
	file.AnnounceAppend(offset, end, m.state.size)
	return nil
}

func (m *metadataServer) reportErrors(key clientstate.Key, stores []object.StoreID) {
	if len(stores) == 0 {
		return
	}
	m.updateFile(func(file *recovery.File) {
		if file.ReportWriteErrors(key, stores) {
			m.count("accepted reports")
		} else {
			m.count("stale reports")
		}
		m.checkEvidence("an error report")
	})
}

func (m *metadataServer) returnLayout(index int, hasUndeliveredWrites bool) {
	if held := m.layouts[index]; held != nil {
		m.updateFile(func(file *recovery.File) {
			if held.ReturnModes(file, held.key, nfs4.IOModeAny, hasUndeliveredWrites) {
				m.layouts[index] = nil
			}
		})
	}
}

// closeFile handles the last CLOSE. A layout that outlives it is recalled.
func (m *metadataServer) closeFile(index int, key clientstate.Key) {
	held := m.layouts[index]
	hasWriteLayout := held != nil && held.HasWrite
	m.updateFile(func(file *recovery.File) {
		if file.IsHeldBy(key) && !hasWriteLayout {
			m.closedEpoch = file.GrantEpoch
		}
		if file.IsHeldBy(key) {
			m.oracle.closedEpochs = append(m.oracle.closedEpochs, file.GrantEpoch)
		}
		layoutstate.CloseFile(file, key, hasWriteLayout)
	})
	if held != nil {
		m.schedule(returnAfterCloseTimeout, func() { m.startRecall(index, held) })
	}
}

func (m *metadataServer) checkAttributeAccess(index int) error {
	if held := m.layouts[index]; held == nil || held.IsStale {
		m.count("withheld attributes")
		return errRecallConflict
	}
	return nil
}

// abandonLayout handles a recall that the client answers with NOMATCHING_LAYOUT.
func (m *metadataServer) abandonLayout(index int, key clientstate.Key) {
	m.updateFile(func(file *recovery.File) {
		m.layouts[index] = nil
		file.AbandonIntent(key)
	})
}

func (m *metadataServer) reclaimLayout(index int, key clientstate.Key, held *writeLayout) error {
	file := m.loadFile()
	defer m.unlockFile()
	if !file.ReclaimLayout(key, held.id, held.Epoch) {
		m.count("refused layout reclaims")
		return errNoLayout
	}
	m.count("reclaimed layouts")
	m.layouts[index] = &layout{State: layoutstate.State{ID: held.id, HasWrite: true}, key: key}
	return nil
}

func (m *metadataServer) completeReclaim(key clientstate.Key, hasReclaimedOpen bool) {
	if !m.grace.RemoveClient(m.Now(), key) || !m.state.record.IsHeldBy(key) {
		return
	}
	m.updateFile(func(file *recovery.File) {
		evidence := file.Evidence
		file.CompleteReclaim(key)
		m.checkReclaimVerdict(key, hasReclaimedOpen, evidence)
	})
}

// releaseClient handles the expiry of a lease or grace period, and a client's restart.
func (m *metadataServer) releaseClient(key clientstate.Key) {
	index := slices.Index(m.state.clientKeys[:], key)
	if key == 0 || index < 0 {
		return
	}
	m.trace("mds: releases client %d", key)
	m.state.clientKeys[index] = 0
	m.log.submit(m.state, nil)
	m.grace.RemoveClient(m.Now(), key)
	m.updateFile(func(file *recovery.File) {
		isHolder := file.IsHeldBy(key)
		if isHolder || m.layouts[index] != nil {
			file.LoseClient(key)
		}
		m.layouts[index] = nil
		if isHolder && m.closedEpoch != file.GrantEpoch {
			m.count("lost writers")
			m.checkEvidence("the loss of the writer")
		}
	})
}

func (m *metadataServer) recallLayouts(effects recovery.Effects) {
	for index, held := range m.layouts {
		if held != nil && held.NeedsRecall(held.key, &effects) {
			held.IsStale = held.IsStale || held.BecomesStale(held.key, &effects)
			m.startRecall(index, held)
		}
	}
}

func (m *metadataServer) startRecall(index int, held *layout) {
	if !held.isRecalled {
		held.isRecalled = true
		m.wakeWaiters()
		m.repeatRecall(index, held)
	}
}

func (m *metadataServer) repeatRecall(index int, held *layout) {
	if m.layouts[index] != held {
		return
	}
	m.schedule(m.drawLatency(), func() {
		if m.layouts[index] == held && m.clients[index].receiveRecall(held.key) {
			m.count("forgotten layouts")
			m.abandonLayout(index, held.key)
		}
	})
	m.schedule(recallInterval, func() { m.repeatRecall(index, held) })
}
