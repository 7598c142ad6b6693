package scenarios

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// unsavedWrites describes what a writer sends to only one mirror.
type unsavedWrites struct {
	// data overwrites the start of the unfenced mirror in count writes, before the revocation if isEarly.
	data    []byte
	count   int
	isEarly bool
	// fencedData overwrites the end of the other mirror.
	fencedData []byte
	// commitsDuringPartition repeats the layout commit while the MDS cannot ask the unfenced mirror for its sequence number.
	commitsDuringPartition bool
}

// loseFencedMirror saves content as "file". Its writer is revoked while the MDS cannot fence one mirror. The other is then lost.
func (c *cluster) loseFencedMirror(newWriter func(name string) *harness.ScriptedClient, content []byte, unsaved unsavedWrites) {
	t := c.t
	listener := c.runPartitionableServer("ds0")
	file := newWriter("writer").CreateFile("file", content)
	unfencedIndex := slices.IndexFunc(c.ExplainFile("file").Mirrors, func(mirror admin.Mirror) bool { return mirror.ServerName == "ds0" })
	require.ErrorIs(t, c.Admin().AcceptUnsavedWrites(c.newContext(), "file"), admin.ErrBadRequest)
	writeUnsaved := func() {
		writers, ctx := errgroup.WithContext(c.newContext())
		for index := range unsaved.count {
			length := len(unsaved.data) / unsaved.count
			writers.Go(func() error {
				return c.TryWriteMirror(ctx, file.Mirrors[unfencedIndex], uint64(index*length), unsaved.data[index*length:][:length])
			})
		}
		require.NoError(t, writers.Wait())
	}

	if len(unsaved.fencedData) > 0 {
		c.WriteMirrors(file.Mirrors[1-unfencedIndex:][:1], uint64(len(content)-len(unsaved.fencedData)), unsaved.fencedData)
	}
	if unsaved.isEarly {
		writeUnsaved()
	}
	listener.setPartition(true, true)
	harness.WaitUntil(t, "the MDS has lost ds0", func() bool { return !c.getServerStatus("ds0").IsOnline })
	if unsaved.commitsDuringPartition {
		// The MDS applies the commit, but acknowledges nothing without ds0, which is one of its two witnesses.
		require.ErrorIs(t, file.TryCommitLayout(c.newContext(), uint64(len(content))), nfs4.ErrDelay)
	}
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	c.waitForSource("file")
	if !unsaved.isEarly {
		writeUnsaved()
	}
	c.destroyDataServer("ds1")
	listener.setPartition(false, false)
	c.addDataServer()
}

func (c *cluster) isBlockedByRevokedWrites() bool {
	return slices.ContainsFunc(c.GetStatus().BlockedRepairs, func(blocked admin.BlockedRepair) bool {
		return strings.Contains(blocked.Reason, "accept-unsaved")
	})
}

func testUndoOfOverwrites(t *testing.T, fileSize, writeCount, writeSize int) {
	for name, isEarly := range map[string]bool{"before the revocation": true, "after the revocation": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			files := contentByPath{"file": generateData(1, fileSize)}
			c.loseFencedMirror(c.NewScriptedClient, files["file"], unsavedWrites{data: generateData(2, writeCount*writeSize), count: writeCount, isEarly: isEarly})
			c.requireIntact(files)
		})
	}
}

func TestSavedDataSurvivesOverwriteOnUnfencedMirror(t *testing.T) {
	t.Parallel()
	testUndoOfOverwrites(t, mebibyte, 1, 8*kibibyte)
}

func TestSavedDataSurvivesManyOverwritesOnUnfencedMirror(t *testing.T) {
	t.Parallel()
	testUndoOfOverwrites(t, mebibyte, 17000, 8)
}

func TestOnlyWritesOnEveryMirrorAreConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	file := c.NewScriptedClient("writer").CreateFile("file", []byte("saved"))
	mirror := c.ExplainFile("file").Mirrors[0]
	require.Equal(t, c.getServerStatus(mirror.ServerName).NFSAddress, file.Mirrors[0].Address)
	handle, err := filehandle.NewSigner(c.Key()).Verify(c.getServerStatus(mirror.ServerName).Store, file.Mirrors[0].Handle)
	require.NoError(t, err)
	requireConfirmedCount := func(writeCount, expected uint64) {
		query := object.WriteQuery{Object: mirror.Object, LastWrite: object.WritePosition{Epoch: handle.Epoch, Count: writeCount}}
		positions, err := c.Admin().ConfirmWrites(c.newContext(), []object.WriteQuery{query, {Object: object.ID{File: math.MaxInt32}}})
		require.NoError(t, err)
		require.Equal(t, expected, positions[0].Count)
	}
	c.WriteMirrors(file.Mirrors[:1], 0, []byte("first"))
	requireConfirmedCount(2, 1)
	c.WriteMirrors(file.Mirrors[1:], 0, []byte("first"))
	requireConfirmedCount(2, 2)

	c.WriteMirrors(file.Mirrors[:1], 0, []byte("later"))
	c.applyToNodes(c.KillNode, mirror.ServerName)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	harness.WaitUntil(t, "the writer is revoked", func() bool { return c.ExplainFile("file").IntentHolder == "" })
	requireConfirmedCount(3, 0)
}

// blockRepairByRevokedWrite is loseFencedMirror with a write that only that mirror has, so no undo gives the baseline.
// A commit has no receipt for the other mirror, so the MDS knows no log position either.
func (c *cluster) blockRepairByRevokedWrite(content []byte) (unsaved []byte) {
	unsaved = generateData(2, 8*kibibyte)
	c.loseFencedMirror(c.NewScriptedClient, content, unsavedWrites{data: unsaved, count: 1, fencedData: []byte("unsaved"), commitsDuringPartition: true})
	c.requireBlockedByRevokedWrites()
	return unsaved
}

func (c *cluster) requireBlockedByRevokedWrites() {
	harness.WaitUntil(c.t, "the repair has ended or is blocked", func() bool {
		return c.isBlockedByRevokedWrites() || c.ExplainFile("file").State == "clean"
	})
	require.True(c.t, c.isBlockedByRevokedWrites())
}

func TestRevokedWritesEnterAFileOnlyWhenOperatorAcceptsThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: time.Hour})
	files := contentByPath{"file": generateData(1, mebibyte)}
	unsaved := c.blockRepairByRevokedWrite(files["file"])
	c.requireUnavailable(files)
	require.NoError(t, c.Admin().AcceptUnsavedWrites(c.newContext(), "file"))
	copy(files["file"], unsaved)
	c.requireIntact(files)
}

// The MDS repeats a fence whose reply it has not stored. Without the list, an undo would remove writes that both mirrors had.
func TestRepeatedFenceListsTheSameWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	file := c.NewScriptedClient("writer").CreateFile("file", []byte("saved"))
	c.WriteMirrors(file.Mirrors, 0, []byte("later"))
	mirror := c.ExplainFile("file").Mirrors[0]
	server, term := c.getServerStatus(mirror.ServerName), c.GetStatus().Term
	connection, err := control.Dial(c.newContext(), server.ControlAddress, c.Key().ClientTLSConfig())
	require.NoError(t, err)
	defer connection.Close()
	listWrites := func(epoch object.Epoch) []object.WriteRecord {
		fence := object.Fence{Object: mirror.Object, Epoch: epoch, Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate, ListsWrites: true}
		reply, err := connection.Fence(c.newContext(), control.FenceRequest{Header: control.Header{Term: term, Boot: server.Boot}, Fences: []object.Fence{fence}})
		require.NoError(t, err)
		return reply.Histories[0].Writes
	}
	writes := listWrites(mirror.Object.Serial + 1<<20)
	require.NotEmpty(t, writes)
	require.Equal(t, writes, listWrites(mirror.Object.Serial+2<<20))
}

