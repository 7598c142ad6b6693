package nfsserver

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// These steps make a Linux host repeat a reclaim from which it has omitted locks. See openstate.ReclaimPhase.

func (c *compound) isRepeatingReclaim() bool {
	return c.opens.GetReclaimPhase(c.client) == openstate.ReclaimRepeating
}

// completeOpenReclaim follows a RECLAIM_COMPLETE.
func (c *compound) completeOpenReclaim() {
	if c.profile.Has(clientstate.RecoversLazily) {
		c.opens.CompleteReclaimExceptSkipped(c.client)
	} else {
		c.opens.CompleteReclaim(c.client)
	}
}

// endSkippedReclaim follows each SEQUENCE. Linux sends only the requests of its recovery until that has ended.
func (c *compound) endSkippedReclaim() {
	if c.profile.Has(clientstate.RecoversLazily) && c.opens.GetReclaimPhase(c.client) != openstate.ReclaimEnded &&
		!slices.ContainsFunc(c.operations, func(op operation) bool { return isReclaimStep(op.args) || c.isOpenRecoveryStep(op.args) }) {
		c.opens.CompleteReclaim(c.client)
	}
}

// checkSkippedReclaim answers the recovery of an open with the status after which Linux starts a reclaim.
func (c *compound) checkSkippedReclaim(arguments nfs4.Args) error {
	if !c.isOpenRecoveryStep(arguments) || c.opens.GetReclaimPhase(c.client) == openstate.ReclaimEnded {
		return nil
	}
	c.opens.RepeatReclaim(c.client)
	return nfs4.ErrStaleClientID
}

// isReclaimStep includes the PUTROOTFH with which Linux asks for the lease period.
func isReclaimStep(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.OpenArgs:
		return args.Claim == nfs4.ClaimPrevious
	case *nfs4.LockArgs:
		return args.Reclaim
	case *nfs4.ReclaimCompleteArgs, *nfs4.PutRootFHArgs, *nfs4.LayoutReturnArgs, *nfs4.FreeStateIDArgs:
		return true
	}
	return false
}

// isOpenRecoveryStep reports whether Linux sends the operation to recover a single open.
func (c *compound) isOpenRecoveryStep(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.OpenArgs:
		return args.Claim == nfs4.ClaimFH && c.isStateRecovery()
	case *nfs4.TestStateIDArgs:
		return true
	}
	return false
}
