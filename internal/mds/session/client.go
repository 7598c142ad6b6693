package session

import (
	"math/rand/v2"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const validExchangeFlags = nfs4.ExchangeSupportsMovedReferral | nfs4.ExchangeSupportsMovedMigration |
	nfs4.ExchangeSupportsFenceOperations | nfs4.ExchangeBindPrincipalStateID | nfs4.ExchangeUseNonPNFS |
	nfs4.ExchangeUsePNFSMDS | nfs4.ExchangeUsePNFSDS | nfs4.ExchangeUpdateConfirmed

// Caller describes the sender of a request.
type Caller struct {
	Connection Connection
	Host       netip.Addr
	// Principal is the AUTH_SYS user ID.
	Principal    uint32
	MinorVersion uint32
	// DeclaresLinuxSync is the option linux-sync of the export rule of Host.
	DeclaresLinuxSync bool
	// Certificate is that of Connection.
	Certificate hostcert.Serial
}

// client is in one of three states: recorded in an earlier term and not
// reconnected (only key is set), unconfirmed (only id), or confirmed (both).
// Manager.mutex guards the fields that are not atomic; identity and id never
// change, and neither does key once it is set.
type client struct {
	identity
	id  nfs4.ClientID
	key clientstate.Key
	// host is the address that obtained id, or the recorded one.
	host netip.Addr
	// recordedLease is the lease period in the durable record, or 0 without one.
	recordedLease time.Duration
	// absentTime is that of the durable record.
	absentTime time.Duration
	// hasUnchangedRecord means that the client was confirmed with its record from an
	// earlier term. It is set together with key.
	hasUnchangedRecord bool
	// lastCreation is the reply to the last CREATE_SESSION.
	lastCreation nfs4.CreateSessionResult
	idleTime     time.Duration
	conflict     nameConflict

	// sessions is replaced, never modified.
	sessions            atomic.Pointer[[]*session]
	isRenewed           atomic.Bool
	hasCompletedReclaim atomic.Bool
	// certificate is a hostcert.Serial. It changes only under Manager.mutex.
	certificate atomic.Uint64
	// profile is the clientstate.Profile of the latest EXCHANGE_ID, or that of the owner ID before one.
	profile atomic.Uint32
	// dataPath is a clientstate.DataPath. It changes only under Manager.mutex.
	dataPath atomic.Uint32
	// receivesPushes is that of the durable record.
	receivesPushes atomic.Bool
	// pushLeaseExtension is the time.Duration of that record.
	pushLeaseExtension atomic.Int64
	// isReclaiming means that the client has sent a reclaim since the last Tick.
	isReclaiming atomic.Bool
	// reclaimedStateCount is the latest argument of RecordReclaim. maxReclaimedStateCount is the highest that Tick has seen.
	reclaimedStateCount    atomic.Int64
	maxReclaimedStateCount int64
	// wasRootTrusted is the latest argument of RecordRootTrust.
	wasRootTrusted atomic.Bool
	// isInGrace mirrors Manager.grace for readers that hold no lock.
	isInGrace atomic.Bool
	// replyDelayTime is that of the latest RecordReplyDelay, or nil.
	replyDelayTime atomic.Pointer[time.Time]
	// lateHandoverTime is that of the latest RecordLateHandover, or nil.
	lateHandoverTime atomic.Pointer[time.Time]
	// referenceCount counts the registration in the Manager and each session
	// that may still execute a request. The state is released when it reaches 0.
	referenceCount atomic.Int32
}

func newClient(identity identity, id nfs4.ClientID) *client {
	c := &client{identity: identity, id: id}
	c.sessions.Store(new([]*session))
	c.referenceCount.Store(1)
	c.selectProfile("")
	c.renewLease()
	return c
}

func (c *client) selectProfile(implementationName string) {
	c.profile.Store(uint32(clientstate.SelectProfile(c.owner, implementationName)))
}

func (c *client) getProfile() clientstate.Profile { return clientstate.Profile(c.profile.Load()) }

func (c *client) getSessions() []*session { return *c.sessions.Load() }

// formatName returns the owner ID with unprintable bytes escaped.
func (c *client) formatName() string {
	quoted := strconv.Quote(c.owner)
	return quoted[1 : len(quoted)-1]
}

// ExchangeID implements the cases of RFC 8881 section 18.35.4. It leaves the
// server's identity in the result to the caller.
func (m *Manager) ExchangeID(caller Caller, args *nfs4.ExchangeIDArgs) (*nfs4.ExchangeIDResult, error) {
	switch {
	case args.Flags&^validExchangeFlags != 0 || args.OwnerID == "":
		return nil, nfs4.ErrInval
	case args.Flags&nfs4.ExchangeSupportsFenceOperations != 0 && caller.MinorVersion < 2:
		return nil, nfs4.ErrInval // RFC 7862 section 14.1 introduces this flag.
	case args.StateProtection == nfs4.StateProtectionSSV:
		return nil, nfs4.ErrEncrAlgUnsupp
	case args.StateProtection != nfs4.StateProtectionNone:
		return nil, nfs4.ErrInval // Machine credentials require RPCSEC_GSS.
	}
	presented := identity{owner: args.OwnerID, verifier: args.Verifier, principal: caller.Principal}

	m.mutex.Lock()
	defer m.unlock()
	var c *client
	var err error
	if args.Flags&nfs4.ExchangeUpdateConfirmed != 0 {
		c, err = m.findClientToUpdate(presented)
	} else {
		c, err = m.findOrAddClient(presented, caller.Host)
	}
	if err != nil {
		return nil, err
	}
	if args.Implementation != nil {
		c.selectProfile(args.Implementation.Name)
	}
	result := &nfs4.ExchangeIDResult{ClientID: c.id, SequenceID: c.lastCreation.SequenceID + 1, Flags: nfs4.ExchangeUsePNFSMDS}
	// A mount refuses a server without it.
	result.Implementation = &nfs4.ImplementationID{Name: "mirrorfs", Date: nfs4.Time{Seconds: nfs4.ProtocolRevision}}
	if c.key != 0 {
		result.Flags |= nfs4.ExchangeConfirmed
	}
	return result, nil
}

// findClientToUpdate implements cases 6 to 9.
func (m *Manager) findClientToUpdate(presented identity) (*client, error) {
	switch c := m.confirmedByOwner[presented.owner]; {
	case c != nil && c.id == 0 && c.verifier != presented.verifier:
		return nil, nfs4.ErrDelay // The recorded client may be a successor that has yet to reclaim.
	case c == nil || c.id == 0:
		return nil, nfs4.ErrNoEnt
	case c.verifier != presented.verifier:
		return nil, nfs4.ErrNotSame
	case c.principal != presented.principal:
		return nil, nfs4.ErrPerm
	default:
		return c, nil
	}
}

// findOrAddClient implements cases 1 to 5. A client that restarted (case 5)
// keeps its old state until CREATE_SESSION confirms the new client ID.
func (m *Manager) findOrAddClient(presented identity, host netip.Addr) (*client, error) {
	if _, isExpiring := m.expiringByOwner.Load(presented.owner); isExpiring {
		return nil, nfs4.ErrDelay
	}
	switch c := m.confirmedByOwner[presented.owner]; {
	case c == nil:
	case c.principal != presented.principal:
		if m.isBusy(c) || m.grace.HasClient(c.key) {
			return nil, nfs4.ErrClidInUse
		}
		m.removeClient(c)
	case c.verifier == presented.verifier && c.id != 0:
		return c, nil
	case c.verifier != presented.verifier && c.host.As16() != host.As16():
		return nil, m.refuseTakeover(c, host)
	}
	if previous := m.unconfirmedByOwner[presented.owner]; previous != nil {
		m.removeUnconfirmedClient(previous)
	}
	if len(m.clientByID) >= MaxClientCount || m.clientCountByHost[host] >= m.maxHostClientCount {
		return nil, nfs4.ErrDelay
	}
	// A random ID is also distinct from those of earlier terms and other clusters.
	var id nfs4.ClientID
	for id == 0 || m.clientByID[id] != nil {
		id = nfs4.ClientID(rand.Uint64())
	}
	c := newClient(presented, id)
	c.host = host
	m.clientCountByHost[host]++
	m.unconfirmedByOwner[c.owner], m.clientByID[id] = c, c
	return c, nil
}

// nameConflict is what is known about a client whose owner ID another address has presented.
type nameConflict int

const (
	conflictNone nameConflict = iota
	// conflictOpen means that the client has not renewed its lease since.
	conflictOpen
	// conflictDecided means that it has, so the other address is not its restart.
	conflictDecided
)

// refuseTakeover answers another address that presents the owner ID of c with a new
// verifier, which would release the state of c. A host that has restarted with a new
// address cannot be told from another host, so it waits until c renews or expires.
func (m *Manager) refuseTakeover(c *client, host netip.Addr) error {
	if c.conflict != conflictDecided {
		c.conflict = conflictOpen
		return nfs4.ErrDelay
	}
	c.conflict = conflictNone
	m.logger.Warn("client refused, because its name is in use", "client", c.formatName(), "host", host, "holder", c.host)
	return nfs4.ErrClidInUse
}

func (m *Manager) isBusy(c *client) bool {
	return len(c.getSessions()) > 0 || m.keeper.HasState(c.key)
}

// confirmClient makes c the client of its owner ID. It inherits the key, and so
// the right to reclaim, only from a record with the same identity.
func (m *Manager) confirmClient(c *client, caller Caller) {
	c.certificate.Store(uint64(caller.Certificate))
	previous := m.confirmedByOwner[c.owner]
	if previous != nil && previous.id == 0 && previous.identity == c.identity {
		c.key, c.recordedLease = previous.key, previous.recordedLease
		c.replyDelayTime.Store(previous.replyDelayTime.Load())
		c.setDataPath(previous.getDataPath())
		c.isInGrace.Store(true)
		if c.host.As16() != previous.host.As16() || previous.absentTime != 0 || previous.getCertificate() != caller.Certificate {
			c.recordedLease = 0 // The record is out of date.
		}
		c.hasUnchangedRecord = c.recordedLease == m.leasePeriod
		m.saveRecord(c)
	} else {
		if previous != nil {
			m.revokeClient(previous, "replaced by a client with the same owner ID")
		}
		c.key = clientstate.Key(m.leader.AllocateID())
		c.setDataPath(c.getProfile().SelectDataPath(caller.DeclaresLinuxSync))
	}
	delete(m.unconfirmedByOwner, c.owner)
	m.registerClient(c)
}

// DestroyClientID implements RFC 8881 section 18.50.
func (m *Manager) DestroyClientID(id nfs4.ClientID) error {
	m.mutex.Lock()
	defer m.unlock()
	switch c := m.clientByID[id]; {
	case c == nil:
		return nfs4.ErrStaleClientID
	case c.key == 0:
		m.removeUnconfirmedClient(c)
	case m.isBusy(c):
		return nfs4.ErrClientIDBusy
	default:
		m.removeClient(c)
	}
	return nil
}

// CompleteReclaim ends the grace of the client of request, and permits it to
// obtain new state (RFC 8881 section 18.51).
func (m *Manager) CompleteReclaim(request *Request) error {
	c := request.session.client
	m.mutex.Lock()
	defer m.unlock()
	switch {
	case m.findClient(c.key) != c:
		return nfs4.ErrDeadSession
	case c.hasCompletedReclaim.Load():
		return nfs4.ErrCompleteAlready
	}
	m.saveRecord(c)
	m.endGrace(c)
	c.hasCompletedReclaim.Store(true)
	return nil
}

func (m *Manager) removeUnconfirmedClient(c *client) {
	delete(m.unconfirmedByOwner, c.owner)
	m.releaseClientID(c)
}

func (m *Manager) releaseClientID(c *client) {
	if m.clientByID[c.id] != c {
		return
	}
	delete(m.clientByID, c.id)
	if m.clientCountByHost[c.host]--; m.clientCountByHost[c.host] == 0 {
		delete(m.clientCountByHost, c.host)
	}
}

// revokeClient removes a client that did not ask for it.
func (m *Manager) revokeClient(c *client, reason string) {
	m.logger.Warn("client state revoked", "client", c.formatName(), "reason", reason)
	m.removeClient(c)
}

// retainInheritedPushLease precedes the revocation of a client that may be running, after which HasInheritedPushLease omits c.
func (m *Manager) retainInheritedPushLease(c *client) {
	if c.receivesPushes.Load() && c.isInGrace.Load() {
		m.keeper.RetainInheritedPushLease(c.key, time.Duration(c.pushLeaseExtension.Load()))
	}
}

// removeClient submits the removal of the record first. Batches commit in
// order, so whatever another client gains from it is never durable earlier.
func (m *Manager) removeClient(c *client) {
	if c.recordedLease != 0 {
		records.Delete(m.leader, makeRecordKey(c.key))
	}
	delete(m.confirmedByOwner, c.owner)
	m.retainPushLeaseExtension(c)
	m.clientByKey.Delete(c.key)
	m.releaseClientID(c)
	m.endGrace(c)
	for _, s := range c.getSessions() {
		m.removeSession(s)
	}
	if c.receivesPushes.Load() {
		m.afterUnlock = append(m.afterUnlock, func() { m.keeper.RetainPushReceiver(c.key) })
	}
	m.afterUnlock = append(m.afterUnlock, func() { m.dropClientReference(c) })
}

func (m *Manager) dropClientReference(c *client) {
	if c.referenceCount.Add(-1) == 0 {
		m.keeper.ReleaseClient(c.key)
	}
}

func (m *Manager) endGrace(c *client) {
	c.isInGrace.Store(false)
	now := m.toServiceTime(time.Now())
	if m.grace.RemoveClient(now, c.key) && !m.grace.IsActive() {
		m.isGraceActive.Store(false)
		close(m.graceEnded)
		m.logger.Info("grace period ended", "duration", m.grace.GetDuration(now))
	}
}
