package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	writer      clientstate.Key = 100
	otherWriter clientstate.Key = 101
)

// Placement takes the lowest eligible store, so a new file is on storeA, its source, and storeB.
const (
	storeA object.StoreID = iota + 1
	storeB
	storeC
	storeD
	storeLimit
)

// fixture is one File with scripted servers. A test sets the status that each store's object reports.
type fixture struct {
	*File
	t               *testing.T
	now             time.Time
	lastEpoch       object.Epoch
	registryVersion uint64
	servers         [storeLimit]Server
	confirmedBoots  [storeLimit]object.BootID
	statuses        [storeLimit]object.Status
	size            uint64
	earlierSample   *ClockSample
	isClockUnknown  bool
	clockLag        time.Duration
	leaseEnd        time.Time
	sentFences      []Fence
	shortages       []Shortage
}

func newFixture(t *testing.T, mirrorCount uint32) *fixture {
	f := &fixture{t: t, now: time.Unix(1, 0), registryVersion: 1}
	for store := range f.servers {
		f.servers[store] = Server{State: ServerUp, Boot: 1}
	}
	f.File = NewFile(2, Record{MirrorCount: mirrorCount}, f, &DefaultTiming)
	return f
}

func (f *fixture) Now() time.Time                        { return f.now }
func (f *fixture) GetServer(store object.StoreID) Server { return f.servers[store] }
func (f *fixture) ListStores() []object.StoreID {
	return []object.StoreID{storeA, storeB, storeC, storeD}
}
func (f *fixture) GetRegistryVersion() uint64 { return f.registryVersion }

func (f *fixture) IsRunConfirmed(store object.StoreID, boot object.BootID) bool {
	isLatestRun := boot == f.servers[store].PreviousBoot
	return isLatestRun && boot == f.confirmedBoots[store]
}

func (f *fixture) GetSavedSequence(object.StoreID) uint64 { return testSavedSequence }

func (f *fixture) RequestSpace(shortage Shortage) bool {
	f.shortages = append(f.shortages, shortage)
	return false
}

func (f *fixture) AllocateEpoch() object.Epoch {
	f.lastEpoch++
	return f.lastEpoch
}

func (f *fixture) ChooseServer(placement Placement) (object.StoreID, bool) {
	for store := storeA; store < storeLimit; store++ {
		server := f.servers[store]
		isPeerDomain := slices.ContainsFunc(placement.Peers, func(peer object.StoreID) bool { return server.SharesDomain(f.servers[peer]) })
		hasRoom := server.FreeBytes == 0 || server.FreeBytes >= placement.RequiredBytes
		if server.isWritable() && !server.IsDraining && hasRoom && !isPeerDomain && !slices.Contains(placement.Excluded, store) {
			return store, true
		}
	}
	return 0, false
}

func (f *fixture) setState(store object.StoreID, state ServerState) {
	f.servers[store].State = state
	f.registryVersion++
	f.ObserveServers()
}

func (f *fixture) restartServer(store object.StoreID) {
	f.servers[store].PreviousBoot = f.servers[store].Boot
	f.servers[store].Boot++
	f.setState(store, ServerUp)
}

// restartMetadataServer keeps only the stored record.
func (f *fixture) restartMetadataServer() {
	var record Record
	require.NoError(f.t, xdr.Unmarshal(xdr.Marshal(&f.Record), &record))
	f.File = NewFile(f.ID, record, f, &DefaultTiming)
}

func (f *fixture) requestGrant(client clientstate.Key) (Grant, error) {
	return f.GrantWrite(Intent{Client: client}, nil)
}

func (f *fixture) requireGrant(client clientstate.Key) Grant {
	f.t.Helper()
	grant, err := f.requestGrant(client)
	require.NoError(f.t, err)
	return grant
}

func (f *fixture) requireNoGrant(client clientstate.Key) {
	f.t.Helper()
	_, err := f.requestGrant(client)
	require.ErrorIs(f.t, err, ErrMustWait)
}

// appendTo applies one write of the latest layout to the given stores.
func (f *fixture) appendTo(stores ...object.StoreID) {
	f.size++
	for _, store := range stores {
		status := &f.statuses[store]
		if status.WriteEpoch != f.GrantEpoch {
			status.WriteEpoch, status.WriteCount = f.GrantEpoch, 0
		}
		status.WriteCount++
		status.Length = f.size
		status.Digest[0] += 1 << f.size
	}
}

// writeAndReturn gives writer a layout, writes to all its mirrors and returns it.
func (f *fixture) writeAndReturn() {
	f.t.Helper()
	f.appendTo(listStores(f.requireGrant(writer).Mirrors)...)
	f.ReturnIntent(writer)
}

