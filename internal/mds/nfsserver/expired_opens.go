package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const expiredOpenSweepInterval = time.Second

func (k stateKeeper) RecordExpiry(client clientstate.Key, ownerID string, identity clientstate.Identity) {
	k.server.opens.RecordExpiry(client, ownerID, identity)
}

func (k stateKeeper) RecordMissedGrace(client clientstate.Key, ownerID string) {
	k.server.opens.RecordMissedGrace(client, ownerID)
}

// getLateReclaimer returns the client's identity for a reclaim outside its grace period, and otherwise zero.
func (c *compound) getLateReclaimer(isReclaim bool) clientstate.Identity {
	if !isReclaim || c.sessions.IsInGrace(c.client) || c.isRepeatingReclaim() {
		return 0
	}
	return clientstate.Identity(c.request.ComputeIdentityHash())
}

// checkLateReclaim returns nil if the client may reclaim its state in the current file outside its grace period.
func (c *compound) checkLateReclaim() error {
	file, err := c.getCurrentFile()
	if err != nil || c.request.HasCompletedReclaim() {
		return nfs4.ErrNoGrace
	}
	return c.opens.CheckLateReclaim(c.getLateReclaimer(true), file)
}

func (s *Server) sweepExpiredOpens() {
	s.logFailure("sweep expired opens", s.opens.SweepExpiredOpens(s.sessions.HasRecoveredOwner, s.sessions.GetLeasePeriod()))
}

// HasExpiredOpen implements layout.Opens.
func (s *Server) HasExpiredOpen(file object.FileID) bool { return s.opens.HasExpiredOpen(file) }

// HasKeptFiles implements trash.ExpiredOpens.
func (s *Server) HasKeptFiles() bool { return s.opens.HasKeptFiles() }

// ReleaseKeptFile deletes file if it has no link, and only expired opens.
func (s *Server) ReleaseKeptFile(file object.FileID) {
	s.logFailure("release kept file", s.opens.ReleaseKeptFile(file))
}

// ReleaseKeptFiles implements trash.ExpiredOpens.
func (s *Server) ReleaseKeptFiles() {
	s.logFailure("release expired opens", s.opens.ReleaseExpiredOpens())
}
