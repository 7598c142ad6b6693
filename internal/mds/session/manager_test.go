package session

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// fakeConnection keeps the callback slot of a client that has only one.
type fakeConnection struct {
	sequenceID     uint32
	executedCount  int
	dropsCalls     bool
	dropsReplies   bool
	lastCredential rpc.Credential
	lastReferrals  []nfs4.ReferringCallList
}

func (*fakeConnection) IsClosed() bool { return false }

func (*fakeConnection) IsForwarded() bool { return false }

func (*fakeConnection) GetReceiveTime() time.Time { return time.Time{} }

func (c *fakeConnection) SendCallback(_ context.Context, _ uint32, credential rpc.Credential, compound *nfs4.Compound) error {
	if c.dropsCalls {
		return rpc.ErrClosed
	}
	c.lastCredential = credential
	c.lastReferrals = compound.Operations[0].Args.(*nfs4.CallbackSequenceArgs).ReferringCalls
	compound.Status, compound.SuccessCount = nfs4.OK, len(compound.Operations)
	switch compound.Operations[0].Args.(*nfs4.CallbackSequenceArgs).SequenceID {
	case c.sequenceID + 1:
		c.sequenceID++
		c.executedCount++
	case c.sequenceID:
		compound.Status, compound.SuccessCount = nfs4.ErrRetryUncachedRep, 1
	default:
		compound.Status, compound.SuccessCount = nfs4.ErrSeqMisordered, 0
	}
	if c.dropsReplies {
		return rpc.ErrClosed
	}
	return nil
}

// fixture is a Manager and its StateKeeper.
type fixture struct {
	*Manager
	t            testing.TB
	connection   *fakeConnection
	now          time.Time
	host         netip.Addr
	hasState     bool
	releaseCount atomic.Int32
}

func newFixture(t testing.TB) *fixture { return loadFixture(t, metastoretest.NewLeader(t), Config{}) }

func loadFixture(t testing.TB, leader *metastore.Leader, config Config) *fixture {
	manager, err := New(leader, config)
	require.NoError(t, err)
	f := &fixture{Manager: manager, t: t, connection: new(fakeConnection), now: time.Now()}
	manager.SetStateKeeper(f)
	return f
}

func (f *fixture) HasState(clientstate.Key) bool { return f.hasState }

func (*fixture) RecordExpiry(clientstate.Key, string, clientstate.Identity) {}

func (*fixture) RecordMissedGrace(clientstate.Key, string) {}

func (*fixture) RetainPushReceiver(clientstate.Key) {}

func (*fixture) RetainInheritedPushLease(clientstate.Key, time.Duration) {}

func (f *fixture) ReleaseClient(clientstate.Key) { f.releaseCount.Add(1) }

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / TickInterval {
		f.now = f.now.Add(TickInterval)
		f.Tick(f.now)
	}
}

func (f *fixture) exchange(presented identity, flags uint32) (*nfs4.ExchangeIDResult, error) {
	return f.ExchangeID(Caller{Host: f.host, Principal: presented.principal}, &nfs4.ExchangeIDArgs{OwnerID: presented.owner, Verifier: presented.verifier, Flags: flags})
}

func (f *fixture) mustExchange(presented identity) *nfs4.ExchangeIDResult {
	result, err := f.exchange(presented, 0)
	require.NoError(f.t, err)
	return result
}

func newCreateArgs(id nfs4.ClientID, sequenceID uint32) *nfs4.CreateSessionArgs {
	channel := nfs4.ChannelAttributes{MaxRequestSize: 4096, MaxResponseSize: 4096, MaxOperations: 2, MaxRequests: 1}
	return &nfs4.CreateSessionArgs{
		ClientID: id, SequenceID: sequenceID, Flags: nfs4.SessionBackchannel, ForeChannel: channel, BackChannel: channel,
		CallbackCredentials: []rpc.Credential{{Flavor: rpc.AuthGSS}, {Flavor: rpc.AuthSys, UID: 7}},
	}
}

func (f *fixture) create(args *nfs4.CreateSessionArgs) (*nfs4.CreateSessionResult, error) {
	return f.CreateSession(Caller{Connection: f.connection}, args)
}

func (f *fixture) connect(presented identity) (nfs4.ClientID, nfs4.SessionID) {
	exchanged := f.mustExchange(presented)
	created, err := f.create(newCreateArgs(exchanged.ClientID, exchanged.SequenceID))
	require.NoError(f.t, err)
	return exchanged.ClientID, created.SessionID
}

func (f *fixture) begin(id nfs4.SessionID, sequenceID uint32) (*Request, error) {
	request, err := f.BeginRequest(&nfs4.SequenceArgs{SessionID: id, SequenceID: sequenceID}, RequestSummary{Connection: f.connection})
	return &request, err
}

