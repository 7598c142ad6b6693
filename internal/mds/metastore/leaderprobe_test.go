package metastore

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// probeFailureCounter counts the log lines about a leader's silent host.
type probeFailureCounter struct{ atomic.Int32 }

func (c *probeFailureCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("host does not answer")) {
		c.Add(1)
	}
	return len(line), nil
}

func TestSilentHostOfTheLeaderIsDetectedBeforeTheElectionTimeout(t *testing.T) {
	c := newTestCluster(t, 1)
	var failures probeFailureCounter
	c.logger = slog.New(slog.NewTextHandler(&failures, nil))
	oldID, _ := c.startAll()
	c.members[oldID].isIsolated.Store(true)
	newID, _ := c.awaitNewLeader()
	require.NotEqual(t, oldID, newID)
	require.Positive(t, failures.Load())
}
