package ds

import (
	"context"
	"errors"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

const policyFormatVersion = 1

// policyKeeper holds the copy of the MDS's control.AccessPolicy, which only a metadata restore reads.
type policyKeeper struct {
	mutex sync.Mutex
	// saved is nil until its first use.
	saved    *control.AccessPolicy
	incoming control.AccessPolicy
}

func (s *server) getPolicyFile() recordfile.File {
	fileSystem := s.config.getFileSystem()
	return recordfile.File{FileSystem: fileSystem, Path: fileSystem.PathJoin(s.config.Directory, "access-policy"), FormatVersion: policyFormatVersion}
}

// loadPolicy requires the mutex of the policyKeeper.
func (s *server) loadPolicy() error {
	if s.policy.saved != nil {
		return nil
	}
	var saved control.AccessPolicy
	if err := s.getPolicyFile().ReadRecord(&saved); errors.Is(err, recordfile.ErrDamaged) {
		s.config.Logger.Error("copy of the export rules and host certificates is damaged; the metadata server replaces it", "error", err)
		saved = control.AccessPolicy{}
	} else if err != nil {
		return err
	}
	s.policy.saved = &saved
	return nil
}

func (s controlService) SavePolicyChunk(chunk control.PolicyChunk) error {
	if err := s.admission.checkHeader(chunk.Header); err != nil {
		return err
	}
	s.policy.mutex.Lock()
	defer s.policy.mutex.Unlock()
	if err := s.loadPolicy(); err != nil || chunk.Version <= s.policy.saved.Version {
		return err
	}
	if err := s.policy.incoming.AppendChunk(chunk); err != nil || !chunk.IsLast {
		return err
	}
	received := s.policy.incoming
	if err := s.getPolicyFile().ReplaceRecord(&received); err != nil {
		return err
	}
	s.policy.saved = &received
	return nil
}

func (s controlService) ReadPolicyChunk(_ context.Context, request control.PolicyChunk) (control.PolicyChunk, error) {
	if err := s.admission.checkHeader(request.Header); err != nil {
		return control.PolicyChunk{}, err
	}
	s.policy.mutex.Lock()
	defer s.policy.mutex.Unlock()
	if err := s.loadPolicy(); err != nil {
		return control.PolicyChunk{}, err
	}
	return s.policy.saved.GetChunk(request.Header, request.Offset), nil
}