func (f *fixture) mustBegin(id nfs4.SessionID, sequenceID uint32) *Request {
	request, err := f.begin(id, sequenceID)
	require.NoError(f.t, err)
	return request
}

// connectAndComplete leaves slot 0 at sequence ID 1.
func (f *fixture) connectAndComplete(presented identity) (nfs4.SessionID, clientstate.Key) {
	_, id := f.connect(presented)
	request := f.mustBegin(id, 1)
	require.NoError(f.t, f.CompleteReclaim(request))
	f.EndRequest(request, []byte("reply"))
	return id, request.GetClient()
}

func getError[T any](_ T, err error) error { return err }

var (
	original      = identity{owner: "host"}
	rebooted      = identity{owner: "host", verifier: nfs4.Verifier{1}}
	otherIdentity = identity{owner: "host", principal: 1}
)

func TestExchangeID(t *testing.T) {
	t.Run("the fence flag is defined only in minor version 2", func(t *testing.T) {
		f := newFixture(t)
		args := &nfs4.ExchangeIDArgs{OwnerID: "host", Flags: nfs4.ExchangeSupportsFenceOperations}
		require.ErrorIs(t, getError(f.ExchangeID(Caller{MinorVersion: 1}, args)), nfs4.ErrInval)
		require.NoError(t, getError(f.ExchangeID(Caller{MinorVersion: 2}, args)))
	})
	t.Run("case 2: a confirmed client gets its client ID again", func(t *testing.T) {
		f := newFixture(t)
		id, _ := f.connect(original)
		expected := &nfs4.ExchangeIDResult{ClientID: id, SequenceID: 2, Flags: nfs4.ExchangeUsePNFSMDS | nfs4.ExchangeConfirmed, Implementation: &nfs4.ImplementationID{Name: "mirrorfs", Date: nfs4.Time{Seconds: nfs4.ProtocolRevision}}}
		require.Equal(t, expected, f.mustExchange(original))
	})
	t.Run("case 3: another principal gets the owner ID only when it is unused", func(t *testing.T) {
		f := newFixture(t)
		id, sessionID := f.connect(original)
		require.ErrorIs(t, getError(f.exchange(otherIdentity, 0)), nfs4.ErrClidInUse)
		require.NoError(t, f.DestroySession(f.connection, sessionID))
		require.NotEqual(t, id, f.mustExchange(otherIdentity).ClientID)
		require.ErrorIs(t, getError(f.create(newCreateArgs(id, 2))), nfs4.ErrStaleClientID)
	})
	t.Run("case 4: an unconfirmed client ID is replaced", func(t *testing.T) {
		f := newFixture(t)
		first := f.mustExchange(original)
		f.mustExchange(original)
		require.ErrorIs(t, getError(f.create(newCreateArgs(first.ClientID, 1))), nfs4.ErrStaleClientID)
	})
	t.Run("case 5: a new verifier releases the old state when it is confirmed", func(t *testing.T) {
		f := newFixture(t)
		_, sessionID := f.connect(original)
		f.mustExchange(rebooted)
		require.True(t, f.HasSession(sessionID))
		f.connect(rebooted)
		require.False(t, f.HasSession(sessionID))
		require.EqualValues(t, 1, f.releaseCount.Load())
	})
	t.Run("cases 6 to 9: an update needs the same confirmed identity", func(t *testing.T) {
		f := newFixture(t)
		require.ErrorIs(t, getError(f.exchange(original, nfs4.ExchangeUpdateConfirmed)), nfs4.ErrNoEnt)
		f.connect(original)
		require.NoError(t, getError(f.exchange(original, nfs4.ExchangeUpdateConfirmed)))
		require.ErrorIs(t, getError(f.exchange(rebooted, nfs4.ExchangeUpdateConfirmed)), nfs4.ErrNotSame)
		require.ErrorIs(t, getError(f.exchange(otherIdentity, nfs4.ExchangeUpdateConfirmed)), nfs4.ErrPerm)
	})
	t.Run("a recorded client is unconfirmed after a restart, so that it reclaims", func(t *testing.T) {
		f := newFixture(t)
		f.connectAndComplete(original)
		f = loadFixture(t, f.leader, Config{})
		require.Zero(t, f.mustExchange(original).Flags&nfs4.ExchangeConfirmed)
		require.ErrorIs(t, getError(f.exchange(otherIdentity, 0)), nfs4.ErrClidInUse)
	})
}

