package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// RemoveClosedFile is Namespace.RemoveVersion under the conditions of openstate.Table.RunIfClosed. AwaitInvalidations must follow.
func (s *Server) RemoveClosedFile(filePath string, expected namespace.FileVersion, defaultRetention time.Duration) error {
	var location namespace.Location
	var result namespace.RemoveResult
	err := s.opens.RunIfClosed(expected.ID, func() (err error) {
		location, result, err = s.namespace.RemoveVersion(filePath, expected, defaultRetention)
		return err
	})
	if err != nil {
		return err
	}
	// Every Linux host may still cache the name, so the removal belongs to no client.
	s.nameHistory.RecordRemoval(time.Now(), 0, location, result.Removed)
	if result.Orphan != 0 {
		s.ReleaseUnlinkedFile(result.Orphan)
	}
	return nil
}
