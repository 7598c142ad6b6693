package admin

import (
	"slices"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

// Witness describes a data server that is selected as a witness, or a dedicated witness.
type Witness struct {
	Name           string         `json:"name"`
	Store          object.StoreID `json:"store_id,string"`
	FailureDomain  string         `json:"failure_domain"`
	ControlAddress string         `json:"control_address"`
	IsOnline       bool           `json:"online"`
	// IsDedicated means that it is no data server. IsSelected is false while the cluster does not need it.
	IsDedicated bool `json:"dedicated"`
	IsSelected  bool `json:"selected"`
}

// FormatWitnesses returns the witnesses as one line.
func (s Status) FormatWitnesses() string {
	var descriptions []string
	for _, witness := range s.Witnesses {
		switch {
		case !witness.IsOnline:
			witness.Name += " (offline)"
		case !witness.IsSelected:
			witness.Name += " (spare)"
		}
		descriptions = append(descriptions, witness.Name)
	}
	return strings.Join(descriptions, ", ")
}

// acceptsChangesWithout is true for a metadata server of release ca1c134a, whose status lists no witnesses.
func (s Status) acceptsChangesWithout(stopped []object.StoreID) bool {
	set, isRemaining := quorum.Set{DomainCount: max(1, s.WitnessDomainCount)}, map[uint64]bool{}
	for _, witness := range s.Witnesses {
		if witness.IsSelected {
			set.Witnesses = append(set.Witnesses, quorum.Witness{ID: uint64(witness.Store), FailureDomain: witness.FailureDomain})
			isRemaining[uint64(witness.Store)] = witness.IsOnline && !slices.Contains(stopped, witness.Store)
		}
	}
	return set.IsWriteQuorum(func(id uint64) bool { return isRemaining[id] })
}
