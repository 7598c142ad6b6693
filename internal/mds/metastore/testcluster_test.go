package metastore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

var testMemberIDs = []uint64{1, 2, 3}

// testCluster runs three members on crashable in-memory disks over loopback TLS. A member listens
// on a new port at each start.
type testCluster struct {
	t                    *testing.T
	random               *rand.Rand
	serverTLS, clientTLS *tls.Config
	stallTimeout         time.Duration
	logger               *slog.Logger
	load                 workload
	witnesses            testWitnesses
	// singleMemberID, unless it is 0, is configured without peers.
	singleMemberID uint64
	// dialDelay is a time.Duration that stands for a process that is short of CPU.
	dialDelay atomic.Int64
	// members is indexed by member ID.
	members [1 + replicatedMemberCount]testMember
}

type testMember struct {
	disk *vfs.MemFS
	// store and address are nil while the member is down.
	store      *Store
	address    atomic.Pointer[string]
	isIsolated atomic.Bool
	syncGate   gate
	// reachableCount answers the probes of a HandoverOffer, which probeCount counts.
	reachableCount, probeCount atomic.Int32
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	t.Parallel()
	key := clusterkey.Generate()
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), serverTLS: key.ServerTLSConfig(), clientTLS: key.ClientTLSConfig()}
	for _, id := range testMemberIDs {
		c.members[id].disk = vfs.NewCrashableMem()
	}
	return c
}

// startAll starts the three members and returns the leader once all have caught up.
func (c *testCluster) startAll() (uint64, *Leader) {
	c.t.Helper()
	c.startMembers(testMemberIDs...)
	id, leader := c.awaitNewLeader()
	c.waitUntilCaughtUp(leader, testMemberIDs...)
	return id, leader
}

func (c *testCluster) startMembers(ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		member := &c.members[id]
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		config := buildTestConfig(interceptLog(member.disk, errorfs.OpFileSyncData, member.syncGate.waitUntilOpen))
		config.MemberID, config.Peers = id, map[uint64]string{1: "1", 2: "2", 3: "3"}
		if id == c.singleMemberID {
			config.Peers = nil
		}
		config.Listener, config.ServerTLS, config.ClientTLS = listener, c.serverTLS, c.clientTLS
		config.Logger = c.logger
		config.CallWitness, config.LoadTerms = c.witnesses.mergeRecord, loadTestTerms
		config.CountReachableServers = func(context.Context, []string) int {
			defer member.probeCount.Add(1)
			return int(member.reachableCount.Load())
		}
		config.tuning.stallTimeout = c.stallTimeout
		config.tuning.readCPUTime = func() time.Duration { return 0 } // All members share this process.
		config.tuning.dial = func(ctx context.Context, dialer *net.Dialer, name string) (net.Conn, error) {
			time.Sleep(time.Duration(c.dialDelay.Load()))
			return c.dialMember(ctx, dialer, member, name)
		}
		store, err := Open(config)
		require.NoError(c.t, err)
		c.t.Cleanup(func() {
			member.address.Store(nil)
			require.NoError(c.t, store.Close())
		})
		member.store = store
		member.address.Store(new(listener.Addr().String()))
	}
}

func (c *testCluster) dialMember(ctx context.Context, dialer *net.Dialer, from *testMember, name string) (net.Conn, error) {
	id, err := strconv.Atoi(name)
	if err != nil {
		return nil, err
	}
	to := &c.members[id]
	isBlocked := func() bool { return from.isIsolated.Load() || to.isIsolated.Load() }
	address := to.address.Load()
	if address == nil || isBlocked() {
		return nil, fmt.Errorf("dial member %d: %w", id, syscall.EHOSTUNREACH)
	}
	raw, err := dialer.DialContext(ctx, "tcp", *address)
	return &partitionedConnection{Conn: raw, isBlocked: isBlocked}, err
}

// partitionedConnection delays its writes during a partition, as TCP does when packets are lost.
type partitionedConnection struct {
	net.Conn
	isBlocked func() bool
	isClosed  atomic.Bool
}

func (p *partitionedConnection) Write(data []byte) (int, error) {
	for p.isBlocked() && !p.isClosed.Load() {
		time.Sleep(time.Millisecond)
	}
	return p.Conn.Write(data)
}

func (p *partitionedConnection) Close() error {
	p.isClosed.Store(true)
	return p.Conn.Close()
}

func (c *testCluster) crashMembers(ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		member := &c.members[id]
		member.address.Store(nil)
		member.disk, member.store = cutPower(c.t, member.store, member.disk, c.random), nil
	}
}

func (c *testCluster) copyDisk(id uint64) *vfs.MemFS {
	return c.members[id].disk.CrashClone(vfs.CrashCloneCfg{})
}

// pauseMember blocks the member's node goroutine, with its connections open, until resume.
func (c *testCluster) pauseMember(id uint64) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	c.members[id].store.node.postEvent(func() {
		close(paused)
		<-resumed
	})
	<-paused
	resume = sync.OnceFunc(func() { close(resumed) })
	c.t.Cleanup(resume)
	return resume
}

func (c *testCluster) findNewLeader() (uint64, *Leader) {
	for _, id := range testMemberIDs {
		if store := c.members[id].store; store != nil {
			if leader := store.node.leader.getValue(); leader != nil && leader.Term() > c.load.lastTerm {
				return id, leader
			}
		}
	}
	return 0, nil
}

// awaitNewLeader waits for a Leader with a new term and checks that it has all acknowledged data.
// A further election can end that term at once, and its successor is then checked instead.
func (c *testCluster) awaitNewLeader() (id uint64, leader *Leader) {
	c.t.Helper()
	waitUntil(c.t, "a new leader is elected", func() bool {
		if id, leader = c.findNewLeader(); leader == nil {
			return false
		}
		c.load.lastTerm = leader.Term()
		err := c.load.tryVerifyContents(c.t, leader)
		if !errors.Is(err, ErrNotLeader) {
			require.NoError(c.t, err)
		}
		return err == nil
	})
	return id, leader
}

// requireNoNewLeader observes the cluster for longer than the longest election timeout.
func (c *testCluster) requireNoNewLeader() {
	c.t.Helper()
	time.Sleep(5 * electionTicks * tickInterval / 2)
	id, _ := c.findNewLeader()
	require.Zero(c.t, id, "ID of the new leader")
}

// waitUntilCaughtUp waits until the members have applied all that leader has committed so far.
func (c *testCluster) waitUntilCaughtUp(leader *Leader, ids ...uint64) {
	c.t.Helper()
	index := leader.GetCommittedIndex()
	for _, id := range ids {
		store := c.members[id].store
		waitUntil(c.t, fmt.Sprintf("member %d applies entry %d", id, index), func() bool {
			status := store.GetStatus()
			return status.AppliedIndex >= index && (status.Role == RoleFollower || status.Role == RoleLeader)
		})
	}
}

func getOtherIDs(id uint64) (uint64, uint64) { return id%3 + 1, (id+1)%3 + 1 }
