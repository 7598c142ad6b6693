package serverregistry

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A backup lacks the set of witnesses, and a running witness does not know the address of a restored member.
// The metadata therefore has a copy of the selected dedicated witnesses, which only a restored member uses.

var selectedWitnessesKey = records.MakeKey(records.PrefixRestore, 0)

// maxWitnessFieldLength limits the list and each text of selectedWitnessesKey.
const maxWitnessFieldLength = 1 << 16

func codeWitnesses(witnesses *[]quorum.Witness) xdr.Value {
	return xdr.Func(func(c *xdr.Codec) {
		xdr.SliceFunc(c, witnesses, maxWitnessFieldLength, func(c *xdr.Codec, witness *quorum.Witness) {
			xdr.Uint64(c, &witness.ID)
			for _, text := range []*string{&witness.Name, &witness.Address, &witness.FailureDomain} {
				xdr.String(c, text, maxWitnessFieldLength)
			}
		})
	})
}

// synchronizeWitnessRecord probes the recorded witnesses after a restore, and otherwise records the selected ones.
func (r *Registry) synchronizeWitnessRecord() error {
	var recorded, selected []quorum.Witness
	if _, err := records.GetValue(r.config.Leader, selectedWitnessesKey, codeWitnesses(&recorded)); err != nil {
		return err
	}
	set := r.config.Leader.GetWitnessConfig().Current
	if set.IsProvisional() {
		for _, witness := range recorded {
			if !slices.ContainsFunc(r.ListDedicatedWitnesses(), func(view *View) bool { return uint64(view.Store) == witness.ID }) {
				r.addDedicatedWitness(witness)
			}
		}
		return nil
	}
	for _, witness := range set.Witnesses {
		if witness.IsDedicated {
			selected = append(selected, quorum.Witness{ID: witness.ID, Name: witness.Name, Address: witness.Address, FailureDomain: witness.FailureDomain})
		}
	}
	if r.IsConfirmed() && r.AcceptsChanges() && !slices.Equal(recorded, selected) {
		var batch metastore.Batch
		records.SetValue(&batch, selectedWitnessesKey, codeWitnesses(&selected))
		r.config.Leader.Submit(&batch)
	}
	return nil
}
