package exporttable

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Change describes the effect of AddRule or RemoveRule on the hosts of a network that have no more specific rule.
type Change struct {
	// Before and After are the rules that applied to those hosts. Nil means that they were refused.
	Before, After *export.Rule
	// RevokedClientCount counts the clients that have lost a right, and with it their opens, locks and layouts.
	RevokedClientCount int
}

func (c Change) removesRight() bool {
	return c.Before != nil && (c.After == nil || !c.After.Includes(c.Before.Access))
}

func (c Change) addsTLS() bool {
	return c.Before != nil && c.After != nil && c.After.RequiresTLS && !c.Before.RequiresTLS
}

// removesReader is also true if only the unencrypted clients are refused, or the unprivileged ones, whose leases then expire.
func (c Change) removesReader() bool {
	if c.Before == nil || c.After == nil {
		return c.Before != nil
	}
	return !c.After.IncludesReads(c.Before.Access) || c.Before.IsInsecure && !c.After.IsInsecure || c.addsTLS()
}

// AddRule stores rule in place of any other for its network, and applies it.
func (t *Table) AddRule(rule export.Rule, revoker Revoker) (Change, error) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	if _, found := t.overrideByNetwork[rule.Network]; !found && len(t.overrideByNetwork) >= export.MaxRuleCount {
		return Change{}, ErrFull
	}
	return t.commitChange(rule.Network, &override{rule: rule}, revoker)
}

// RemoveRule removes the rule of network, whether it is stored or configured.
func (t *Table) RemoveRule(network netip.Prefix, revoker Revoker) (Change, error) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	if slices.ContainsFunc(t.configured, func(rule export.Rule) bool { return rule.Network == network }) {
		return t.commitChange(network, &override{rule: export.Rule{Network: network}, isRemoved: true}, revoker)
	}
	if stored, found := t.overrideByNetwork[network]; !found || stored.isRemoved {
		return Change{}, fmt.Errorf("%s: %w", network, ErrNoRule)
	}
	return t.commitChange(network, nil, revoker)
}

// commitChange replaces the override of network, or deletes it if replacement is nil. It fails only with the term, and so with the Table.
func (t *Table) commitChange(network netip.Prefix, replacement *override, revoker Revoker) (Change, error) {
	var batch metastore.Batch
	if replacement == nil {
		delete(t.overrideByNetwork, network)
		batch.Delete(makeRuleKey(records.PrefixExportRule, network))
	} else {
		t.overrideByNetwork[network] = *replacement
		records.SetValue(&batch, makeRuleKey(records.PrefixExportRule, network), replacement)
	}
	oldRules, newRules := t.rules, t.computeRules()
	change := Change{Before: oldRules.Find(network), After: newRules.Find(network)}
	t.record.digest = computeRulesDigest(newRules)
	if change.removesReader() {
		t.record.changeEpoch = object.Epoch(t.leader.AllocateID())
	}
	records.SetValue(&batch, makeExportsKey(), &t.record)
	if err := t.commitPolicyChange(&batch); err != nil {
		return Change{}, err
	}
	// The connections end first, so that no client obtains state or a handle under the old rules after the revocations.
	t.updateVerdicts(func() { t.setRules(newRules) })
	change.RevokedClientCount = t.enforceRules(revoker)
	if change.removesReader() {
		revoker.ExpireReadHandles()
	}
	if change.removesRight() || change.removesReader() {
		// A refused or revoked client can acknowledge no callback, and uses its cache until that lease expires.
		time.Sleep(coherence.LeaseDuration)
	}
	return change, nil
}

// updateVerdicts calls applyChange, and closes the connections whose verdict has changed. It requires changeMutex.
func (t *Table) updateVerdicts(applyChange func()) {
	t.mutex.Lock()
	applyChange()
	t.mutex.Unlock()
	for key := range t.connections.Range {
		if c := key.(*connection); t.computeVerdict(c) != c.verdict {
			c.Close()
		}
	}
}
