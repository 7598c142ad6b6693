package serverregistry

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A metadata server that starts from an old disk can reach the same term and
// index as the history that the disk lacks.
func TestHistoryLacksPositionsOfDivergedLog(t *testing.T) {
	h := &history{terms: []termRecord{{Term: 1, Nonce: 11}, {Term: 2, Nonce: 22, StartIndex: 100}}}
	require.True(t, h.contains(control.HistoryPosition{}), "position of a new data server")
	require.True(t, h.contains(control.HistoryPosition{Term: 1, Nonce: 11, Index: 100}))
	require.True(t, h.contains(control.HistoryPosition{Term: 2, Nonce: 22, Index: 200}))
	require.False(t, h.contains(control.HistoryPosition{Term: 1, Nonce: 11, Index: 101}), "index after the end of its term")
	require.False(t, h.contains(control.HistoryPosition{Term: 2, Nonce: 23, Index: 100}), "same term with another nonce")
	require.False(t, h.contains(control.HistoryPosition{Term: 3, Nonce: 33, Index: 100}), "later term")
}

// positionRecorder is a data server that answers only probes, unless it is paused.
type positionRecorder struct {
	control.Service
	isPaused bool
	index    atomic.Uint64
}

func (r *positionRecorder) Probe(ctx context.Context, request control.ProbeRequest) (control.ProbeReply, error) {
	if r.isPaused {
		<-ctx.Done()
	}
	r.index.Store(request.History.Index)
	return control.ProbeReply{}, nil
}

// newConnectedServer returns a server without a monitor, whose connection leads to recorder.
func newConnectedServer(t *testing.T, registry *Registry, store object.StoreID, recorder *positionRecorder) *server {
	ctx, key := t.Context(), clusterkey.Generate()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if transport, err := listener.Accept(); err == nil {
			_ = control.ServeConnection(ctx, transport, key.ServerTLSConfig(), recorder, nil, func() {}) // It ends with ctx.
		}
	}()
	client, err := control.Dial(ctx, listener.Addr().String(), key.ClientTLSConfig())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	connected := newServer(registry, serverRecord{Store: store})
	connected.update(func() { connected.connection = &connection{Client: client} })
	return connected
}

func TestNewPositionReachesADataServerWithoutItsMonitor(t *testing.T) {
	ctx, leader := t.Context(), metastoretest.NewLeader(t)
	registry, err := Start(ctx, Config{Leader: leader})
	require.NoError(t, err)
	t.Cleanup(registry.Wait)
	var recorder positionRecorder
	down, up := newServer(registry, serverRecord{Store: 1}), newConnectedServer(t, registry, 2, &recorder)
	paused := newConnectedServer(t, registry, 3, &positionRecorder{isPaused: true})
	registry.servers.Store(&serverSet{byStore: map[object.StoreID]*server{1: down, 2: up, 3: paused}, list: []*server{down, up, paused}})
	for file := range object.FileID(3) {
		registry.DeleteOrphan(1, object.ID{File: file})
		require.NoError(t, leader.WaitDurable(ctx))
		index := leader.GetCommittedIndex()
		require.Eventually(t, func() bool { return recorder.index.Load() >= index }, time.Minute, time.Millisecond)
	}
}
