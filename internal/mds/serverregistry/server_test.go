package serverregistry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartedDrainNeedsAnotherScan(t *testing.T) {
	registry := &Registry{}
	registry.changed.Store(new(make(chan struct{})))
	s := newServer(registry, serverRecord{Policy: PolicyDraining})
	firstCount := s.view.Load().EvacuationCount
	require.NotZero(t, firstCount, "a drain from an earlier term needs a scan")

	s.update(func() {})
	require.Equal(t, firstCount, s.view.Load().EvacuationCount)
	s.updateRecord(func(record *serverRecord) { record.Policy = PolicyActive })
	s.updateRecord(func(record *serverRecord) { record.Policy = PolicyDraining })
	require.Greater(t, s.view.Load().EvacuationCount, firstCount)
}
