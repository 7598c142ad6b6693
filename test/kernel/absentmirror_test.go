package kernel

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const journalName = "journal"

// openJournal is a file with two mirrors that a guest is writing, in a cluster of four data servers.
type openJournal struct {
	*mount
	file            guestFile
	content         []byte
	writerName      string
	absentServer    string
	survivingServer string
}

func createJournal(t *testing.T, g *guest) *openJournal {
	j := &openJournal{mount: g.mountNewCluster(t, clustertest.Options{DataServerCount: 4}), content: generateBytes(1, 4*kibibyte)}
	j.file = j.createFile(journalName, j.content)
	j.writerName = j.explainFile(journalName).IntentHolder
	mirrors := j.explainFile(journalName).Mirrors
	j.absentServer = mirrors[0].ServerName
	j.survivingServer = mirrors[1].ServerName
	return j
}

func (j *openJournal) killMetadataServer() {
	// A server in maintenance is never declared dead, which would also end the wait.
	require.NoError(j.t, j.cluster.Admin().SetServerState(j.t.Context(), j.absentServer, admin.ServerMaintenance))
	j.applyToNodes(j.cluster.KillNode, "mds0")
}

// appendData saves length bytes with fdatasync, which sends no LAYOUTCOMMIT.
func (j *openJournal) appendData(length int) {
	data := generateBytes(2, length)
	require.NoError(j.t, j.file.Write(len(j.content), data))
	require.NoError(j.t, j.file.SyncData())
	j.content = append(j.content, data...)
}

func (j *openJournal) applyToNodes(action func(name string) error, names ...string) {
	for _, name := range names {
		require.NoError(j.t, action(name))
	}
}

// startRead reads the file on another host. The result is an error unless the content is complete.
func (j *openJournal) startRead() <-chan error {
	reader := j.cluster.NewClient(client.Options{})
	return startCall(func() error {
		ctx, cancel := context.WithTimeout(j.t.Context(), waitTimeout)
		defer cancel()
		actual, err := reader.ReadFile(ctx, journalName)
		if err == nil && !bytes.Equal(actual, j.content) {
			err = fmt.Errorf("read %d bytes that differ from the %d saved ones", len(actual), len(j.content))
		}
		return errors.Join(err, reader.Close())
	})
}

// evictWriter ends the grace period of the dead guest, in which it could still report an interrupted flush.
func (j *openJournal) evictWriter() {
	_, err := j.cluster.RunCommand("evict", j.writerName)
	require.NoError(j.t, err)
}

func TestOnlySurvivorOfTotalCrashServesUnlessItsDiskIsOld(t *testing.T) {
	runOnVersions(t, []clientVersion{linux612V42, linux61V41}, func(t *testing.T, g *guest) {
		g.runSubtest(t, "writer_continues", checkWriterContinuesOnSurvivor)
		g.runSubtest(t, "other_servers_fail", checkWriterContinuesWithoutOtherServers)
		g.runSubtest(t, "writer_dies", checkSurvivorsAfterDeathOfWriter)
	})
}

func checkWriterContinuesOnSurvivor(t *testing.T, g *guest) {
	j := createJournal(t, g)
	j.appendData(4 * kibibyte)
	j.killMetadataServer()
	j.applyToNodes(j.cluster.KillNode, j.absentServer, j.survivingServer)
	j.applyToNodes(j.cluster.StartNode, "mds0", j.survivingServer)
	startTime := time.Now()
	j.appendData(4 * kibibyte)
	t.Logf("the writer continued after %v", time.Since(startTime))
	require.NoError(t, j.file.Close())
	j.applyToNodes(j.cluster.StartNode, j.absentServer)
	j.requireContent(journalName, j.content)
}

func checkWriterContinuesWithoutOtherServers(t *testing.T, g *guest) {
	j := createJournal(t, g)
	otherServers := listServersExcept(j.absentServer, j.survivingServer)
	j.applyToNodes(j.cluster.KillNode, otherServers...)
	j.appendData(4 * kibibyte)
	require.NoError(t, j.file.Close())
	j.applyToNodes(j.cluster.StartNode, otherServers...)
	j.requireContent(journalName, j.content)
}

func listServersExcept(excluded ...string) []string {
	return slices.DeleteFunc([]string{"ds0", "ds1", "ds2", "ds3"}, func(name string) bool { return slices.Contains(excluded, name) })
}

// crashAfterAppend saves length bytes and kills every server. It returns a function that
// takes those bytes from the survivor's disk.
func (j *openJournal) crashAfterAppend(length int) (rollBackSurvivor func()) {
	survivingNode, err := j.cluster.GetNode(j.survivingServer)
	require.NoError(j.t, err)
	imageDirectory := survivingNode.Directory + ".old"
	// A running metadata server would take a slow copy for an outage, and put the saved data on a third server.
	j.applyToNodes(j.cluster.PauseNode, "mds0", survivingNode.Name)
	require.NoError(j.t, os.CopyFS(imageDirectory, os.DirFS(survivingNode.Directory)))
	j.applyToNodes(j.cluster.ResumeNode, survivingNode.Name, "mds0")
	j.appendData(length)
	j.killMetadataServer()
	j.applyToNodes(j.cluster.KillNode, listServersExcept()...)
	return func() {
		require.NoError(j.t, os.RemoveAll(survivingNode.Directory))
		require.NoError(j.t, os.Rename(imageDirectory, survivingNode.Directory))
	}
}

func (j *openJournal) startSurvivors() {
	j.applyToNodes(j.cluster.StartNode, append(listServersExcept(j.absentServer), "mds0")...)
	j.evictWriter()
}

// checkSurvivorsAfterDeathOfWriter kills the guest, which writes to three clusters.
func checkSurvivorsAfterDeathOfWriter(t *testing.T, g *guest) {
	// The metadata server holds a request for a shorter time, so the reader repeats it.
	const observationPeriod = 4 * time.Second
	intact := createJournal(t, g)
	intact.crashAfterAppend(2 * mebibyte)
	var rolledBack []*openJournal
	// Linux sends the first length as a stable WRITE, and the second with a COMMIT.
	for _, length := range []int{4 * kibibyte, 2 * mebibyte} {
		j := createJournal(t, g)
		rollBackSurvivor := j.crashAfterAppend(length)
		rollBackSurvivor()
		rolledBack = append(rolledBack, j)
	}
	g.kill()

	intact.startSurvivors()
	require.NoError(t, <-intact.startRead())
	for _, j := range rolledBack {
		j.startSurvivors()
		result := j.startRead()
		select {
		case err := <-result:
			t.Fatalf("a read ended with error %v, although no reachable mirror holds the saved data", err)
		case <-time.After(observationPeriod):
		}
		j.applyToNodes(j.cluster.StartNode, j.absentServer)
		require.NoError(t, <-result)
	}
}
