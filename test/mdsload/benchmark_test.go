package mdsload

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/gctuning"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	serverCoreCount = 8
	// Each client has one compound in flight.
	fullClientCount = 1200
	filesPerClient  = 21
	writeSize       = 4096
)

var profilePath = flag.String("mds-profile", "", "write a CPU profile of the first 3 s of the load to this file")

// TestMain keeps the garbage collections of the clients from limiting the load.
func TestMain(m *testing.M) {
	gctuning.SetMinimumHeadroom(512 << 20)
	os.Exit(m.Run())
}

// loadClient is one session with its own directory.
type loadClient struct {
	session   *nfs4client.Session
	directory nfs4.FileHandle
	files     [filesPerClient]layoutFile
	// operationCount selects the next file or name.
	operationCount int
}

// emptyState reclaims nothing and refuses recalls.
type emptyState struct{}

func (emptyState) RecallLayout(nfs4.FileHandle, nfs4.StateID) nfs4.Status { return nfs4.ErrDelay }
func (emptyState) BeginRecovery()                                         {}
func (emptyState) EndRecovery()                                           {}
func (emptyState) Reclaim(context.Context, *nfs4client.Recovery) error    { return nil }
func (emptyState) Reopen(context.Context, *nfs4client.Recovery) error     { return nil }

type layoutFile struct {
	handle  nfs4.FileHandle
	stateID nfs4.StateID
	size    uint64
}

func (c *loadClient) call(ctx context.Context, build func(*nfs4client.Compound)) error {
	return c.session.Call(ctx, nfs4client.Request{Build: build})
}

func (c *loadClient) appendCreate(compound *nfs4client.Compound) {
	c.operationCount++
	compound.Add(&nfs4.PutFHArgs{FileHandle: c.directory}, nil)
	compound.Add(&nfs4.OpenArgs{
		ShareAccess: nfs4.ShareAccessWrite, Owner: nfs4.StateOwner{Owner: "owner"}, Claim: nfs4.ClaimNull,
		Create: true, CreateMode: nfs4.CreateGuarded, Name: fmt.Sprintf("output-%d-%08x", c.operationCount, rand.Uint32()),
	}, &nfs4.OpenResult{})
}

// prepareFiles creates the directory name, and files in it with write layouts.
func (c *loadClient) prepareFiles(ctx context.Context, name string) error {
	root, err := c.session.Start(ctx)
	if err != nil {
		return err
	}
	var handle nfs4.GetFHResult
	err = c.call(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&nfs4.PutFHArgs{FileHandle: root}, nil)
		compound.Add(&nfs4.CreateArgs{Type: nfs4.TypeDirectory, Name: name}, &nfs4.CreateResult{})
		compound.Add(&nfs4.GetFHArgs{}, &handle)
	})
	c.directory = handle.FileHandle
	for index := 0; index < filesPerClient && err == nil; index++ {
		var handle nfs4.GetFHResult
		var layout nfs4.LayoutGetResult
		err = c.call(ctx, func(compound *nfs4client.Compound) {
			c.appendCreate(compound)
			compound.Add(&nfs4.GetFHArgs{}, &handle)
			compound.Add(&nfs4.LayoutGetArgs{
				LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeReadWrite, StateID: nfs4.CurrentStateID,
				Length: nfs4.LengthToEOF, MaxCount: 4096,
			}, &layout)
		})
		c.files[index] = layoutFile{handle: handle.FileHandle, stateID: layout.StateID}
	}
	return err
}

var getVersionArgs = &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrChange, nfs4.AttrSize, nfs4.AttrTimeMetadata, nfs4.AttrTimeModify)}

// commitFiles sends what the Go client sends after appends to batchSize files.
func (c *loadClient) commitFiles(ctx context.Context, batchSize int) error {
	var last *layoutFile
	var result nfs4.GetAttrResult
	err := c.call(ctx, func(compound *nfs4client.Compound) {
		for range batchSize {
			c.operationCount++
			last = &c.files[c.operationCount%filesPerClient]
			last.size += writeSize
			compound.Add(&nfs4.PutFHArgs{FileHandle: last.handle}, nil)
			compound.Add(&nfs4.LayoutCommitArgs{
				Length: last.size, StateID: last.stateID, LastWriteOffset: new(last.size - 1), LayoutType: nfs4.LayoutTypeFlexFiles,
			}, &nfs4.LayoutCommitResult{})
			compound.Add(getVersionArgs, &result)
		}
	})
	if err == nil && result.Attributes.Size != last.size {
		return fmt.Errorf("size is %d, expected %d", result.Attributes.Size, last.size)
	}
	return err
}

// createFiles creates and closes batchSize empty files.
func (c *loadClient) createFiles(ctx context.Context, batchSize int) error {
	return c.call(ctx, func(compound *nfs4client.Compound) {
		for range batchSize {
			c.appendCreate(compound)
			compound.Add(&nfs4.CloseArgs{StateID: nfs4.CurrentStateID}, &nfs4.CloseResult{})
		}
	})
}

