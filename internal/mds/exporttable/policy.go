package exporttable

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// policy is all that the operator has stored in a Table. The data servers keep a copy, so that the
// restore of a metadata backup undoes no removal of a rule and no revocation of a certificate.
type policy struct {
	overrides    []override
	certificates []Certificate
}

func (p *policy) CodeXDR(c *xdr.Codec) {
	xdr.Slice(c, &p.overrides, math.MaxInt32)
	xdr.Slice(c, &p.certificates, math.MaxInt32)
}

// encodeEntries returns the set of the encoded rules and certificates.
func (p *policy) encodeEntries() map[string]struct{} {
	entries := map[string]struct{}{}
	for _, stored := range p.overrides {
		entries[string(xdr.Marshal(&stored))] = struct{}{}
	}
	for _, certificate := range p.certificates {
		entries[string(xdr.Marshal(&certificate))] = struct{}{}
	}
	return entries
}

var policyVersionKey = records.MakeKey(records.PrefixPolicyVersion)

func codePolicyVersion(version *uint64) xdr.Value {
	return xdr.Func(func(c *xdr.Codec) { xdr.Uint64(c, version) })
}

// loadPolicyVersion gives a version to the policy of an earlier store version. It precedes loadEnforcedRules, whose records that version lacks.
func (t *Table) loadPolicyVersion() error {
	var version uint64
	found, err := records.GetValue(t.leader, policyVersionKey, codePolicyVersion(&version))
	t.policyVersion.Store(version)
	if err != nil || found {
		return err
	}
	// An empty policy needs a version too, because a backup can have a rule that the earlier release has removed.
	isUpgraded := t.record != exportsRecord{}
	err = records.ScanKeys(t.leader, records.MakeKey(records.PrefixEnforcedRule), nil, func(_, _ []byte) bool {
		isUpgraded = false
		return false
	})
	if err == nil && (isUpgraded || len(t.overrideByNetwork)+len(t.certificateBySerial) > 0) {
		return t.commitPolicyChange(new(metastore.Batch))
	}
	return err
}

// commitPolicyChange makes batch durable with a new version. It requires changeMutex.
// The operator cannot cancel its wait, because a stored change must also be applied.
func (t *Table) commitPolicyChange(batch *metastore.Batch) error {
	version := t.leader.AllocateID()
	records.SetValue(batch, policyVersionKey, codePolicyVersion(&version))
	t.leader.Submit(batch)
	err := t.leader.WaitDurable(context.Background())
	if err == nil {
		t.policyVersion.Store(version)
	}
	return err
}

// GetPolicyVersion returns the version of EncodePolicy, or zero if no rule or certificate can ever have been stored.
func (t *Table) GetPolicyVersion() uint64 { return t.policyVersion.Load() }

// EncodePolicy returns the stored rules and the certificates, for RestorePolicy.
func (t *Table) EncodePolicy(ctx context.Context) (control.AccessPolicy, error) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	current := policy{overrides: slices.Collect(maps.Values(t.overrideByNetwork)), certificates: t.ListCertificates()}
	// After the end of the term, the Table can hold a change that was never committed.
	return control.AccessPolicy{Version: t.GetPolicyVersion(), Content: records.EncodeValue(&current)}, t.leader.WaitDurable(ctx)
}

// RestorePolicy replaces the stored rules and the certificates by saved, if that is newer. No Table of leader may be in use.
// It reports whether they differ, because an upgrade gives a new version to an unchanged policy.
func RestorePolicy(leader *metastore.Leader, saved control.AccessPolicy) (isChanged bool, err error) {
	var version uint64
	if _, err := records.GetValue(leader, policyVersionKey, codePolicyVersion(&version)); err != nil || saved.Version <= version {
		return false, err
	}
	var restored policy
	if err := records.DecodeValue(policyVersionKey, saved.Content, &restored); err != nil {
		return false, fmt.Errorf("decode the export rules and host certificates of the data servers: %w", err)
	}
	var batch metastore.Batch
	var former policy
	ruleErr := records.ScanValues(leader, records.MakeKey(records.PrefixExportRule), func(key []byte, stored *override) {
		batch.Delete(slices.Clone(key))
		former.overrides = append(former.overrides, *stored)
	})
	// The record of a certificate is never deleted.
	certificateErr := records.ScanValues(leader, records.MakeKey(records.PrefixHostCertificate), func(_ []byte, stored *Certificate) {
		former.certificates = append(former.certificates, *stored)
	})
	if err := errors.Join(ruleErr, certificateErr); err != nil {
		return false, err
	}
	for _, stored := range restored.overrides {
		records.SetValue(&batch, makeRuleKey(records.PrefixExportRule, stored.rule.Network), &stored)
	}
	addCertificates(&batch, restored.certificates)
	records.SetValue(&batch, policyVersionKey, codePolicyVersion(&saved.Version))
	leader.Submit(&batch)
	return !maps.Equal(former.encodeEntries(), restored.encodeEntries()), nil
}
