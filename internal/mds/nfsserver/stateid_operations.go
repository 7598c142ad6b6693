package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func isLayoutStateID(stateID nfs4.StateID) bool { return stateID.Other[0] == layoutStateIDKind }

func (c *compound) testStateIDs(args *nfs4.TestStateIDArgs) *nfs4.TestStateIDResult {
	result := &nfs4.TestStateIDResult{Statuses: make([]nfs4.Status, len(args.StateIDs))}
	for index, stateID := range args.StateIDs {
		testStateID := c.opens.TestStateID
		if isLayoutStateID(stateID) {
			testStateID = c.layouts.TestStateID
		}
		result.Statuses[index] = c.toStatus(nfs4.OpTestStateID, testStateID(c.client, stateID))
	}
	return result
}

func (c *compound) freeStateID(args *nfs4.FreeStateIDArgs) error {
	stateID := c.resolveLatestStateID(args.StateID)
	if isLayoutStateID(stateID) {
		return c.layouts.FreeStateID(c.client, stateID)
	}
	return c.opens.FreeStateID(c.client, stateID)
}

// checkDataStateID checks the stateid of an operation that accesses the data of
// file (RFC 8881 section 8.2.5). If hasOpen is false the stateid was special,
// and the caller must check the permission.
func (c *compound) checkDataStateID(file object.FileID, stateID nfs4.StateID, access openstate.Share) (hasOpen bool, err error) {
	if err := c.checkGrace(false); err != nil {
		return false, err
	}
	switch {
	case stateID == nfs4.ReadBypassStateID && access == openstate.ShareRead:
		return false, nil
	case stateID == nfs4.ReadBypassStateID || stateID == nfs4.AnonymousStateID:
		return false, c.retryBusyProgram(func() error { return c.opens.CheckAnonymousAccess(c.client, file, access) })
	}
	err = c.opens.CheckAccess(c.client, file, c.resolveLatestStateID(stateID), access)
	return err == nil, err
}

// checkWriteStateID is checkDataStateID for a SETATTR that changes the size.
func (c *compound) checkWriteStateID(file object.FileID, stateID nfs4.StateID) (hasWriteOpen bool, err error) {
	return c.checkDataStateID(file, stateID, openstate.ShareWrite)
}
