package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const expiredOpenSweepInterval = time.Second

func (k stateKeeper) RecordExpiry(client clientstate.Key, ownerID string) {
	k.server.opens.RecordExpiry(client, ownerID)
}

func (k stateKeeper) RecordMissedGrace(client clientstate.Key, ownerID string) {
	k.server.opens.RecordMissedGrace(client, ownerID)
}

func (s *Server) sweepExpiredOpens() {
	s.logFailure("sweep expired opens", s.opens.SweepExpiredOpens(s.sessions.HasOwner, s.sessions.GetLeasePeriod()))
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
