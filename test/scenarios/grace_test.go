package scenarios

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// replyDropper closes connections to the MDS instead of delivering some replies.
type replyDropper struct {
	mdsAddress string
	// dropIndexes holds the positions of the reads that fail, counted from the start of a recovery.
	dropIndexes  []int64
	isRecovering atomic.Bool
	readCount    atomic.Int64
	dropCount    *atomic.Int64
}

func (d *replyDropper) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil || address != d.mdsAddress {
		return connection, err
	}
	return droppingConnection{Conn: connection, dropper: d}, nil
}

type droppingConnection struct {
	net.Conn
	dropper *replyDropper
}

func (c droppingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if d := c.dropper; err == nil && d.isRecovering.Load() && slices.Contains(d.dropIndexes, d.readCount.Add(1)) {
		d.dropCount.Add(1)
		c.Close()
		return 0, syscall.ECONNRESET
	}
	return count, err
}

// Scenario 11: many clients reclaim while replies are lost.
func TestReclaimStormWithLostRepliesRepairsOnlyUnreclaimedFiles(t *testing.T) {
	t.Parallel()
	for _, hasDeadClient := range []bool{false, true} {
		t.Run(fmt.Sprintf("dead client %t", hasDeadClient), func(t *testing.T) {
			t.Parallel()
			const clientCount, filesPerClient, size = 48, 20, 4 * kibibyte
			// Unless grace ends early, the first case exceeds its timeout.
			options := clustertest.Options{GracePeriod: time.Hour}
			if hasDeadClient {
				options.GracePeriod = 2 * shortLeasePeriod
			}
			c := startCluster(t, options)
			var dropCount atomic.Int64
			var clients []*client.Client
			var openByPath sync.Map
			files, clientByPath := contentByPath{}, map[string]*client.Client{}
			for index := range clientCount {
				// Between them, the clients lose the reply to every step of the recovery.
				dropper := &replyDropper{mdsAddress: c.MDSAddresses()[0], dropCount: &dropCount, dropIndexes: []int64{int64(1 + index%6), int64(3 + index/6)}}
				clients = append(clients, c.NewClient(client.Options{DialContext: dropper.dial, Trace: client.Trace{
					RecoveryStarted: func() { dropper.isRecovering.Store(true) },
				}}))
				for path, content := range generateFiles(fmt.Sprintf("client%d-", index), uint64(index), filesPerClient, size) {
					files[path], clientByPath[path] = content, clients[index]
				}
			}
			c.applyToFiles(files, func(ctx context.Context, path string, content []byte) error {
				file, err := clientByPath[path].Create(ctx, path)
				if err != nil {
					return err
				}
				openByPath.Store(path, file)
				_, err = file.WriteContext(ctx, content)
				return errors.Join(err, file.SyncContext(ctx))
			})
			require.Equal(t, len(files), c.GetStatus().WriteIntentCount)

			liveFiles, expectedRepairs := maps.Clone(files), map[object.FileID]bool{}
			if hasDeadClient {
				clients[0].Abort()
				for path := range files {
					if clientByPath[path] == clients[0] {
						delete(liveFiles, path)
						expectedRepairs[c.getFileID(path)] = true
					}
				}
			}
			c.RestartMDS()
			status := c.WaitUntilVerified()
			require.EqualValues(t, len(liveFiles), status.ReclaimedIntentCount)
			require.EqualValues(t, len(expectedRepairs), status.UnreclaimedIntentCount)
			require.GreaterOrEqual(t, dropCount.Load(), int64(clientCount/2))

			tail := generateData(1, size)
			c.applyToFiles(liveFiles, func(ctx context.Context, path string, _ []byte) error {
				value, _ := openByPath.Load(path)
				_, err := value.(*client.File).WriteContext(ctx, tail)
				return errors.Join(err, value.(*client.File).CloseContext(ctx))
			})
			for path, content := range liveFiles {
				files[path] = slices.Concat(content, tail)
			}
			c.requireIntact(files)
			actualRepairs := map[object.FileID]bool{}
			for _, event := range c.ReadEvents() {
				actualRepairs[event.Object.File] = true
			}
			require.Equal(t, expectedRepairs, actualRepairs, "the files that data servers fenced for a repair")
		})
	}
}

