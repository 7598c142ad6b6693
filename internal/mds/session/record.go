package session

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A record's key is recordPrefix and the client key.
const (
	recordPrefix    = byte(records.PrefixClient)
	recordKeyLength = 1 + 8
)

// identity is what EXCHANGE_ID tells about a client.
type identity struct {
	owner     string
	verifier  nfs4.Verifier
	principal uint32
}

// record entitles a client to reclaim after a restart. It is written at the
// client's first RECLAIM_COMPLETE, and deleted before any of its state is given
// to another client. A client that lost its state therefore has no record until
// it has given up reclaiming, however often the server restarts (RFC 8881
// section 8.4.3). Completing a later reclaim leaves the record as it is, so
// every restart requires a fresh reclaim.
type record struct {
	identity
	leasePeriod time.Duration
	// host is the client's address in IPv6 form.
	host        [16]byte
	certificate hostcert.Serial
	// absentTime is the grace time that has passed since the client last connected.
	absentTime time.Duration
	dataPath   clientstate.DataPath
	// receivesPushes is set by RecordPushReceiver, and stored only if it is true.
	receivesPushes bool
	// pushLeaseExtension is set by SetPushLeaseExtension.
	pushLeaseExtension time.Duration
}

func (r *record) CodeXDR(c *xdr.Codec) {
	records.CodeVersion(c, formatversion.Client)
	xdr.String(c, &r.owner, nfs4.MaxOpaqueLength)
	r.verifier.CodeXDR(c)
	xdr.Uint32(c, &r.principal)
	xdr.Int64(c, &r.leasePeriod)
	xdr.FixedOpaque(c, r.host[:])
	if c.FormatVersion >= 5 {
		xdr.Uint64(c, &r.certificate)
	}
	if c.FormatVersion >= 3 {
		xdr.Int64(c, &r.absentTime)
	}
	if c.FormatVersion >= 4 {
		xdr.Uint32(c, &r.dataPath)
	} else if clientstate.SelectProfile(r.owner, "").Has(clientstate.FlushesPageCache) {
		r.dataPath = clientstate.PathWithdrawn // Every mount used pNFS, and no rule had linux-sync.
	}
	if c.FormatVersion >= 6 {
		xdr.Int64(c, &r.pushLeaseExtension)
	}
	if r.receivesPushes || c.IsDecoding() && c.HasMoreFields() {
		xdr.Bool(c, &r.receivesPushes)
	}
}

func makeRecordKey(key clientstate.Key) []byte {
	return binary.BigEndian.AppendUint64([]byte{recordPrefix}, uint64(key))
}

// saveRecord submits the record of a connected client unless it is already up to date.
func (m *Manager) saveRecord(c *client) {
	if c.recordedLease != m.leasePeriod {
		c.recordedLease = m.leasePeriod
		m.submitRecord(c)
	}
}

// saveAbsentTimes records the grace time of the clients that have not reconnected, so that
// repeated restarts do not keep the files of a dead client blocked.
func (m *Manager) saveAbsentTimes(now time.Time) {
	for _, key := range m.grace.ListMissingClients() {
		c := m.findClient(key)
		if absentTime := m.grace.GetAbsentTime(now, key); c.id == 0 && c.replyDelayTime.Load() == nil && absentTime > c.absentTime {
			c.absentTime = absentTime
			m.submitRecord(c)
		}
	}
}

func (m *Manager) submitRecord(c *client) {
	records.Set(m.leader, makeRecordKey(c.key), &record{
		identity: c.identity, leasePeriod: c.recordedLease, host: c.host.As16(), absentTime: c.absentTime, dataPath: c.getDataPath(),
		receivesPushes: c.receivesPushes.Load(), pushLeaseExtension: time.Duration(c.pushLeaseExtension.Load()), certificate: c.getCertificate(),
	})
}

func (m *Manager) loadRecord(key, value []byte) error {
	var loaded record
	if err := xdr.Unmarshal(value, &loaded); err != nil {
		return err
	}
	c := newClient(loaded.identity, 0)
	c.key = clientstate.Key(binary.BigEndian.Uint64(key[1:]))
	c.recordedLease, c.host = loaded.leasePeriod, netip.AddrFrom16(loaded.host).Unmap()
	c.certificate.Store(uint64(loaded.certificate))
	c.absentTime = loaded.absentTime
	c.setDataPath(loaded.dataPath)
	c.pushLeaseExtension.Store(int64(loaded.pushLeaseExtension))
	if c.receivesPushes.Store(loaded.receivesPushes); loaded.receivesPushes {
		m.inheritedReceivers = append(m.inheritedReceivers, c)
	}
	c.isInGrace.Store(true)
	m.registerClient(c)
	return nil
}