func TestSessionLifetime(t *testing.T) {
	t.Run("a retry of CREATE_SESSION gets the same session", func(t *testing.T) {
		f := newFixture(t)
		id, sessionID := f.connect(original)
		created, err := f.create(newCreateArgs(id, 1))
		require.NoError(t, err)
		require.Equal(t, sessionID, created.SessionID)
		require.ErrorIs(t, getError(f.create(newCreateArgs(id, 3))), nfs4.ErrSeqMisordered)
	})
	t.Run("only the principal of EXCHANGE_ID confirms", func(t *testing.T) {
		f := newFixture(t)
		require.ErrorIs(t, getError(f.create(newCreateArgs(f.mustExchange(otherIdentity).ClientID, 1))), nfs4.ErrClidInUse)
	})
	t.Run("slots and sessions are limited", func(t *testing.T) {
		f := newFixture(t)
		args := newCreateArgs(f.mustExchange(original).ClientID, 1)
		args.ForeChannel.MaxRequests = 1 << 30
		for ; args.SequenceID <= MaxSessionCount; args.SequenceID++ {
			created, err := f.create(args)
			require.NoError(t, err)
			require.EqualValues(t, MaxSlotCount, created.ForeChannel.MaxRequests)
		}
		require.ErrorIs(t, getError(f.create(args)), nfs4.ErrNoSpc)
	})
	t.Run("only a bound connection destroys a session", func(t *testing.T) {
		f := newFixture(t)
		_, sessionID := f.connect(original)
		require.ErrorIs(t, f.DestroySession(new(fakeConnection), sessionID), nfs4.ErrConnNotBoundToSession)
	})
	t.Run("DESTROY_CLIENTID needs an unused client and deletes its record", func(t *testing.T) {
		f := newFixture(t)
		sessionID, key := f.connectAndComplete(original)
		id := f.GetClientID(key)
		require.ErrorIs(t, f.DestroyClientID(id), nfs4.ErrClientIDBusy)
		require.NoError(t, f.DestroySession(f.connection, sessionID))
		f.hasState = true
		require.ErrorIs(t, f.DestroyClientID(id), nfs4.ErrClientIDBusy)
		f.hasState = false
		require.NoError(t, f.DestroyClientID(id))
		require.False(t, loadFixture(t, f.leader, Config{}).IsGraceActive())
	})
}

func TestSlots(t *testing.T) {
	t.Run("only the next or the same request is accepted", func(t *testing.T) {
		f := newFixture(t)
		_, id := f.connect(original)
		require.ErrorIs(t, getError(f.begin(id, 0)), nfs4.ErrSeqMisordered)
		require.ErrorIs(t, getError(f.begin(id, 2)), nfs4.ErrSeqMisordered)
		f.EndRequest(f.mustBegin(id, 1), nil)
		args := &nfs4.SequenceArgs{SessionID: id, SequenceID: 1}
		require.ErrorIs(t, getError(f.BeginRequest(args, RequestSummary{Fingerprint: 1})), nfs4.ErrSeqFalseRetry)
		args.SlotID = 1
		require.ErrorIs(t, getError(f.BeginRequest(args, RequestSummary{})), nfs4.ErrBadSlot)
	})
	t.Run("a retry of an executing request waits for its reply", func(t *testing.T) {
		f := newFixture(t)
		_, id := f.connect(original)
		request := f.mustBegin(id, 1)
		time.AfterFunc(10*time.Millisecond, func() { f.EndRequest(request, []byte("reply")) })
		require.Equal(t, "reply", string(f.mustBegin(id, 1).CachedReply))
	})
	t.Run("an evicted client's executing request ends before its release and before BADSESSION", func(t *testing.T) {
		f := newFixture(t)
		_, id := f.connect(original)
		request := f.mustBegin(id, 1)
		require.NoError(t, f.EvictClient("host"))
		require.Zero(t, f.releaseCount.Load())
		var isEnding atomic.Bool
		ended := make(chan struct{})
		time.AfterFunc(10*time.Millisecond, func() {
			isEnding.Store(true)
			f.EndRequest(request, nil)
			close(ended)
		})
		require.ErrorIs(t, getError(f.begin(id, 1)), nfs4.ErrBadSession)
		require.True(t, isEnding.Load())
		<-ended
		require.EqualValues(t, 1, f.releaseCount.Load())
	})
}

