package kernel

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/verify"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	failedName, cleanName = "failed.bam", "clean.bam"
	// termShift is the position of the term in an epoch.
	termShift = 40
)

// outage is a restart of the metadata server during which a write to one file
// reached only one mirror, while another file was open without an error.
type outage struct {
	*mount
	failedFile, cleanFile guestFile
	// failedMirror refused the write, and healthyMirror has it.
	failedMirror, healthyMirror admin.Mirror
	// oldContent is saved in both files; newContent includes the write.
	oldContent, newContent []byte
	written                <-chan error
}

// runOutage returns once the metadata server runs again. The failed file is opened with extraFlags.
func runOutage(t *testing.T, g *guest, extraFlags int) *outage {
	const writeOffset = 64 * kibibyte
	options := shortLeaseOptions
	options.DataServerCount = 4
	o := &outage{mount: g.mountNewCluster(t, options), oldContent: generateBytes(7, mebibyte)}
	data := generateBytes(8, 4*kibibyte)
	o.newContent = overwriteBytes(o.oldContent, writeOffset, data)
	o.cleanFile = o.createFile(cleanName, o.oldContent)
	o.failedFile = o.openFile(failedName, unix.O_RDWR|unix.O_CREAT|extraFlags)
	require.NoError(t, o.failedFile.WriteAndSync(0, o.oldContent))
	// The first mirror is the default source, so only the report can exclude it.
	mirrors := o.explainFile(failedName).Mirrors
	o.failedMirror, o.healthyMirror = mirrors[0], mirrors[1]
	status, err := o.cluster.Admin().GetStatus(t.Context())
	require.NoError(t, err)

	// A pending LAYOUTCOMMIT keeps Linux from returning the layout, and the error with it, to the dead server.
	require.NoError(t, o.failedFile.Write(0, o.oldContent[:4*kibibyte]))
	require.NoError(t, o.failedFile.SyncData())
	require.NoError(t, o.cluster.KillNode("mds0"))
	refuseWrites(t, o.cluster, status, o.failedMirror)
	// The pause keeps the error from cancelling the write to the healthy mirror.
	require.NoError(t, o.cluster.PauseNode(o.failedMirror.ServerName))
	g.clearTrace(t)
	previousDigest := fenceMirror(t, o.cluster, status, o.healthyMirror, 0).Digest
	o.written = startCall(func() error { return o.failedFile.WriteAndSync(writeOffset, data) })
	// Its reply waits for the metadata server.
	waitUntil(t, "the healthy mirror has the write", func() bool { return fenceMirror(t, o.cluster, status, o.healthyMirror, 0).Digest != previousDigest })
	require.NoError(t, o.cluster.ResumeNode(o.failedMirror.ServerName))
	o.waitForEvent(`ff_layout_write_error`)
	require.NoError(t, o.cluster.StartNode("mds0"))
	return o
}

// refuseWrites fences one mirror against all layouts of the term in status. Its
// server stays healthy, so the metadata server can learn of the error only from the client.
func refuseWrites(t *testing.T, cluster *clustertest.Cluster, status admin.Status, mirror admin.Mirror) {
	fenceMirror(t, cluster, status, mirror, object.Epoch((status.Term+1)<<termShift-1))
}

// fenceMirror returns the status of mirror after a fence at epoch. The epoch zero refuses nothing.
func fenceMirror(t *testing.T, cluster *clustertest.Cluster, status admin.Status, mirror admin.Mirror, epoch object.Epoch) object.Status {
	server := status.DataServers[slices.IndexFunc(status.DataServers, func(server admin.DataServer) bool { return server.Name == mirror.ServerName })]
	connection, err := control.Dial(t.Context(), server.ControlAddress, cluster.Key().ClientTLSConfig())
	require.NoError(t, err)
	defer connection.Close()
	reply, err := connection.Fence(t.Context(), control.FenceRequest{
		Header: control.Header{Term: status.Term, Boot: server.Boot},
		Fences: []object.Fence{{Object: mirror.Object, Epoch: epoch, Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate}},
	})
	require.NoError(t, err)
	return reply.Statuses[0]
}

func (m *mount) waitForEvent(pattern string) {
	m.t.Helper()
	waitUntil(m.t, "the trace matches "+pattern, func() bool { return len(m.guest.readTrace(m.t).selectEvents(pattern)) > 0 })
}

// listRepairEvents returns what the data servers logged about a file.
func (m *mount) listRepairEvents(name string) (fileEvents []eventlog.Event) {
	file := m.explainFile(name).File
	for _, node := range m.cluster.NodesOfKind(localcluster.KindDS) {
		events, err := eventlog.ReadEvents(node.Directory)
		require.NoError(m.t, err)
		fileEvents = append(fileEvents, slices.DeleteFunc(events, func(event eventlog.Event) bool { return event.Object.File != file })...)
	}
	return fileEvents
}

