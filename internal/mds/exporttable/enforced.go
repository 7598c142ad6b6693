package exporttable

import (
	"net/netip"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
)

// The enforced rules are those under which the recorded clients hold their state. They are stored after the
// revocations of a change, so they differ from the current rules if the leader's configuration has changed,
// or if a failover has interrupted a change.

// listPossibleFormerRules stands for rules of which only a different digest is stored. The leader checks each reclaim
// against all current options but the path, so only a configured path counts as new.
func (t *Table) listPossibleFormerRules() export.Rules {
	rules := slices.Clone(t.rules)
	for index := range rules {
		if _, isStored := t.overrideByNetwork[rules[index].Network]; !isStored {
			rules[index].Path = ""
		}
	}
	return rules
}

// loadEnforcedRules precedes the replacement of the stored digest.
func (t *Table) loadEnforcedRules() error {
	err := records.ScanValues(t.leader, records.MakeKey(records.PrefixEnforcedRule), func(_ []byte, stored *override) {
		t.enforcedRules = append(t.enforcedRules, stored.rule)
	})
	switch {
	case err != nil || len(t.enforcedRules) > 0:
	case t.record == exportsRecord{} || t.record.digest == computeRulesDigest(t.rules):
		t.storeEnforcedRules(t.rules)
	default:
		t.storeEnforcedRules(t.listPossibleFormerRules())
	}
	return err
}

func (t *Table) storeEnforcedRules(rules export.Rules) {
	isStored := map[export.Rule]bool{}
	for _, rule := range t.enforcedRules {
		isStored[rule] = true
	}
	added := slices.DeleteFunc(slices.Clone(rules), func(rule export.Rule) bool {
		defer delete(isStored, rule)
		return isStored[rule]
	})
	if t.enforcedRules = rules; len(added)+len(isStored) == 0 {
		return
	}
	var batch metastore.Batch
	for removed := range isStored {
		batch.Delete(makeRuleKey(records.PrefixEnforcedRule, removed.Network))
	}
	for _, rule := range added {
		records.SetValue(&batch, makeRuleKey(records.PrefixEnforcedRule, rule.Network), &override{rule: rule})
	}
	t.leader.Submit(&batch)
}

// RevokeFormerRights ends the state of the clients that have lost a right since they obtained it.
// Each term calls it before it answers a client, whose reclaims would otherwise keep that right.
// awaitState precedes the first revocation, and its error ends the term.
func (t *Table) RevokeFormerRights(revoker Revoker, awaitState func() error) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	if !revoker.HasClient(t.hasLostRight) || awaitState() == nil {
		t.enforceRules(revoker)
	}
}

// hasLostRight is a ClientFilter. It requires changeMutex.
func (t *Table) hasLostRight(host netip.Addr, certificate hostcert.Serial) bool {
	effect := Change{Before: t.enforcedRules.FindForHost(host), After: t.rules.FindForHost(host)}
	return effect.removesRight() || effect.addsTLS() && certificate == hostcert.NoCertificate
}

// enforceRules returns the number of revoked clients. It requires changeMutex.
func (t *Table) enforceRules(revoker Revoker) (revokedCount int) {
	revokedCount = revoker.RevokeHosts(t.hasLostRight)
	t.storeEnforcedRules(t.rules)
	return revokedCount
}