// planPastWaits performs waits and syncs, and returns the first other action.
func (f *fixture) planPastWaits() Action {
	for {
		switch action := f.Plan(); {
		case action.Kind == ActionWait && action.Blocker.Cause != BlockedByRecall:
			f.now = action.Until
		case action.Kind == ActionSync:
			f.ApplySync(action)
		default:
			return action
		}
	}
}

func (f *fixture) applyFences(action Action) {
	results := make([]FenceResult, len(action.Fences))
	for index, fence := range action.Fences {
		status := &f.statuses[fence.Store]
		status.Length = min(status.Length, fence.TruncateLength)
		results[index].Status = *status
	}
	f.sentFences = append(f.sentFences, action.Fences...)
	f.ApplyFences(action, results, f.size)
}

// planPastFences is planPastWaits that also performs fences.
func (f *fixture) planPastFences() Action {
	for {
		action := f.planPastWaits()
		if action.Kind != ActionFence {
			return action
		}
		f.applyFences(action)
	}
}

func (f *fixture) requireCopy(mode object.CopyMode, source, target object.StoreID) Copy {
	f.t.Helper()
	action := f.planPastFences()
	require.Equal(f.t, ActionCopy, action.Kind, "action %+v", action)
	require.Equal(f.t, []any{mode, source, target}, []any{action.Copy.Mode, action.Copy.Source.Store, action.Copy.Target.Store})
	return action.Copy
}

// runCopy performs a copy. An unfinished one uses up the pause and leaves the target different.
func (f *fixture) runCopy(planned Copy, isFinished bool) {
	f.t.Helper()
	require.NoError(f.t, f.StartCopy(planned))
	source, target := f.statuses[planned.Source.Store], &f.statuses[planned.Target.Store]
	switch {
	case !isFinished:
		f.now = f.now.Add(DefaultTiming.PauseBudget)
	case planned.Mode == object.CopyDamagedBlocks:
		target.DamagedBlockCount = 0
	case planned.Mode == object.CopyDifferences:
		target.Length, target.Digest, target.DamagedBlockCount = source.Length, source.Digest, 0
	}
	f.ApplyCopy(planned, object.CopyResult{IsFinished: isFinished, Source: source, Target: *target}, nil)
}

// runToEnd performs the whole plan with copies that finish or not, and returns the last action.
func (f *fixture) runToEnd(isFinished bool) Action {
	f.t.Helper()
	for {
		action := f.planPastFences()
		if action.Kind != ActionCopy {
			return action
		}
		f.runCopy(action.Copy, isFinished)
	}
}

// resumeWriter runs a pause in which no copy finishes, and grants writer a layout.
func (f *fixture) resumeWriter() Grant {
	f.t.Helper()
	f.AddWaiter(writer)
	defer f.RemoveWaiter(writer)
	f.runToEnd(false)
	return f.requireGrant(writer)
}

// newVerifiedFile returns a file with one verified write.
func newVerifiedFile(t *testing.T, mirrorCount uint32) *fixture {
	f := newFixture(t, mirrorCount)
	f.writeAndReturn()
	f.planPastFences()
	require.True(t, f.IsVerified())
	f.TakeEffects()
	return f
}

// newFileWithPartialMirror returns a file that is complete on storeA, replaced on
// storeB, which is down, and partial on storeC.
func newFileWithPartialMirror(t *testing.T) *fixture {
	f := newFixture(t, 2)
	f.writeAndReturn()
	f.setState(storeB, ServerDown)
	f.requireNoGrant(writer)
	grant := f.resumeWriter()
	require.Equal(t, []object.StoreID{storeA, storeC}, listStores(grant.Mirrors))
	require.True(t, grant.IsWriteOnly && grant.Mirrors[1].IsPartial)
	f.appendTo(storeA, storeC)
	f.ReturnIntent(writer)
	return f
}

func (f *fixture) listReadableStores() []object.StoreID {
	f.t.Helper()
	locations, err := f.GrantRead()
	require.NoError(f.t, err)
	return listStores(locations)
}

func listStores(locations []Location) (stores []object.StoreID) {
	for _, location := range locations {
		stores = append(stores, location.Store)
	}
	return stores
}

func (f *fixture) GetLeaseEnd(object.StoreID) time.Time { return f.leaseEnd }

func (f *fixture) GetClockSample(store object.StoreID) *ClockSample {
	if f.isClockUnknown && f.GetServer(store).State != ServerUp {
		return nil
	}
	sample := &ClockSample{ServerTime: f.now.Add(-f.clockLag).UnixNano(), SendTime: f.now, ReceiveTime: f.now}
	if f.earlierSample != nil {
		sample.MeasureStoppedDuration(f.earlierSample)
	}
	return sample
}
