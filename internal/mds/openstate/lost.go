package openstate

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// AllocateLostStateID returns a new open stateid that names no state.
func (t *Table) AllocateLostStateID() nfs4.StateID {
	stateID := nfs4.StateID{Sequence: 1, Other: stateKey{kindOpen}}
	binary.BigEndian.PutUint64(stateID.Other[4:], t.leader.AllocateID())
	return stateID
}
