package scenarios

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	unsavedWriteCount = 64
	savedFileSize     = mebibyte
)

// divergentWrites describes unsavedWriteCount adjacent writes from offset on, which precede the revocation of their writer.
type divergentWrites struct {
	offset, writeSize        int
	isOnFenced, isOnUnfenced func(index int) bool
}

// openWithRecordedContent returns "file" with a write layout. The MDS has sequence numbers that cover content.
func (c *cluster) openWithRecordedContent(isLinux bool, content []byte) (file *harness.ScriptedFile, writerName string) {
	if isLinux {
		file, _ = c.createLinuxFile()
		c.flushAsLinux(file.Mirrors, string(content))
		require.NoError(c.t, file.TryCommitLayout(c.newContext(), uint64(len(content))))
		return file, "Linux NFSv4.2 writer"
	}
	return c.NewScriptedClient("writer").CreateFile("file", content), "writer"
}

// requireUndoByPosition revokes a writer while the server of one mirror is paused. The writer then overwrites
// and extends that mirror, and the other is lost. The file must return without an operator, with the size
// of the fenced mirror, and exactly the bytes that the other had at the pause.
func (c *cluster) requireUndoByPosition(isLinux bool, writes divergentWrites) {
	saved, unsaved := generateData(1, savedFileSize), generateData(2, unsavedWriteCount*writes.writeSize)
	file, writerName := c.openWithRecordedContent(isLinux, saved)
	expected, expectedSize := slices.Concat(saved, make([]byte, len(unsaved))), len(saved)
	fenced, unfenced := file.Mirrors[:1], file.Mirrors[1:]
	fencedServer, unfencedServer := c.FindDataServer(fenced[0].Address).Name, c.FindDataServer(unfenced[0].Address).Name
	for index := range unsavedWriteCount {
		offset, data := uint64(writes.offset+index*writes.writeSize), unsaved[index*writes.writeSize:][:writes.writeSize]
		if writes.isOnFenced(index) {
			c.WriteMirrors(fenced, offset, data)
			expectedSize = max(expectedSize, int(offset)+len(data))
		}
		if writes.isOnUnfenced(index) {
			c.WriteMirrors(unfenced, offset, data)
			copy(expected[offset:], data)
		}
	}
	// The receipts of this file record a position of both servers that covers those writes.
	c.saveFiles(contentByPath{"other": saved[:1]})
	c.applyToNodes(c.PauseNode, unfencedServer)
	harness.WaitUntil(c.t, "the paused server is offline", func() bool { return !c.getServerStatus(unfencedServer).IsOnline })
	require.NoError(c.t, c.Admin().EvictClient(c.newContext(), writerName))
	c.waitForSource("file")
	c.applyToNodes(c.KillNode, fencedServer)
	c.applyToNodes(c.PauseNode, "mds0")
	c.applyToNodes(c.ResumeNode, unfencedServer)
	for _, offset := range []uint64{0, savedFileSize - 100} {
		c.WriteMirrors(unfenced, offset, generateData(3, savedFileSize/2))
	}
	c.applyToNodes(c.ResumeNode, "mds0")
	c.setServerState(fencedServer, admin.ServerDead)
	c.addDataServer()
	c.requireIntact(contentByPath{"file": expected[:expectedSize]})
}

func testUndoByPosition(t *testing.T, writesByName map[string]divergentWrites) {
	t.Parallel()
	for name, writes := range writesByName {
		for writerName, isLinux := range map[string]bool{"Linux": true, "another client": false} {
			t.Run(name+" of "+writerName, func(t *testing.T) {
				t.Parallel()
				startCluster(t, clustertest.Options{DataServerCount: 2, DeclaresLinuxSync: true}).requireUndoByPosition(isLinux, writes)
			})
		}
	}
}

func selectAllWrites(int) bool { return true }

func TestSavedDataSurvivesDifferentOverwritesOnBothMirrors(t *testing.T) {
	testUndoByPosition(t, map[string]divergentWrites{
		"overwrites": {0, 4 * kibibyte, func(index int) bool { return index == 60 }, func(index int) bool { return index == 0 }},
	})
}

