// Package exporttable holds the export rules and host certificates of a leadership term, and applies their changes to connected clients.
//
// The rules are those of the leader's configuration, overlaid with the additions and removals that
// the operator has stored in the cluster. A stored change always wins, so a failover to a member
// with an old configuration file cannot undo it.
package exporttable

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Errors of a change.
var (
	ErrNoRule = errors.New("no export rule has exactly this network")
	ErrFull   = fmt.Errorf("the cluster stores its limit of %d export rules", export.MaxRuleCount)
)

// ClientFilter selects clients by their address and their latest certificate.
type ClientFilter = func(host netip.Addr, certificate hostcert.Serial) bool

// Revoker ends what clients have obtained under earlier rules.
type Revoker struct {
	// RevokeHosts releases all state of the clients at the matching hosts, and returns their count.
	RevokeHosts func(matches ClientFilter) int
	// HasClient reports whether RevokeHosts would find a client.
	HasClient func(matches ClientFilter) bool
	// ExpireReadHandles makes the data servers, which do not know the rules, refuse all earlier read handles.
	ExpireReadHandles func()
}

// Table is safe for concurrent use.
//
// Invariant: every open connection that AdmitConnection has seen has the verdict of the current rules.
type Table struct {
	leader     *metastore.Leader
	configured export.Rules

	// changeMutex serializes changes, and guards the next three fields.
	changeMutex       sync.Mutex
	overrideByNetwork map[netip.Prefix]override
	record            exportsRecord
	enforcedRules     export.Rules
	policyVersion     atomic.Uint64

	// mutex is never held during a wait. A change of rules or certificates needs both mutexes.
	mutex               sync.RWMutex
	rules               export.Rules
	certificateBySerial map[hostcert.Serial]Certificate
	hasTLSRule          atomic.Bool
	connections         sync.Map // of *connection
}

// verdict is the result of export.Rules.FindAccess.
type verdict struct {
	access  export.Access
	refusal error
}

type connection struct {
	net.Conn
	isPrivileged bool
	certificate  hostcert.Serial
	verdict      verdict
}

// computeVerdict requires one of the mutexes.
func (t *Table) computeVerdict(c *connection) (result verdict) {
	if result.refusal = t.checkCertificate(c.certificate); result.refusal == nil {
		result.access, result.refusal = t.rules.FindAccess(export.Connection{
			Address: c.RemoteAddr(), IsPrivileged: c.isPrivileged, IsEncrypted: c.certificate != hostcert.NoCertificate,
		})
	}
	return result
}

func (t *Table) setRules(rules export.Rules) {
	t.rules = rules
	t.hasTLSRule.Store(slices.ContainsFunc(rules, func(rule export.Rule) bool { return rule.RequiresTLS }))
}

// HasTLSRule reports whether any rule has the option tls.
func (t *Table) HasTLSRule() bool { return t.hasTLSRule.Load() }

// Load reads the stored rules. Data servers must refuse the read handles below changeEpoch, because a client
// that has lost its access would otherwise continue to read. A nil configured selects export.GetDefaultRules.
func Load(leader *metastore.Leader, configured export.Rules) (t *Table, changeEpoch object.Epoch, err error) {
	if configured == nil {
		configured = export.GetDefaultRules()
	}
	t = &Table{leader: leader, configured: configured, overrideByNetwork: map[netip.Prefix]override{}, certificateBySerial: map[hostcert.Serial]Certificate{}}
	if err := t.loadCertificates(); err != nil {
		return nil, 0, fmt.Errorf("load the host certificates: %w", err)
	}
	err = records.ScanValues(leader, records.MakeKey(records.PrefixExportRule), func(_ []byte, stored *override) {
		t.overrideByNetwork[stored.rule.Network] = *stored
	})
	if err == nil {
		_, err = records.GetValue(leader, makeExportsKey(), &t.record)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("load the export rules: %w", err)
	}
	t.setRules(t.computeRules())
	if err := errors.Join(t.loadPolicyVersion(), t.loadEnforcedRules()); err != nil {
		return nil, 0, fmt.Errorf("load the enforced export rules and the policy version: %w", err)
	}
	if digest := computeRulesDigest(t.rules); digest != t.record.digest {
		t.record = exportsRecord{digest: digest, changeEpoch: object.Epoch(leader.AllocateID())}
		var batch metastore.Batch
		records.SetValue(&batch, makeExportsKey(), &t.record)
		leader.Submit(&batch)
	}
	return t, t.record.changeEpoch, nil
}

// AdmitConnection checks certificate, and returns the result of export.Rules.FindAccess. Until the caller calls release, also after a
// refusal, a change of that result closes transport. Its client then reconnects, and keeps its session.
func (t *Table) AdmitConnection(transport net.Conn, isPrivileged bool, certificate hostcert.Serial) (access export.Access, release func(), refusal error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	c := &connection{Conn: transport, isPrivileged: isPrivileged, certificate: certificate}
	c.verdict = t.computeVerdict(c)
	t.connections.Store(c, nil)
	return c.verdict.access, func() { t.connections.Delete(c) }, c.verdict.refusal
}

// Source is the origin of an Entry.
type Source string

const (
	// SourceConfiguration is a rule of the leader's flags or configuration file, or a default rule.
	SourceConfiguration Source = "configuration"
	// SourceCluster is a rule of AddRule.
	SourceCluster Source = "cluster"
	// SourceOverridden is a configured rule that has no effect, because of AddRule or RemoveRule.
	SourceOverridden Source = "overridden"
)

// Entry is a rule with its origin.
type Entry struct {
	export.Rule
	Source Source
}

// ListEntries returns all rules, ordered by network.
func (t *Table) ListEntries() []Entry {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	return t.collectEntries()
}

func (t *Table) collectEntries() (entries []Entry) {
	for _, stored := range t.overrideByNetwork {
		if !stored.isRemoved {
			entries = append(entries, Entry{stored.rule, SourceCluster})
		}
	}
	for _, rule := range t.configured {
		source := SourceConfiguration
		if _, found := t.overrideByNetwork[rule.Network]; found {
			source = SourceOverridden
		}
		entries = append(entries, Entry{rule, source})
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return a.Network.Compare(b.Network) })
	return entries
}

func (t *Table) computeRules() (rules export.Rules) {
	for _, entry := range t.collectEntries() {
		if entry.Source != SourceOverridden {
			rules = append(rules, entry.Rule)
		}
	}
	return rules
}
