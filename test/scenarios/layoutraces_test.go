package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// callOnFile sends operation for the file with the given name in the root directory.
func (c *cluster) callOnFile(scripted *harness.ScriptedClient, name string, operation nfs4.Operation) error {
	return scripted.Call(c.newContext(),
		nfs4.Operation{Args: &nfs4.PutRootFHArgs{}}, nfs4.Operation{Args: &nfs4.LookupArgs{Name: name}}, operation)
}

// requestAttributes returns the size, the change attribute and the mtime of the named file.
func (c *cluster) requestAttributes(scripted *harness.ScriptedClient, name string) (nfs4.Attributes, error) {
	var result nfs4.GetAttrResult
	args := &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrChange, nfs4.AttrTimeModify)}
	err := c.callOnFile(scripted, name, nfs4.Operation{Args: args, Result: &result})
	return result.Attributes, err
}

// A client that reports two server faults on one mirror gets layouts without that server.
func TestAccessErrorDoesNotCountAgainstServer(t *testing.T) {
	t.Parallel()
	for status, isServerKept := range map[nfs4.Status]bool{nfs4.ErrAccess: true, nfs4.ErrIO: false} {
		t.Run(status.Error(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{RecallTimeout: time.Hour})
			scripted := c.NewScriptedClient("writer")
			file := scripted.CreateFile("file", generateData(1, 8*kibibyte))
			device := file.Devices[1]
			for range 2 {
				require.NoError(t, c.callOnFile(scripted, "file", nfs4.Operation{Args: &nfs4.LayoutErrorArgs{
					Length: nfs4.LengthToEOF, Errors: []nfs4.DeviceError{{DeviceID: device, Status: status, Opcode: nfs4.OpWrite}},
				}}))
			}
			file.ReturnLayout()
			c.WaitUntilVerified()
			file.GetLayout()
			require.Equal(t, isServerKept, slices.Contains(file.Devices, device), "the new layout lists the reported server")
		})
	}
}

func TestLayoutCommitFromBeforeRestartIsHonored(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	content := generateData(1, 8*kibibyte)
	scripted := c.NewScriptedClient("writer")
	file := scripted.CreateFile("file", content[:1000])
	c.WriteMirrors(file.Mirrors, 1000, content[1000:])
	c.RestartMDS()
	scripted.Connect()
	file.ReclaimOpen()
	scripted.CompleteReclaim()

	require.NoError(t, file.TryCommitLayout(c.newContext(), uint64(len(content))), "commit with the stateid from before the restart")
	require.EqualValues(t, len(content), c.ExplainFile("file").Size)
	file.Close()
	c.requireIntact(contentByPath{"file": content})
}

func TestTruncateWaitsForLayoutOfItsCaller(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{RecallTimeout: time.Hour})
	content := generateData(1, 8*kibibyte)
	scripted := c.NewScriptedClient("writer")
	file := scripted.CreateFile("file", content)
	truncateFile := func() error {
		args := &nfs4.SetAttrArgs{Attributes: nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrSize), Size: 1000}}
		return c.callOnFile(scripted, "file", nfs4.Operation{Args: args, Result: new(nfs4.SetAttrResult)})
	}

	require.ErrorIs(t, truncateFile(), nfs4.ErrDelay, "truncate while its caller holds a layout")
	file.ReturnLayout()
	require.NoError(t, truncateFile())
	c.requireIntact(contentByPath{"file": content[:1000]})
	c.sendLateWrites(file)
}

// The mirrors are identical and the last reclaim is clean, so only the report can cause the repair.
func TestReportInRefusedRequestSurvivesRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	files := contentByPath{"file": generateData(1, 8*kibibyte)}
	scripted := c.NewScriptedClient("writer")
	file := scripted.CreateFile("file", files["file"])
	c.RestartMDS()
	scripted.Connect()
	require.ErrorIs(t, file.TryReturnLayout(c.newContext(), file.Devices[1]), nfs4.ErrGrace)

	c.RestartMDS()
	scripted.Connect()
	file.ReclaimOpen()
	scripted.CompleteReclaim()
	file.Close()
	harness.WaitUntil(t, "the intent ends", func() bool { return c.GetStatus().WriteIntentCount == 0 })
	c.requireIntact(files)
	require.NotEmpty(t, c.ReadEvents().SelectKind(eventlog.KindRepairFence), "repair fences for the refused report")
}

func TestPendingRepairBlocksGrantsButNoCommitOrReturn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{RecallTimeout: time.Hour})
	content := generateData(1, 8*kibibyte)
	file := c.NewScriptedClient("writer").CreateFile("file", content[:1000])
	c.WriteMirrors(file.Mirrors, 1000, content[1000:])
	file.ReportErrors(file.Devices[1])
	waiter := c.NewScriptedClient("waiter").OpenFile("file")
	require.Error(t, waiter.TryGetLayout())

	require.NoError(t, file.TryCommitLayout(c.newContext(), uint64(len(content))), "commit while a repair waits")
	file.ReturnLayout()
	waiter.GetLayout()
	waiter.ReturnLayout()
	c.requireIntact(contentByPath{"file": content})
}

func TestChangeOfDesignatedMirrorInvalidatesReaderAndKeepsModifyTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{RecallTimeout: time.Hour})
	files := contentByPath{"file": generateData(1, 8*kibibyte)}
	writer, reader := c.NewScriptedClient("writer"), c.NewScriptedClient("reader")
	file := writer.CreateFile("file", files["file"])
	readFile := reader.OpenFile("file")
	readFile.GetReadLayout()
	require.Len(t, readFile.Mirrors, 1, "mirrors in a read layout of a file with an intent")
	before, err := c.requestAttributes(reader, "file")
	require.NoError(t, err)

	server := c.FindDataServer(readFile.Mirrors[0].Address).Name
	c.applyToNodes(c.KillNode, server)
	harness.WaitUntil(t, server+" is offline", func() bool { return !c.getServerStatus(server).IsOnline })
	c.requireReadable(files)
	_, err = c.requestAttributes(reader, "file")
	require.ErrorIs(t, err, nfs4.ErrDelay, "attributes under a layout of the former mirror")

	readFile.ReturnLayout()
	after, err := c.requestAttributes(reader, "file")
	require.NoError(t, err)
	require.Greater(t, after.Change, before.Change, "change attribute after the designated mirror changed")
	require.Equal(t, before.TimeModify, after.TimeModify)
	file.ReturnLayout()
}
