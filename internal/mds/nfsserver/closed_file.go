package nfsserver

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// ReleaseClosedFile is ReleaseUnlinkedFile for a file whose last close is on record, so that no client can reclaim it.
func (s *Server) ReleaseClosedFile(file object.FileID) { s.opens.ReleaseClosedFile(file) }