// grantEndlessLeases keeps the later read handles of path valid, as on data servers whose clocks have stopped.
func (c *cluster) grantEndlessLeases(path string) {
	status := c.GetStatus()
	lease := object.Lease{Epoch: c.ExplainFile(path).Mirrors[0].Object.Serial, End: math.MaxInt64}
	for _, server := range status.DataServers {
		connection, err := control.Dial(c.newContext(), server.ControlAddress, c.Key().ClientTLSConfig())
		require.NoError(c.t, err)
		_, err = connection.Probe(c.newContext(), control.ProbeRequest{Header: control.Header{Term: status.Term, Boot: server.Boot}, Lease: lease})
		connection.Close()
		require.NoError(c.t, err)
	}
}

// The reader gets no recall, and its layout names a mirror that the MDS cannot fence. No lease protects it.
func TestReadReturnsNoWriteOfARevokedWriter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isWriterFirst, expiresLease, evictsReader bool }{
		"read layout follows the grant":  {isWriterFirst: true},
		"read layout precedes the grant": {},
		"lease expires before the read":  {expiresLease: true},
		// The reader still trusts its lease, as if that had expired while the read was in flight.
		"lease ends unnoticed": {evictsReader: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := clustertest.Options{DataServerCount: 2}
			if test.expiresLease {
				options.LeasePeriod = shortLeasePeriod
			}
			c := startCluster(t, options)
			listenerByAddress := map[string]*partitionedListener{}
			for _, server := range []string{"ds0", "ds1"} {
				listener := c.runPartitionableServer(server)
				listenerByAddress[c.getServerStatus(server).NFSAddress] = listener
			}
			file := c.NewScriptedClient("writer").CreateFile("file", []byte("saved"))
			c.grantEndlessLeases("file")
			if !test.isWriterFirst {
				file.ReturnLayout()
			}
			var dialer harness.Dialer
			var firstAddress atomic.Pointer[string]
			trace := client.Trace{LayoutGranted: func(event client.LayoutEvent) { firstAddress.CompareAndSwap(nil, &event.MirrorAddresses[0]) }}
			reader, err := c.NewClient(client.Options{Name: "reader", DialContext: dialer.DialContext, Trace: trace}).Open(c.newContext(), "file")
			require.NoError(t, err)
			requireSavedContent := func() {
				buffer := make([]byte, len("saved"))
				_, err := reader.ReadAtContext(c.newContext(), buffer, 0)
				require.NoError(t, err)
				require.Equal(t, "saved", string(buffer))
			}
			requireSavedContent()
			file.GetLayout()

			clientCount := c.GetStatus().ClientCount
			dialer.Block(c.MDSAddresses()...)
			if test.evictsReader {
				require.NoError(t, c.Admin().EvictClient(c.newContext(), "reader"))
			}
			if test.expiresLease {
				harness.WaitUntil(t, "the reader's lease has expired", func() bool { return c.GetStatus().ClientCount < clientCount })
			}
			listenerByAddress[*firstAddress.Load()].setPartition(true, true)
			require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
			harness.WaitUntil(t, "the writer is revoked", func() bool { return c.ExplainFile("file").IntentHolder == "" })
			unfenced := slices.DeleteFunc(file.Mirrors, func(mirror harness.Mirror) bool { return mirror.Address != *firstAddress.Load() })
			c.WriteMirrors(unfenced, 0, []byte("later"))
			time.AfterFunc(observationPeriod, func() { dialer.Restore(c.MDSAddresses()...) })
			requireSavedContent()
		})
	}
}

// The next holder of a lost client's lock fetches the attributes before it reads.
func TestAttributesWaitForTheFenceOfALostWriter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	listener := c.runPartitionableServer("ds0")
	file := c.NewScriptedClient("writer").CreateFile("file", generateData(1, kibibyte))
	c.WriteMirrors(file.Mirrors, kibibyte, generateData(2, kibibyte))

	// The fence now lasts until the MDS finds ds0 down.
	listener.setPartition(true, true)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	info, err := c.client.Stat(c.newContext(), "file")
	require.NoError(t, err)
	require.Empty(t, c.ExplainFile("file").IntentHolder)
	require.EqualValues(t, 2*kibibyte, info.Size())
}
