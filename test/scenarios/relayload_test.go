package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// statelessHost has no opens and no layouts.
type statelessHost struct{}

func (statelessHost) RecallLayout(nfs4.FileHandle, nfs4.StateID) nfs4.Status {
	return nfs4.ErrNoMatchingLayout
}
func (statelessHost) BeginRecovery()                                      {}
func (statelessHost) EndRecovery()                                        {}
func (statelessHost) Reclaim(context.Context, *nfs4client.Recovery) error { return nil }
func (statelessHost) Reopen(context.Context, *nfs4client.Recovery) error  { return nil }

func startRelayedSession(t *testing.T, c *harness.Cluster, hostname string) *nfs4client.Session {
	session := nfs4client.NewSession(nfs4client.Config{
		Addresses: c.MDSAddresses(), OwnerID: "Linux NFSv4.2 " + hostname,
		Credential:  &rpc.Credential{Flavor: rpc.AuthSys, UID: uint32(os.Geteuid())},
		DialContext: new(net.Dialer).DialContext, State: statelessHost{}, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(session.Close)
	_, err := session.Start(harness.NewContext(t))
	require.NoError(t, err)
	return session
}

func readPeakResidentBytes(t *testing.T, c *harness.Cluster, nodeName string) int {
	node, err := c.GetNodeStatus(nodeName)
	require.NoError(t, err)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibyteCount int
	_, err = fmt.Sscan(field, &kibibyteCount)
	require.NoError(t, err)
	return kibibyteCount * kibibyte
}

// The hosts keep 1.5 GiB of requests outstanding.
func TestRelayHasBoundedMemoryAndStarvesNoClient(t *testing.T) {
	const hostCount, requestCount, maxResidentBytes = 32, 48, 1024 * mebibyte
	data := generateData(1, mebibyte)
	for name, addOperation := range map[string]func(*nfs4client.Compound){
		"writes": func(compound *nfs4client.Compound) { compound.Add(&nfs4.WriteArgs{Data: data}, new(nfs4.WriteResult)) },
		"reads": func(compound *nfs4client.Compound) {
			compound.Add(&nfs4.ReadArgs{Count: mebibyte}, new(nfs4.ReadResult))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := harness.StartRelayed(t, clustertest.Options{})
			other := c.NewClient(client.Options{})
			ctx, stopLoad := context.WithCancel(t.Context())
			defer stopLoad()
			var load errgroup.Group
			started := make(chan struct{})
			var replyCounts [hostCount]atomic.Int64
			for index := range hostCount {
				hostname := fmt.Sprint("host", index)
				require.NoError(t, other.WriteFile(ctx, hostname, data, 0o644))
				attributes, err := other.Resolve(ctx, hostname)
				require.NoError(t, err)
				session := startRelayedSession(t, c, hostname)
				request := nfs4client.Request{Build: func(compound *nfs4client.Compound) {
					compound.Add(&nfs4.PutFHArgs{FileHandle: nfs4.FileHandle(attributes.Handle)}, nil)
					addOperation(compound)
				}}
				for range requestCount {
					load.Go(func() (err error) {
						for <-started; err == nil; replyCounts[index].Add(1) {
							err = session.Call(ctx, request)
						}
						return err
					})
				}
			}
			close(started)
			startTime := time.Now()

			var longestDuration time.Duration
			for index := range hostCount {
				previousCount, writeStartTime := replyCounts[index].Load(), time.Now()
				require.NoError(t, other.WriteFile(harness.NewContext(t), fmt.Sprint("other", index), data[:kibibyte], 0o644))
				longestDuration = max(longestDuration, time.Since(writeStartTime))
				harness.WaitUntil(t, fmt.Sprintf("host %d gets a further reply", index), func() bool { return replyCounts[index].Load() > previousCount })
			}
			stopLoad()
			require.ErrorIs(t, load.Wait(), context.Canceled)
			residentBytes := readPeakResidentBytes(t, c, "mds0")
			t.Logf("MDS memory %d MiB; longest saved file of another client %s; %d replies to one host in %s",
				residentBytes/mebibyte, longestDuration, replyCounts[0].Load(), time.Since(startTime))
			require.Less(t, residentBytes, maxResidentBytes)
		})
	}
}

// The queued WRITEs of a stream finish in any order, so its tail almost always has a hole.
func TestRelayedStreamStarvesNoOtherWriterOfItsFile(t *testing.T) {
	t.Parallel()
	const requestCount, writeSize = 48, 4 * kibibyte
	c := harness.StartRelayed(t, clustertest.Options{})
	other := c.NewScriptedClient("other").OpenFile("output")
	reader := c.NewClient(client.Options{})
	attributes, err := reader.Resolve(t.Context(), "output")
	require.NoError(t, err)
	session, data := startRelayedSession(t, c, "host"), bytes.Repeat([]byte("x"), writeSize)
	var stream errgroup.Group
	var endOffset atomic.Uint64
	var isStopping atomic.Bool
	for range requestCount {
		stream.Go(func() (err error) {
			for err == nil && !isStopping.Load() {
				offset := endOffset.Add(writeSize) - writeSize
				err = session.Call(t.Context(), nfs4client.Request{Build: func(compound *nfs4client.Compound) {
					compound.Add(&nfs4.PutFHArgs{FileHandle: nfs4.FileHandle(attributes.Handle)}, nil)
					compound.Add(&nfs4.WriteArgs{Offset: offset, Data: data}, new(nfs4.WriteResult))
				}})
			}
			return err
		})
	}
	for range 3 {
		startOffset := endOffset.Load()
		harness.WaitUntil(t, "the stream advances", func() bool { return endOffset.Load() > startOffset+2*requestCount*writeSize })
		requireSuccessWithoutLongWait(t, other.TryGetLayout)
		content, err := reader.ReadFile(harness.NewContext(t), "output")
		require.NoError(t, err)
		require.Zero(t, bytes.Count(content, []byte{0}), "zeros among %d bytes", len(content))
		other.ReturnLayout()
	}
	isStopping.Store(true)
	require.NoError(t, stream.Wait())
	c.RequireMirrors(other.ID, bytes.Repeat([]byte("x"), int(endOffset.Load())))
}