func TestLease(t *testing.T) {
	t.Run("expires one lease period after the last request ended", func(t *testing.T) {
		f := newFixture(t)
		id, key := f.connectAndComplete(original)
		request := f.mustBegin(id, 2)
		f.advanceTime(3 * clientstate.DefaultLeasePeriod)
		f.EndRequest(request, nil)
		f.advanceTime(clientstate.DefaultLeasePeriod)
		require.True(t, f.HasClient(key))
		f.advanceTime(time.Second)
		require.False(t, f.HasClient(key))
		require.EqualValues(t, 1, f.releaseCount.Load())
	})
	t.Run("an unconfirmed client ID expires too", func(t *testing.T) {
		f := newFixture(t)
		id := f.mustExchange(original).ClientID
		f.advanceTime(clientstate.DefaultLeasePeriod + time.Second)
		require.ErrorIs(t, getError(f.create(newCreateArgs(id, 1))), nfs4.ErrStaleClientID)
	})
	t.Run("a pause of the server expires no lease and no grace", func(t *testing.T) {
		f := newFixture(t)
		_, missing := f.connectAndComplete(identity{owner: "missing"})
		f = loadFixture(t, f.leader, Config{})
		_, live := f.connectAndComplete(original)
		f.advanceTime(time.Second)
		f.now = f.now.Add(time.Hour)
		f.advanceTime(time.Second)
		require.True(t, f.HasClient(live))
		require.True(t, f.IsInGrace(missing))
	})
	t.Run("grace lasts as long as the previous lease", func(t *testing.T) {
		f := newFixture(t)
		_, key := f.connectAndComplete(original)
		f = loadFixture(t, f.leader, Config{LeasePeriod: time.Second, GracePeriod: time.Second})
		f.advanceTime(clientstate.DefaultLeasePeriod - time.Second)
		require.True(t, f.IsInGrace(key))
		f.advanceTime(2 * time.Second)
		require.False(t, f.HasClient(key))
		<-f.GraceEnded()
	})
}

func TestCallbacks(t *testing.T) {
	t.Run("a recall refers to the LAYOUTGET of its file until the slot is reused", func(t *testing.T) {
		f := newFixture(t)
		id, key := f.connectAndComplete(original)
		request := f.mustBegin(id, 2)
		request.NoteLayoutGet(5)
		f.EndRequest(request, nil)
		require.NoError(t, f.RecallLayout(t.Context(), key, 5, nil, nfs4.StateID{}))
		require.Equal(t, []nfs4.ReferringCallList{{SessionID: id, Calls: []nfs4.ReferringCall{{SequenceID: 2}}}}, f.connection.lastReferrals)
		require.NoError(t, f.RecallLayout(t.Context(), key, 6, nil, nfs4.StateID{}))
		require.Empty(t, f.connection.lastReferrals)
		f.EndRequest(f.mustBegin(id, 3), nil)
		require.NoError(t, f.RecallLayout(t.Context(), key, 5, nil, nfs4.StateID{}))
		require.Empty(t, f.connection.lastReferrals)
	})
	t.Run("a recall executes after any mix of lost calls and lost replies", func(t *testing.T) {
		f := newFixture(t)
		_, key := f.connectAndComplete(original)
		const lossCount = 3
		for losses := range 1 << lossCount {
			for index := range lossCount {
				f.connection.dropsCalls, f.connection.dropsReplies = losses>>index&1 == 1, true
				require.ErrorIs(t, f.RecallLayout(t.Context(), key, 2, nil, nfs4.StateID{}), rpc.ErrClosed)
			}
			f.connection.dropsCalls, f.connection.dropsReplies, f.connection.executedCount = false, false, 0
			require.NoError(t, f.RecallLayout(t.Context(), key, 2, nil, nfs4.StateID{}))
			require.Equal(t, 1, f.connection.executedCount)
		}
		require.Equal(t, rpc.Credential{Flavor: rpc.AuthSys, UID: 7}, f.connection.lastCredential)
	})
	t.Run("the backchannel keeps the client's operation and slot counts", func(t *testing.T) {
		f := newFixture(t)
		args := newCreateArgs(f.mustExchange(original).ClientID, 1)
		args.BackChannel.MaxOperations, args.BackChannel.MaxRequests = 1<<30, 1<<30
		created, err := f.create(args)
		require.NoError(t, err)
		require.Equal(t, args.BackChannel, created.BackChannel)
		require.Len(t, f.findSession(created.SessionID).backchannel.freeSlots, MaxCallbackSlotCount)
	})
	t.Run("a callback above the client's limits is not sent", func(t *testing.T) {
		f := newFixture(t)
		args := newCreateArgs(f.mustExchange(original).ClientID, 1)
		args.BackChannel.MaxRequestSize = minMessageSize
		created, err := f.create(args)
		require.NoError(t, err)
		key := f.mustBegin(created.SessionID, 1).GetClient()
		require.ErrorIs(t, f.RecallLayout(t.Context(), key, 2, nil, nfs4.StateID{}), ErrNoBackchannel)
	})
}

func BenchmarkSequence(b *testing.B) {
	f := newFixture(b)
	var clientCount atomic.Int32
	reply := make([]byte, 128)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		_, id := f.connect(identity{owner: string('a' + clientCount.Add(1))})
		args := &nfs4.SequenceArgs{SessionID: id}
		for iterations.Next() {
			args.SequenceID++
			request, err := f.BeginRequest(args, RequestSummary{Connection: f.connection})
			if err != nil {
				b.Error(err)
				return
			}
			f.EndRequest(&request, reply)
		}
	})
}
