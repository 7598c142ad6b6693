// Package harness has the helpers that tests with real processes share: direct
// access to mirrors, the event logs of the data servers, a dialer that injects
// network faults, and an NFSv4 client whose every step the test controls.
//
// A function without an error result fails the test instead, so it must be
// called from the test's goroutine.
package harness

import (
	"context"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// Timeout limits every wait. It detects a hang and is not a speed requirement.
const Timeout = time.Minute

const pollInterval = 10 * time.Millisecond

// Cluster is a running local cluster.
type Cluster struct {
	*clustertest.Cluster
	t    testing.TB
	pool *mirrorio.Pool
}

// Start returns a ready cluster, which is killed and removed when the test ends.
func Start(t testing.TB, options clustertest.Options) *Cluster {
	t.Helper()
	options.DeclaresLinuxSync = true
	return wrapCluster(t, clustertest.Start(t, options))
}

// StartRelayed is like Start, but Linux hosts get no layouts.
func StartRelayed(t testing.TB, options clustertest.Options) *Cluster {
	t.Helper()
	return wrapCluster(t, clustertest.Start(t, options))
}

// Resume is like Start for the stopped cluster in directory.
func Resume(t testing.TB, directory string) *Cluster {
	t.Helper()
	return wrapCluster(t, clustertest.Resume(t, directory))
}

func wrapCluster(t testing.TB, running *clustertest.Cluster) *Cluster {
	cluster := &Cluster{Cluster: running, t: t, pool: mirrorio.NewPool(nil)}
	t.Cleanup(cluster.pool.Close)
	return cluster
}

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition, and fails the test with description after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s, expected that %s", Timeout, description)
		}
	}
}

// GenerateData returns length incompressible bytes that depend only on seed.
func GenerateData(seed uint64, length int) []byte {
	generator := rand.New(rand.NewPCG(seed, 0))
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(generator.Uint32())
	}
	return data
}

// GetStatus returns the status that the active MDS member reports.
func (c *Cluster) GetStatus() admin.Status {
	c.t.Helper()
	status, err := c.Admin().WaitForStatus(NewContext(c.t), func(admin.Status) error { return nil })
	require.NoError(c.t, err)
	return status
}

// GetDiagnosticStatus is GetStatus, but also accepts the answer of a member whose election is blocked.
func (c *Cluster) GetDiagnosticStatus() admin.Status {
	c.t.Helper()
	status, err := c.Admin().WaitForDiagnosticStatus(NewContext(c.t), func(admin.Status) error { return nil })
	require.NoError(c.t, err)
	return status
}

// ExplainFile returns the MDS's account of the file at path.
func (c *Cluster) ExplainFile(path string) admin.Explanation {
	c.t.Helper()
	explanation, err := c.Admin().ExplainFile(NewContext(c.t), path)
	require.NoError(c.t, err)
	return explanation
}

// FindDataServer returns the data server with the given NFS address.
func (c *Cluster) FindDataServer(nfsAddress string) localcluster.Node {
	c.t.Helper()
	for _, node := range c.NodesOfKind(localcluster.KindDS) {
		if node.NFSAddress == nfsAddress {
			return node
		}
	}
	c.t.Fatalf("no data server has the NFS address %s", nfsAddress)
	return localcluster.Node{}
}

// DestroyNode kills the named server and deletes its whole disk state.
func (c *Cluster) DestroyNode(name string) {
	c.t.Helper()
	node, err := c.GetNode(name)
	require.NoError(c.t, err)
	require.NoError(c.t, c.KillNode(name))
	require.NoError(c.t, os.RemoveAll(node.Directory))
}

// RestartMDS kills all MDS members and starts them again. It returns once one
// is active and every running data server is online.
func (c *Cluster) RestartMDS() {
	c.t.Helper()
	members := c.NodesOfKind(localcluster.KindMDS)
	for _, member := range members {
		require.NoError(c.t, c.KillNode(member.Name))
	}
	for _, member := range members {
		require.NoError(c.t, c.StartNode(member.Name))
	}
	require.NoError(c.t, c.WaitUntilReady(NewContext(c.t)))
}

// PauseFollowers pauses every MDS member but the leader, which can then make nothing durable.
func (c *Cluster) PauseFollowers() {
	c.t.Helper()
	leader, err := c.FindLeader(NewContext(c.t))
	require.NoError(c.t, err)
	for _, member := range c.NodesOfKind(localcluster.KindMDS) {
		if member.Name != leader.Name {
			require.NoError(c.t, c.PauseNode(member.Name))
		}
	}
}