func TestSavedDataSurvivesArbitraryWriteOrder(t *testing.T) {
	testUndoByPosition(t, map[string]divergentWrites{
		"late overwrite":       {0, 4 * kibibyte, func(index int) bool { return index != 2 && index < 50 }, selectAllWrites},
		"early overwrite":      {0, 4 * kibibyte, func(index int) bool { return index < 5 || index == 60 }, selectAllWrites},
		"scattered overwrites": {0, 4 * kibibyte, func(index int) bool { return index%2 == 0 }, selectAllWrites},
		"late appends":         {savedFileSize, 8 * kibibyte, func(index int) bool { return index < 5 || index == 60 }, selectAllWrites},
		"unaligned append":     {savedFileSize, 5000, func(index int) bool { return index != 2 }, selectAllWrites},
	})
}

// getMirrorStatus asks the data server directly. A fence at epoch zero refuses nothing.
func (c *cluster) getMirrorStatus(mirror admin.Mirror) object.Status {
	server := c.getServerStatus(mirror.ServerName)
	connection, err := control.Dial(c.newContext(), server.ControlAddress, c.Key().ClientTLSConfig())
	require.NoError(c.t, err)
	defer connection.Close()
	reply, err := connection.Fence(c.newContext(), control.FenceRequest{
		Header: control.Header{Term: c.GetStatus().Term, Boot: server.Boot},
		Fences: []object.Fence{{Object: mirror.Object, Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate}},
	})
	require.NoError(c.t, err)
	return reply.Statuses[0]
}

// Both mirrors acknowledge a write whose commit is delayed until an undo and the loss of the other mirror have removed it.
func TestRevokedWriterRepeatsAnUndoneWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: time.Hour})
	listener := c.runPartitionableServer("ds0")
	var dialer harness.Dialer
	file, err := c.NewClient(client.Options{Name: "writer", DialContext: dialer.DialContext}).OpenFile(c.newContext(), "file", os.O_CREATE|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	saveData := func(data []byte) error {
		_, err := file.WriteAtContext(t.Context(), data, 0)
		return errors.Join(err, file.SyncContext(t.Context()))
	}
	require.NoError(t, saveData([]byte("first.")))
	mirrorByServer := map[string]admin.Mirror{}
	for _, mirror := range c.ExplainFile("file").Mirrors {
		mirrorByServer[mirror.ServerName] = mirror
	}
	first := c.getMirrorStatus(mirrorByServer["ds1"])
	// These writes stand for further ones of the writer that reach only one mirror.
	writeOneMirror := func(name string) {
		server := c.getServerStatus(name)
		handle := filehandle.Handle{Object: mirrorByServer[name].Object, Epoch: first.WriteEpoch, Boot: server.Boot, Access: filehandle.AccessReadWrite}
		c.WriteMirrors([]harness.Mirror{{Address: server.NFSAddress, Handle: filehandle.NewSigner(c.Key()).Sign(server.Store, handle)}}, 0, []byte(name+name))
	}
	// The next write leaves the last byte of this one, so the undo cannot recognize it as a write of both mirrors.
	writeOneMirror("ds1")
	first = c.getMirrorStatus(mirrorByServer["ds1"])

	dialer.Delay(c.MDSAddresses()...)
	dialer.DelayReplies(c.MDSAddresses()...)
	listener.setPartition(true, true)
	saved := make(chan error, 1)
	go func() { saved <- saveData([]byte("later")) }()
	harness.WaitUntil(t, "ds1 has the write, and the MDS has lost ds0", func() bool {
		return c.getMirrorStatus(mirrorByServer["ds1"]).Digest != first.Digest && !c.getServerStatus("ds0").IsOnline
	})
	writeOneMirror("ds1")
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	c.waitForSource("file")
	writeOneMirror("ds0")
	c.destroyDataServer("ds1")
	listener.setPartition(false, false)
	c.addDataServer()
	c.requireIntact(contentByPath{"file": []byte("first.")})

	dialer.Restore(c.MDSAddresses()...)
	require.NoError(t, <-saved)
	c.requireIntact(contentByPath{"file": []byte("later.")})
}

func (c *cluster) waitForSource(path string) {
	harness.WaitUntil(c.t, "the repair has a source", func() bool {
		return slices.ContainsFunc(c.ExplainFile(path).History, func(event admin.HistoryEvent) bool { return event.Kind == "source" })
	})
}

// A third-party client that states no implementation name gets the profile of the Go client, but sends no receipts.
func TestUndoByPositionNeedsNoImplementationName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := contentByPath{"file": generateData(1, mebibyte)}
	c.loseFencedMirror(c.NewScriptedNativeClient, files["file"], unsavedWrites{data: generateData(2, 8*kibibyte), count: 1, fencedData: []byte("unsaved")})
	c.requireIntact(files)
}
