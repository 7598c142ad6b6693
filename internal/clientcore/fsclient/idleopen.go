package fsclient

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	// maxIdleOpenCount bounds the memory that one client's idle opens take at the server.
	maxIdleOpenCount = 2048
	// openLifetime bounds the reuse of one OPEN, because only a request to the MDS advances the atime.
	openLifetime = 5 * time.Minute
	// idleOpenCheckInterval bounds the time for which an idle open keeps the space of a removed file.
	idleOpenCheckInterval = time.Second
)

// openOrigin describes the OPEN of a read-only File. The zero value rules out its reuse.
type openOrigin struct {
	// record was cached before the OPEN was sent. As long as it stays cached, the file has not
	// changed and nobody has opened it for writing, so another OPEN would have the same result.
	record *cachedAttributes
	sentAt time.Time
}

func (o openOrigin) isExpired() bool { return time.Since(o.sentAt) > openLifetime }

// idleOpen is a read-only open that has no File but still exists at the server. It is an ordinary
// open there, so a File that reuses it stays readable after a removal. It is never reclaimed, and
// holds no layout, whose recall would make a writer wait for a dead client.
type idleOpen struct {
	openOrigin
	credential *rpc.Credential
	owner      string
	stateID    nfs4.StateID
}

// AppendOperations implements nfs4client.Task.
func (o *idleOpen) AppendOperations(compound *nfs4client.Compound) {
	location{base: o.record.Handle}.appendTo(compound)
	compound.Add(&nfs4.CloseArgs{StateID: o.stateID}, &nfs4.CloseResult{})
}

// ApplyResults implements nfs4client.Task. Any persistent error means that the server has no such open.
func (o *idleOpen) ApplyResults(results nfs4client.Results) (isDone bool) {
	return !nfs4client.IsTemporary(results.Status)
}

// openForReading is OpenHandle for a client with a cache.
func (m *metadataCache) openForReading(ctx context.Context, request openRequest) (*File, error) {
	handle := request.target.base
	if file := m.reuseOpen(handle, m.client.getCredential(ctx)); file != nil {
		return file, nil
	}
	m.mutex.Lock()
	request.origin = openOrigin{m.getAttributesByHandle(handle), time.Now()}
	m.mutex.Unlock()
	return m.client.open(ctx, request)
}

// reuseOpen returns nil unless caller has an idle open of the file.
func (m *metadataCache) reuseOpen(handle Handle, caller *rpc.Credential) *File {
	// The state is locked first, so that a recovery either discards the idle open or reclaims the File.
	s := m.client.files.lockState(m.client, handle)
	var idle *idleOpen
	if !s.writes.isInDoubt { // Otherwise the attributes of the open must wait for the next grant.
		idle = m.takeIdleOpen(handle, caller)
	}
	if idle == nil {
		s.unlockUnchanged()
		return nil
	}
	defer s.advanceAndUnlock()
	file := &File{
		cursorLock:       semaphore.NewWeighted(1),
		state:            s,
		access:           nfs4.ShareAccessRead,
		credential:       caller,
		owner:            idle.owner,
		stateID:          idle.stateID,
		origin:           idle.openOrigin,
		attributesAtOpen: idle.record.Attributes,
	}
	s.opens = append(s.opens, file)
	s.mergeAttributes(&file.attributesAtOpen)
	return file
}

// unlockUnchanged undoes fileTable.lockState. Unlike advanceAndUnlock it records no release for a
// state that was just created, which would make concurrent opens discard their layouts.
func (s *fileState) unlockUnchanged() {
	defer s.mutex.Unlock()
	if s.isUnused() {
		s.isRemoved = true
		s.client.files.remove(s.handle)
	}
}

func (m *metadataCache) takeIdleOpen(handle Handle, caller *rpc.Credential) *idleOpen {
	if !m.lockIfUsable() {
		return nil
	}
	defer m.mutex.Unlock()
	opens, _ := m.idleOpensByFile.Get(handle.getFileID())
	index := slices.IndexFunc(opens, func(idle *idleOpen) bool {
		return idle.record.Handle == handle && isSameIdentity(idle.credential, caller) && !idle.isExpired()
	})
	if index < 0 {
		return nil
	}
	taken := opens[index]
	m.putIdleOpens(handle.getFileID(), slices.Delete(opens, index, index+1))
	return taken
}

// retainOpen reports whether the open of a closing file has become idle. It requires state.mutex.
func (f *File) retainOpen() bool {
	s, m := f.state, f.state.client.cache
	if f.origin.record == nil || f.isStateLost || f.err != nil || f.IsUpdatedRemotely() {
		return false
	}
	// The CLOSE ends a layout that is in transit, and follows the error reports.
	if s.layouts.getFetch(nfs4.IOModeRead).isActive || len(s.reports) > 0 {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.getAttributesByHandle(s.handle) != f.origin.record {
		return false
	}
	opens, _ := m.idleOpensByFile.Get(s.handle.getFileID())
	m.putIdleOpens(s.handle.getFileID(), append(opens, &idleOpen{openOrigin: f.origin, credential: f.credential, owner: f.owner, stateID: f.stateID}))
	if oldest, isFull := m.idleOpensByFile.FindExcess(); isFull {
		m.closeIdleOpens(oldest)
	}
	return true
}

// putIdleOpens requires the mutex.
func (m *metadataCache) putIdleOpens(file object.FileID, opens []*idleOpen) {
	if len(opens) == 0 {
		m.idleOpensByFile.Remove(file)
	} else {
		m.idleOpensByFile.Put(file, opens, len(opens))
	}
}

// closeIdleOpens starts to close the idle opens of file. It requires the mutex.
func (m *metadataCache) closeIdleOpens(file object.FileID) {
	opens, _ := m.idleOpensByFile.Remove(file)
	for _, idle := range opens {
		m.client.session.Submit(idle)
	}
}

// checkIdleOpens runs until the client is closed. A client without a lease gets no callback, so it
// must ask for the invalidations of the files that it keeps open.
func (m *metadataCache) checkIdleOpens() {
	for ticks := time.Tick(idleOpenCheckInterval); ; {
		select {
		case <-ticks:
		case <-m.client.lifetime.Done():
			return
		}
		if m.closeExpiredOpens() {
			_ = m.renewLease(m.client.lifetime) // The next check tries again.
		}
	}
}

func (m *metadataCache) closeExpiredOpens() (hasRemainingOpens bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for file, opens := range m.idleOpensByFile.All {
		if slices.ContainsFunc(opens, (*idleOpen).isExpired) {
			m.closeIdleOpens(file)
		} else {
			hasRemainingOpens = true
		}
	}
	return hasRemainingOpens
}

// discardOpens precedes a reclaim, after the server has lost all opens. It also discards the records,
// so that no File becomes idle before its open is reclaimed. m may be nil.
func (m *metadataCache) discardOpens() {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.idleOpensByFile.Clear()
	m.records.Clear()
}