// Scenario 12: a client misses one grace period, and reclaims in the next.
func TestClientThatMissedGraceCannotReclaimOrChooseTheSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{GracePeriod: shortLeasePeriod})
	first := c.NewScriptedClient("first")
	oldOpen := first.CreateFile("file", generateData(1, mebibyte))
	first.Disconnect()
	c.RestartMDS()
	c.WaitUntilVerified()
	require.NoError(t, c.Admin().MoveMirror(c.newContext(), "file", c.FindDataServer(oldOpen.Mirrors[1].Address).Name))
	c.WaitUntilVerified()
	files := contentByPath{"file": generateData(2, mebibyte)}
	second := c.NewScriptedClient("second")
	newOpen := second.CreateFile("file", files["file"])
	// If the stale report counted against the first mirror, these unsaved bytes would win.
	c.WriteMirrors(newOpen.Mirrors[1:], 0, generateData(3, 8*kibibyte))

	c.RestartMDS()
	restartTime := time.Now().UnixNano()
	second.Connect()
	first.Connect()
	require.ErrorIs(t, first.Call(c.newContext(),
		nfs4.Operation{Args: &nfs4.PutRootFHArgs{}}, nfs4.Operation{Args: &nfs4.LookupArgs{Name: "file"}},
		nfs4.Operation{Args: &nfs4.OpenArgs{ShareAccess: nfs4.ShareAccessBoth, Claim: nfs4.ClaimPrevious}, Result: new(nfs4.OpenResult)},
	), nfs4.ErrNoGrace)
	require.Error(t, oldOpen.TryReturnLayout(c.newContext(), oldOpen.Devices[0]))
	require.EqualValues(t, 1, c.GetStatus().RejectedReportCount)
	newOpen.ReclaimOpen()
	second.CompleteReclaim()

	c.WaitUntilVerified()
	c.sendLateWrites(oldOpen)
	c.requireIntact(files)
	require.Positive(t, c.ReadEvents().SelectMatching(func(event harness.Event) bool { return event.TimeNanoseconds > restartTime }).SumCopiedBytes())
}

// Scenario 12: the MDS crashes during grace, after it has acknowledged a report.
func TestReportSurvivesCrashDuringGrace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	files := contentByPath{"reported": generateData(1, mebibyte), "clean": generateData(2, mebibyte)}
	scripted := c.NewScriptedClient("writer")
	reported, clean := scripted.CreateFile("reported", files["reported"]), scripted.CreateFile("clean", files["clean"])
	c.WriteMirrors(reported.Mirrors[:1], 0, generateData(3, 8*kibibyte))

	c.RestartMDS()
	scripted.Connect()
	reported.ReclaimOpen()
	reported.ReportErrorsInGrace(reported.Devices[0])
	c.RestartMDS()
	c.RestartMDS()
	scripted.Connect()
	reported.ReclaimOpen()
	clean.ReclaimOpen()
	scripted.CompleteReclaim()
	reported.Close()
	clean.Close()

	harness.WaitUntil(t, "both intents end", func() bool { return c.GetStatus().WriteIntentCount == 0 })
	c.requireIntact(files)
	require.Empty(t, c.ReadEvents().SelectFile(clean.ID), "repair events of the cleanly reclaimed file")
}

// Only new state prolongs the grace of a Linux host beyond two periods, because it can repeat its reclaims without end.
func TestLinuxGraceLastsAsLongAsItsReclaimProgresses(t *testing.T) {
	t.Parallel()
	const gracePeriod = 8 * time.Second
	c := harness.StartRelayed(t, clustertest.Options{GracePeriod: gracePeriod})
	host := c.NewScriptedLinuxClient("host")
	var files []*harness.ScriptedFile
	for index := range 120 {
		files = append(files, host.OpenFile(fmt.Sprint("file", index)))
	}
	// A failed reclaim shows an early end of grace only if it has come within maxReclaimInterval of the request before it.
	const maxReclaimInterval = 5 * time.Second
	previousRequestTime := time.Now()
	c.RestartMDS()
	host.Connect()
	for _, file := range files {
		requestTime := time.Now()
		err := file.TryReclaimOpen()
		if interval := time.Since(previousRequestTime); interval >= maxReclaimInterval-time.Second {
			t.Skipf("the machine has delayed a reclaim to %v after the previous one", interval)
		}
		require.NoError(t, err)
		previousRequestTime = requestTime
		time.Sleep(2*gracePeriod/100 + time.Millisecond)
	}
	harness.WaitUntil(t, "the grace period has ended despite the repeated reclaims", func() bool {
		return errors.Is(files[0].TryReclaimOpen(), nfs4.ErrBadSession)
	})
}
