package mds

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// exportsRecord identifies the export rules of the latest term.
type exportsRecord struct {
	digest [sha256.Size]byte
	// changeEpoch exceeds the epoch of every layout that was granted under other rules.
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
		descriptions = append(descriptions, fmt.Sprintf("{%s {%t %t} %t}", rule.Network, rule.IsReadOnly, rule.TrustsRoot, rule.IsInsecure))
	}
	slices.Sort(descriptions)
	return sha256.Sum256(fmt.Append(nil, descriptions))
}

// recordExports returns the epoch below which data servers must refuse read handles. They do not
// know the rules, so a client that has lost its access would otherwise continue to read.
func recordExports(leader *metastore.Leader, rules export.Rules) (object.Epoch, error) {
	key := records.MakeKey(records.PrefixExports)
	var record exportsRecord
	if _, err := records.GetValue(leader, key, &record); err != nil {
		return 0, err
	}
	if digest := computeRulesDigest(rules); digest != record.digest {
		record = exportsRecord{digest: digest, changeEpoch: object.Epoch(leader.AllocateID())}
		var batch metastore.Batch
		records.SetValue(&batch, key, &record)
		leader.Submit(&batch)
	}
	return record.changeEpoch, nil
}
