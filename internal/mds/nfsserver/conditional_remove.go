package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// RemoveClosedFile is Namespace.RemoveVersion under the conditions of openstate.Table.RunIfClosed. AwaitInvalidations must follow.
func (s *Server) RemoveClosedFile(filePath string, expected namespace.FileVersion, defaultRetention time.Duration) error {
	var result namespace.RemoveResult
	err := s.opens.RunIfClosed(expected.ID, func() (err error) {
		_, result, err = s.namespace.RemoveVersion(filePath, expected, defaultRetention)
		return err
	})
	if err != nil {
		return err
	}
	if result.Orphan != 0 {
		s.ReleaseUnlinkedFile(result.Orphan)
	}
	return nil
}
