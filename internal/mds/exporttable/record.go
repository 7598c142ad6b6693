package exporttable

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// exportsRecord identifies the rules that applied last.
type exportsRecord struct {
	digest [sha256.Size]byte
	// changeEpoch exceeds the epoch of every layout that was granted under rules that may have permitted more reads.
	changeEpoch object.Epoch
}

func (r *exportsRecord) CodeXDR(c *xdr.Codec) {
	xdr.FixedOpaque(c, r.digest[:])
	xdr.Uint64(c, &r.changeEpoch)
}

// computeRulesDigest ignores the order of the rules, as their matching does, and the options that
// grant no access. The digest is stored, so a change of its input ends the read handles of all clients.
func computeRulesDigest(rules export.Rules) [sha256.Size]byte {
	var descriptions []string
	for _, rule := range rules {
		descriptions = append(descriptions, fmt.Sprintf("{%s {%t %t} %t%s}", rule.Network, rule.IsReadOnly, rule.TrustsRoot, rule.IsInsecure, rule.Path))
		if rule.RequiresTLS {
			descriptions[len(descriptions)-1] += "tls"
		}
	}
	slices.Sort(descriptions)
	return sha256.Sum256(fmt.Append(nil, descriptions))
}

func makeExportsKey() []byte { return records.MakeKey(records.PrefixExports) }

// override is the result of the operator's latest command about one network.
type override struct {
	// rule has only its network if isRemoved is set.
	rule      export.Rule
	isRemoved bool
}

// CodeXDR stores the rule as text, so a new option needs no new field.
func (o *override) CodeXDR(c *xdr.Codec) {
	text := o.rule.String()
	xdr.String(c, &text, export.MaxRuleLength)
	xdr.Bool(c, &o.isRemoved)
	if c.IsDecoding() && c.Err() == nil {
		var err error
		if o.rule, err = export.ParseRule(text); err != nil {
			c.Fail(err)
		}
	}
}

// makeRuleKey is unique, because no rule has an IPv4-mapped network.
func makeRuleKey(prefix records.Prefix, network netip.Prefix) []byte {
	address := network.Addr().As16()
	return records.MakeKey(prefix, binary.BigEndian.Uint64(address[:8]), binary.BigEndian.Uint64(address[8:]), uint64(network.Bits()))
}
