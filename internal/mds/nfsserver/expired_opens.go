package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

const expiredOpenSweepInterval = time.Second

func (k stateKeeper) RecordExpiry(client clientstate.Key, ownerID string) {
	k.server.opens.RecordExpiry(client, ownerID)
}

func (s *Server) sweepExpiredOpens() {
	s.logFailure("sweep expired opens", s.opens.SweepExpiredOpens(s.sessions.HasOwner, s.sessions.GetLeasePeriod()))
}

// HasKeptFiles implements trash.ExpiredOpens.
func (s *Server) HasKeptFiles() bool { return s.opens.HasKeptFiles() }

// ReleaseKeptFiles implements trash.ExpiredOpens.
func (s *Server) ReleaseKeptFiles() {
	s.logFailure("release expired opens", s.opens.ReleaseExpiredOpens())
}