func (m *mount) describeHistory(name string) (lines []string) {
	for _, event := range m.explainFile(name).History {
		lines = append(lines, event.Kind+": "+event.Detail)
	}
	return lines
}

func (o *outage) closeFiles() {
	require.NoError(o.t, o.failedFile.Close())
	require.NoError(o.t, o.cleanFile.Close())
}

func (o *outage) requireCleanFileUntouched() {
	o.requireContent(cleanName, o.oldContent)
	require.Empty(o.t, o.describeHistory(cleanName))
	require.Empty(o.t, o.listRepairEvents(cleanName))
}

func TestErrorDuringOutageIsRepairedFromTheOtherMirror(t *testing.T) {
	runOnVersions(t, []clientVersion{linux612V41, linux612V42}, func(t *testing.T, g *guest) {
		o := runOutage(t, g, 0)
		require.NoError(t, <-o.written)
		o.closeFiles()
		o.requireContent(failedName, o.newContent)
		o.requireCleanFileUntouched()

		anonymousReturn := fmt.Sprintf(`nfs4_layoutreturn: error=0 .*fileid=\S+:%d .*stateid=0:0x`, o.explainFile(failedName).File)
		require.NotEmpty(t, g.readTrace(t).selectEvents(anonymousReturn))
		status := o.waitUntilVerified()
		require.EqualValues(t, 2, status.ReclaimedIntentCount)
		if g.version == linux612V41 {
			// With 4.2 the error leaves earlier, in a LAYOUTERROR on the lost session.
			require.EqualValues(t, 1, status.AcceptedReportCount, "reports in an anonymous LAYOUTRETURN")
		}
		require.Subset(t, o.describeHistory(failedName), []string{
			"evidence: error report on " + o.failedMirror.ServerName,
			"source: " + o.healthyMirror.ServerName,
		})
		require.True(t, slices.ContainsFunc(o.listRepairEvents(failedName), func(event eventlog.Event) bool {
			return event.Kind == eventlog.KindCopyEnd && event.Role == eventlog.RoleTarget && event.Bytes > 0 &&
				event.Object == o.failedMirror.Object && event.PeerObject == o.healthyMirror.Object
		}), "expected a copy from the healthy mirror to the failed one")
	})
}

func TestLostErrorReportStillEndsWithIdenticalMirrors(t *testing.T) {
	runOnVersions(t, []clientVersion{linux61V41, linux61V42}, func(t *testing.T, g *guest) {
		g.runSubtest(t, "client_rewrites", func(t *testing.T, g *guest) {
			o := runOutage(t, g, 0)
			require.NoError(t, <-o.written)
			o.closeFiles()
			o.requireContent(failedName, o.newContent)
			o.requireCleanFileUntouched()
		})
		g.runSubtest(t, "client_closes", func(t *testing.T, g *guest) {
			o := runOutageWithoutRewrite(t, g)
			o.closeFiles()
			o.requireOldOrNewContent()
			o.requireCleanFileUntouched()
		})
		g.runSubtest(t, "client_dies", func(t *testing.T, g *guest) {
			o := runOutageWithoutRewrite(t, g)
			g.kill()
			o.requireOldOrNewContent()
			requireEqualBytes(t, o.oldContent, o.readMirrors(cleanName), cleanName)
		})
	})
}

// runOutageWithoutRewrite returns once the client has reclaimed both files.
// Linux 6.1 does not repeat a failed O_DIRECT write, so the mirrors stay different.
func runOutageWithoutRewrite(t *testing.T, g *guest) *outage {
	o := runOutage(t, g, unix.O_DIRECT)
	require.EqualError(t, <-o.written, io.ErrShortWrite.Error())
	o.waitForStatus("both intents are reclaimed", func(status admin.Status) bool { return status.ReclaimedIntentCount == 2 })
	if g.version == linux61V41 {
		verifier := verify.New(nil, o.cluster.Admin())
		defer verifier.Close()
		result, err := verifier.CheckFile(t.Context(), o.explainFile(failedName).File, nil)
		require.NoError(t, err)
		require.Positive(t, result.DifferingByteCount, "expected a divergence that the server does not know of")
		require.Empty(t, o.describeHistory(failedName))
	}
	return o
}

// requireOldOrNewContent accepts both outcomes of a write that was never confirmed.
func (o *outage) requireOldOrNewContent() {
	content := o.readMirrors(failedName)
	require.True(o.t, slices.Equal(content, o.oldContent) || slices.Equal(content, o.newContent))
}