// lookUpAbsentName is what a mount sends before a create.
func (c *loadClient) lookUpAbsentName(ctx context.Context, _ int) error {
	c.operationCount++
	err := c.call(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&nfs4.PutFHArgs{FileHandle: c.directory}, nil)
		compound.Add(&nfs4.LookupArgs{Name: fmt.Sprint("absent-", c.operationCount)}, nil)
	})
	if !errors.Is(err, nfs4.ErrNoEnt) {
		return fmt.Errorf("lookup error is %w, expected %w", err, nfs4.ErrNoEnt)
	}
	return nil
}

// createAfterLookups creates a file as a mount does, after three lookups in sequence.
func (c *loadClient) createAfterLookups(ctx context.Context, batchSize int) error {
	for range 3 {
		if err := c.lookUpAbsentName(ctx, batchSize); err != nil {
			return err
		}
	}
	return c.createFiles(ctx, batchSize)
}

// startServer returns a cluster and the process ID of its MDS, which runs on the first serverCoreCount cores.
func startServer(b *testing.B) (*clustertest.Cluster, int) {
	b.Setenv("GOMAXPROCS", fmt.Sprint(serverCoreCount))
	cluster := clustertest.Start(b, clustertest.Options{EnablePprof: true})
	status, err := cluster.GetNodeStatus(cluster.NodesOfKind(localcluster.KindMDS)[0].Name)
	require.NoError(b, err)
	var cores unix.CPUSet
	for core := range serverCoreCount {
		cores.Set(core)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", status.PID))
	require.NoError(b, err)
	for _, thread := range threads {
		var threadID int
		_, err := fmt.Sscan(thread.Name(), &threadID)
		require.NoError(b, err)
		require.NoError(b, unix.SchedSetaffinity(threadID, &cores))
	}
	return cluster, status.PID
}

func readCPUTime(b *testing.B, pid int) time.Duration {
	const userTimeIndex, clockTick = 13, 10 * time.Millisecond
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	require.NoError(b, err)
	var userTicks, systemTicks time.Duration
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(stat))[userTimeIndex:], " "), &userTicks, &systemTicks)
	require.NoError(b, err)
	return (userTicks + systemTicks) * clockTick
}

func saveProfile(address string) error {
	response, err := http.Get("http://" + address + "/debug/pprof/profile?seconds=3")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(*profilePath, profile, 0o600)
}

// measureRate runs b.N operations in a closed loop, batchSize in each compound.
func measureRate(b *testing.B, clientCount, batchSize int, send func(*loadClient, context.Context, int) error) {
	cluster, pid := startServer(b)
	clients := make([]loadClient, clientCount)
	var group errgroup.Group
	for index := range clients {
		name := fmt.Sprint("client-", index)
		clients[index].session = nfs4client.NewSession(nfs4client.Config{
			Addresses: cluster.MDSAddresses(), OwnerID: name, Credential: &rpc.Credential{Flavor: rpc.AuthSys},
			DialContext: new(net.Dialer).DialContext, State: emptyState{}, Logger: slog.New(slog.DiscardHandler),
		})
		b.Cleanup(clients[index].session.Close)
		group.Go(func() error { return clients[index].prepareFiles(b.Context(), name) })
	}
	require.NoError(b, group.Wait())

	var startedCount atomic.Int64
	var profiler errgroup.Group
	if *profilePath != "" && b.N > 1 {
		profiler.Go(func() error { return saveProfile(cluster.NodesOfKind(localcluster.KindMDS)[0].PprofAddress) })
	}
	startCPUTime := readCPUTime(b, pid)
	b.ResetTimer()
	for index := range clients {
		group.Go(func() (err error) {
			for err == nil && startedCount.Add(int64(batchSize)) < int64(b.N+batchSize) {
				err = send(&clients[index], context.Background(), batchSize)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64((readCPUTime(b, pid)-startCPUTime).Microseconds())/float64(b.N), "mds-cpu-µs/op")
	require.NoError(b, profiler.Wait())
}

func BenchmarkCommit(b *testing.B) {
	for _, batchSize := range []int{1, 4, 16} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) { measureRate(b, fullClientCount, batchSize, (*loadClient).commitFiles) })
	}
}

func BenchmarkCreate(b *testing.B) {
	for _, batchSize := range []int{1, 4} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) { measureRate(b, fullClientCount, batchSize, (*loadClient).createFiles) })
	}
}

// BenchmarkLatency has too few clients to saturate the MDS.
func BenchmarkLatency(b *testing.B) {
	b.Run("lookup", func(b *testing.B) { measureRate(b, 1, 1, (*loadClient).lookUpAbsentName) })
	b.Run("commit", func(b *testing.B) { measureRate(b, 1, 1, (*loadClient).commitFiles) })
	b.Run("lookups-and-create", func(b *testing.B) { measureRate(b, 16, 1, (*loadClient).createAfterLookups) })
}
