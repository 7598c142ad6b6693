package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// fileModel applies random operations to a file and to a byte slice.
type fileModel struct {
	random   *rand.Rand
	clients  []*client.Client
	name     string
	file     *client.File
	expected []byte
}

func (m *fileModel) resize(size int) {
	m.expected = append(m.expected, make([]byte, max(size-len(m.expected), 0))...)[:size]
}

func (m *fileModel) reopen(ctx context.Context, flag int) (err error) {
	if m.file != nil {
		if err := m.file.CloseContext(ctx); err != nil {
			return err
		}
	}
	m.file, err = m.clients[m.random.IntN(len(m.clients))].OpenFile(ctx, m.name, os.O_RDWR|flag, 0o644)
	return err
}

func (m *fileModel) checkRange(ctx context.Context, offset, length int) error {
	actual := bytes.Repeat([]byte{0xee}, length)
	count, err := m.file.ReadAtContext(ctx, actual, int64(offset))
	expected := m.expected[min(offset, len(m.expected)):min(offset+length, len(m.expected))]
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !bytes.Equal(expected, actual[:count]) || (err != nil) != (count < length) {
		return fmt.Errorf("read of %d bytes at offset %d returned %d wrong bytes, expected %d, at end %t", length, offset, count, len(expected), err != nil)
	}
	return nil
}

func (m *fileModel) runStep(ctx context.Context) error {
	const maxOffset = 3 * mebibyte
	offset, length := m.random.IntN(1+maxOffset>>m.random.IntN(12)), 1+m.random.IntN(2*mebibyte>>m.random.IntN(16))
	switch action := m.random.IntN(100); {
	case action < 45:
		data := makeData(m.random.Uint64(), length)
		m.resize(max(len(m.expected), offset+length))
		copy(m.expected[offset:], data)
		_, err := m.file.WriteAtContext(ctx, data, int64(offset))
		return err
	case action < 65:
		return m.checkRange(ctx, offset, length)
	case action < 72: // A sequential read starts read-ahead.
		for index := range 5 {
			if err := m.checkRange(ctx, offset+index*length, length); err != nil {
				return err
			}
		}
		return nil
	case action < 85:
		return m.file.SyncContext(ctx)
	case action < 89:
		m.resize(offset)
		return m.file.TruncateContext(ctx, int64(offset))
	case action < 94:
		attributes, err := m.file.GetAttributes(ctx)
		if err == nil && int(attributes.Size) != len(m.expected) {
			err = fmt.Errorf("size %d, expected %d", attributes.Size, len(m.expected))
		}
		return err
	case action < 99:
		return m.reopen(ctx, 0)
	default:
		m.resize(0)
		return m.reopen(ctx, os.O_CREATE|os.O_TRUNC)
	}
}

// runModels runs seeded models on several files, and calls each fault after a
// further stepsPerFault operations.
func runModels(t *testing.T, cluster *clustertest.Cluster, options client.Options, faults ...func()) {
	const modelCount, stepsPerFault = 4, 200
	recorder := new(traceRecorder)
	options.Trace, options.MaxUnsavedBytes = recorder.newTrace(), 8*mebibyte
	clients := []*client.Client{cluster.NewClient(options), cluster.NewClient(options)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var stepCount atomic.Int64
	var isStopped atomic.Bool
	var models []*fileModel
	for seed := range uint64(modelCount) {
		model := &fileModel{random: rand.New(rand.NewPCG(seed, 0)), clients: clients, name: fmt.Sprint("model", seed)}
		require.NoError(t, model.reopen(ctx, os.O_CREATE))
		models = append(models, model)
		group.Go(func() error {
			for step := 0; !isStopped.Load(); step++ {
				if err := model.runStep(ctx); err != nil {
					return fmt.Errorf("seed %d, step %d: %w", seed, step, err)
				}
				stepCount.Add(1)
			}
			return model.file.CloseContext(ctx)
		})
	}
	for _, fault := range append(faults, func() { isStopped.Store(true) }) {
		target := stepCount.Load() + stepsPerFault
		require.Eventually(t, func() bool { return stepCount.Load() >= target || ctx.Err() != nil }, 3*waitTimeout, pollInterval)
		fault()
	}
	require.NoError(t, group.Wait())
	for _, model := range models {
		requireContents(t, clients[0], model.name, model.expected)
	}
	events := recorder.getEvents()
	require.Equal(t, events.grantCount, events.releaseCount)
	require.Len(t, events.ackedReports, len(events.createdReports))
	requireIdenticalMirrors(t, cluster)
}

func TestRandomIOMatchesTheModelThroughMetadataServerRestarts(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	restart := func() { cluster.RestartNode("mds0") }
	runModels(t, cluster, client.Options{}, restart, restart, restart)
}

func TestRandomIOMatchesTheModelThroughDataServerFailures(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	runModels(t, cluster, client.Options{},
		func() { cluster.RestartNode("ds0") },
		func() { require.NoError(t, cluster.KillNode("ds1")) },
		func() { require.NoError(t, cluster.StartNode("ds1")) },
		func() { require.NoError(t, cluster.PauseNode("ds2")) },
		func() { require.NoError(t, cluster.ResumeNode("ds2")) },
	)
}

func TestRandomIOMatchesTheModelThroughFailovers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{MDSMemberCount: 3})
	var leaderName string
	stopLeader := func(stop func(string) error) func() {
		return func() {
			leader, err := cluster.FindLeader(t.Context())
			require.NoError(t, err)
			leaderName = leader.Name
			require.NoError(t, stop(leaderName))
		}
	}
	runModels(t, cluster, client.Options{},
		stopLeader(cluster.PauseNode),
		func() { require.NoError(t, cluster.ResumeNode(leaderName)) },
		stopLeader(cluster.KillNode),
	)
}

func TestRandomIOMatchesTheModelThroughBrokenConnections(t *testing.T) {
	t.Parallel()
	cluster, network := clustertest.Start(t, clustertest.Options{}), newFaultyNetwork()
	breakConnections := func() {
		for _, node := range cluster.Nodes() {
			network.breakConnections(node.NFSAddress)
		}
	}
	runModels(t, cluster, client.Options{DialContext: network.dial}, slices.Repeat([]func(){breakConnections}, 4)...)
}
