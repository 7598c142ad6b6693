package serverregistry

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// fakeDataServer persists each position at once. A test replaces its identity as a snapshot would.
type fakeDataServer struct {
	control.Service
	mutex    sync.Mutex
	identity control.Identity
	// diskMutex and isDiskFailing affect only MergeWitnessRecord.
	diskMutex     sync.Mutex
	isDiskFailing atomic.Bool
	witnessRecord witness.Record
}

func (f *fakeDataServer) changeIdentity(change func(*control.Identity)) control.Identity {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change(&f.identity)
	return f.identity
}

func (f *fakeDataServer) Identify() control.Identity {
	return f.changeIdentity(func(*control.Identity) {})
}

func (f *fakeDataServer) ReadClock() time.Time { return time.Now() }

func (f *fakeDataServer) Admit(_ context.Context, request control.AdmitRequest) error {
	f.changeIdentity(func(identity *control.Identity) {
		if identity.Boot == request.Boot {
			identity.History = request.History
		}
	})
	return nil
}

func (f *fakeDataServer) Probe(_ context.Context, request control.ProbeRequest) (control.ProbeReply, error) {
	identity := f.Identify()
	if identity.Boot != request.Header.Boot {
		return control.ProbeReply{}, control.ErrWrongBoot
	}
	return control.ProbeReply{Sequence: identity.Sequence, History: identity.History}, nil
}

func (f *fakeDataServer) MergeWitnessRecord(_ context.Context, request control.WitnessRequest) (witness.Reply, error) {
	f.diskMutex.Lock()
	defer f.diskMutex.Unlock()
	if f.isDiskFailing.Load() {
		return witness.Reply{}, control.ErrNoSpace
	}
	reply := witness.MakeReply(f.witnessRecord, request.Record)
	f.witnessRecord, _ = f.witnessRecord.Merge(request.Record)
	return reply, nil
}

func (f *fakeDataServer) EndRun(control.Header) error {
	f.changeIdentity(func(identity *control.Identity) {
		identity.Boot++
		identity.BootSequence = identity.Sequence
	})
	return nil
}

func (f *fakeDataServer) DescribeDisk(context.Context, control.Header) (control.Disk, error) {
	return control.Disk{}, nil
}

func (f *fakeDataServer) ReportOutage(control.OutageNotice) error { return nil }

func (f *fakeDataServer) ConfirmSequence(control.RunSequence) error { return nil }

func (f *fakeDataServer) AwaitUnrecordedSequence(ctx context.Context, recorded control.RunSequence) (control.RunSequence, error) {
	<-ctx.Done()
	return recorded, ctx.Err()
}

var testKey = clusterkey.Generate()

// startFakeDataServer returns a registry that has admitted run 1 of the server at sequence number 100.
func startFakeDataServer(t *testing.T) (*Registry, *fakeDataServer) {
	_, leader := metastoretest.OpenLeaderWithConfig(t, metastore.Config{Directory: t.TempDir(), CallWitness: NewWitnessCall(t.Context(), testKey.ClientTLSConfig())})
	registry, err := Start(t.Context(), Config{
		Leader: leader, TLS: testKey.ClientTLSConfig(), DeadTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(registry.Wait)
	fake := announceFakeDataServer(t, registry, 1, "a")
	waitForRun(t, registry, 1)
	return registry, fake
}

func announceFakeDataServer(t *testing.T, registry *Registry, store object.StoreID, domain string) *fakeDataServer {
	ctx := t.Context()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	address := listener.Addr().String()
	fake := &fakeDataServer{identity: control.Identity{
		Name: fmt.Sprint("ds", store), FailureDomain: domain, NFSAddress: address, ControlAddress: address,
		Store: store, Boot: 1, BootSequence: 100, Sequence: 100,
	}}
	go func() {
		for transport, err := listener.Accept(); err == nil; transport, err = listener.Accept() {
			go func() { _ = control.ServeConnection(ctx, transport, testKey.ServerTLSConfig(), fake, nil, func() {}) }() // It ends with ctx.
		}
	}()
	require.NoError(t, registry.Announce(fake.Identify()))
	return fake
}

// waitForRun returns the rollback epoch once the run boot is up.
func waitForRun(t *testing.T, registry *Registry, boot object.BootID) object.Epoch {
	t.Helper()
	require.Eventually(t, func() bool {
		view := registry.GetView(1)
		return view.Boot == boot && view.State == recovery.ServerUp
	}, time.Minute, time.Millisecond)
	return registry.GetView(1).RollbackEpoch
}

func TestDiskOfAbandonedHistoryIsOldDespiteItsSequenceNumber(t *testing.T) {
	registry, fake := startFakeDataServer(t)
	startRun := func(boot object.BootID, sequence uint64, history control.HistoryPosition) object.Epoch {
		fake.changeIdentity(func(identity *control.Identity) {
			identity.Boot, identity.BootSequence, identity.Sequence, identity.History = boot, sequence, sequence, history
		})
		return waitForRun(t, registry, boot)
	}
	require.Zero(t, startRun(2, 100, fake.Identify().History), "restart on the same disk")
	abandoned := fake.Identify().History
	first := startRun(3, 10, abandoned)
	require.NotZero(t, first, "old copy")
	require.Equal(t, first, startRun(4, 10, fake.Identify().History), "restart on the copy")
	require.Greater(t, startRun(5, 100, abandoned), first, "original disk")
}

func TestRunThatResumesFromSnapshotIsOldAndIsReplaced(t *testing.T) {
	registry, fake := startFakeDataServer(t)
	fake.changeIdentity(func(identity *control.Identity) { identity.Sequence-- })
	require.NotZero(t, waitForRun(t, registry, 2))
}
