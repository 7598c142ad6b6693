package kernel

import (
	"context"
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	outputName = "output.bam"

	successfulWritePattern = `nfs4_(pnfs_)?write: error=0`
	// failedWritePattern matches a WRITE or COMMIT that failed or that a recall canceled.
	failedWritePattern = `nfs4_pnfs_(write|commit_ds): error=-`
)

// No subtest calls fsync for the data that another host then reads.
func TestOtherHostReadsWhatCloseHasWritten(t *testing.T) {
	runOnVersions(t, clientVersions, func(t *testing.T, g *guest) {
		// The write-back after an interrupted flush then takes 7 s instead of 35 s.
		g.writeFile(t, "/proc/sys/vm/dirty_expire_centisecs", []byte("600"))
		g.writeFile(t, "/proc/sys/vm/dirty_writeback_centisecs", []byte("100"))
		g.runSubtest(t, "killed", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{})
			content, _ := interruptFlush(m, guestFile.Close, m.cluster.KillNode)
			m.requireContentOnOtherHost(outputName, content)
		})
		g.runSubtest(t, "restarted", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{})
			content, _ := interruptFlush(m, guestFile.Close, m.cluster.Cluster.RestartNode)
			m.requireContentOnOtherHost(outputName, content)
			m.requireContent(outputName, content)
		})
		g.runSubtest(t, "paused_then_mds_restart", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{})
			content, server := interruptFlush(m, guestFile.Close, skipNodeAction)
			m.cluster.RestartNode("mds0")
			m.requireContentOnOtherHost(outputName, content)
			require.NoError(t, m.cluster.ResumeNode(server))
			require.NoError(t, m.cluster.WaitUntilReady(t.Context()))
			m.requireContent(outputName, content)
		})
		g.runSubtest(t, "drained", func(t *testing.T, g *guest) {
			checkCloseDuringDrain(t, g.mountWithoutOptions(t, clustertest.Options{}), unix.O_RDWR)
		})
		g.runSubtest(t, "reclaimed", checkCloseDuringReclaim)
		g.runSubtest(t, "second_writer", func(t *testing.T, g *guest) {
			checkCloseBesideSecondWriter(t, g.mountWithoutOptions(t, clustertest.Options{}), unix.O_RDWR)
		})
	})
}

func TestOtherHostReadsWhatWriteOnlyCloseHasWritten(t *testing.T) {
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		options := "sync"
		if g.version.isRelayed {
			options = defaultMountOptions
		}
		cluster := g.startCluster(t, clustertest.Options{})
		m := g.mountWithOptions(t, cluster, cluster.MDSAddresses()[0], options)
		checkCloseBesideSecondWriter(t, m, unix.O_WRONLY)
		checkCloseDuringDrain(t, m, unix.O_WRONLY)
	})
}

// The guest keeps its default write-back times, on which the end of the barrier depends.
func TestInterruptedFlushDoesNotUndoTruncate(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		const size = 210_859
		m := g.mountWithoutOptions(t, clustertest.Options{})
		var neighbor guestFile
		content, _ := interruptFlush(m, func(file guestFile) error {
			return errors.Join(file.Truncate(size), file.Sync(), file.Close())
		}, func(string) error {
			// A file that turns dirty in a later pass makes 6.1 postpone all but one page for a second period.
			time.Sleep(15 * time.Second)
			neighbor = m.openFile("neighbor", unix.O_WRONLY|unix.O_CREAT)
			return neighbor.Write(0, []byte("x"))
		})
		require.NoError(t, neighbor.Close())
		m.requireContentOnOtherHost(outputName, content[:size])
	})
}

// The file stays open, and the attempts end before the mark's timer does.
func TestPollingForALockEndsTheMark(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		const maxAttemptCount, attemptInterval = 100, 500 * time.Millisecond
		// Only the lock attempts can then write the pages.
		g.suspendWriteBack(t)
		m := g.mountWithoutOptions(t, clustertest.Options{})
		content, _ := interruptFlush(m, guestFile.Close, m.cluster.KillNode)
		countMarks := func() int {
			status, err := m.cluster.Admin().GetStatus(t.Context())
			require.NoError(t, err)
			return status.InterruptedFlushCount
		}
		waitUntil(t, "the file has a mark", func() bool { return countMarks() == 1 })
		polled := m.openFile(outputName, unix.O_RDWR)
		for attemptCount := 0; countMarks() > 0; attemptCount++ {
			require.Less(t, attemptCount, maxAttemptCount, "lock attempts during the mark")
			require.NoError(t, polled.Lock(unix.F_SETLK, unix.F_WRLCK, int64(attemptCount), 1))
			time.Sleep(attemptInterval)
		}
		actual, err := m.cluster.NewClient(client.Options{}).ReadFile(t.Context(), "/"+outputName)
		require.NoError(t, err)
		requireEqualBytes(t, content, actual, outputName+" on another host")
		require.NoError(t, polled.Close())
	})
}

func TestStatusNamesFileWhoseHostDiedBeforeItsWriteBack(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		g.suspendWriteBack(t)
		m := g.mountWithoutOptions(t, shortLeaseOptions)
		interruptFlush(m, guestFile.Close, m.cluster.KillNode)
		g.kill()
		m.waitForStatus("a file has a lost flush", func(status admin.Status) bool { return status.LostFlushCount == 1 })
		output, err := m.cluster.RunCommand("status")
		require.NoError(t, err)
		require.Regexp(t, "/"+outputName+` +\d+ +may be incomplete`, output)
	})
}

func TestCopyWithoutSpaceFailsOrIsComplete(t *testing.T) {
	// The first sync repeats interrupted flushes, and the second one those that were interrupted again.
	const copyScript = `head -c %dM /dev/urandom >/run/source
		copied=()
		while cp /run/source "copy${#copied[@]}" 2>/run/error; do copied+=("copy${#copied[@]}"); done
		sync; sync; echo 3 >/proc/sys/vm/drop_caches
		for name in "${copied[@]}"; do cmp /run/source "$name"; done
		cat /run/error`
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		dataServerError := "Input/output error|"
		if g.version.isRelayed {
			dataServerError = ""
		}
		g.runSubtest(t, "full_cluster", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{DataServerCount: 2, DataServerCapacityBytes: 64 * mebibyte})
			require.Regexp(t, dataServerError+"No space left", m.runScript(fmt.Sprintf(copyScript, 3)))
		})
		g.runSubtest(t, "quota", func(t *testing.T, g *guest) {
			m := g.mountWithoutOptions(t, clustertest.Options{})
			for index := range 6 {
				directory := fmt.Sprint("project", index)
				m.runScript("mkdir " + directory)
				_, err := m.cluster.RunCommand("quota", "set", "/"+directory, "--bytes", "1MiB")
				require.NoError(t, err)
				require.Regexp(t, dataServerError+"quota exceeded", m.runScript("cd "+directory+";"+fmt.Sprintf(copyScript, 12)))
			}
		})
	})
}

// suspendWriteBack keeps pages dirty for an hour. An interval of 0 would wake the flusher as soon as a page is dirty.
func (g *guest) suspendWriteBack(t *testing.T) {
	g.writeFile(t, "/proc/sys/vm/dirty_writeback_centisecs", []byte("360000"))
}

func skipNodeAction(string) error { return nil }

func (g *guest) mountWithoutOptions(t *testing.T, options clustertest.Options) *mount {
	cluster := g.startCluster(t, options)
	return g.mountWithOptions(t, cluster, cluster.MDSAddresses()[0], defaultMountOptions)
}

// interruptFlush writes a file, pauses the server of one mirror, and calls injectFault while flush waits for that server.
func interruptFlush(m *mount, flush func(guestFile) error, injectFault func(server string) error) (content []byte, server string) {
	t := m.t
	content = generateBytes(1, 3*mebibyte)
	file := m.createFile(outputName, generateBytes(2, kibibyte))
	server = m.explainFile(outputName).Mirrors[0].ServerName
	m.guest.clearTrace(t)
	require.NoError(t, file.Write(0, content))
	require.NoError(t, m.cluster.PauseNode(server))
	flushed := startCall(func() error { return flush(file) })
	// On a slow guest, the recall for the paused server cancels the WRITEs before the other mirror has replied.
	waitUntil(t, "a WRITE has ended", func() bool { return len(m.guest.readTrace(t).selectEvents(`nfs4_pnfs_write:`)) > 0 })
	require.NoError(t, injectFault(server))
	require.NoError(t, <-flushed)
	require.NotEmpty(t, m.guest.readTrace(t).selectEvents(failedWritePattern))
	return content, server
}

func (m *mount) waitForWrite() {
	m.t.Helper()
	waitUntil(m.t, "a mirror has a write", func() bool { return len(m.guest.readTrace(m.t).selectEvents(successfulWritePattern)) > 0 })
}

// requireContentOnOtherHost must follow close at once. It also requires that no write follows the read, because
// that write would undo the other host's changes. Linux sends CLOSE only after its last write.
func (m *mount) requireContentOnOtherHost(name string, expected []byte) {
	t := m.t
	t.Helper()
	content, err := m.cluster.NewClient(client.Options{}).ReadFile(t.Context(), path.Join("/", name))
	require.NoError(t, err)
	requireEqualBytes(t, expected, content, name+" on another host")
	writeCount := len(m.guest.readTrace(t).selectEvents(successfulWritePattern))
	waitUntil(t, "Linux sends CLOSE", func() bool { return len(m.guest.readTrace(t).selectEvents(`nfs4_close:`)) > 0 })
	require.Len(t, m.guest.readTrace(t).selectEvents(successfulWritePattern), writeCount, "WRITEs at the CLOSE, against those at the read")
}

func checkCloseDuringDrain(t *testing.T, m *mount, accessMode int) {
	content := generateBytes(1, 24*mebibyte)
	file := m.openFile(outputName, accessMode|unix.O_CREAT)
	m.guest.clearTrace(t)
	closed := startCall(func() error { return errors.Join(file.Write(0, content), file.Close()) })
	m.waitForWrite()
	require.NoError(t, m.cluster.Admin().SetServerState(t.Context(), m.explainFile(outputName).Mirrors[0].ServerName, admin.ServerDraining))
	require.NoError(t, <-closed)
	m.requireContentOnOtherHost(outputName, content)
}

// checkCloseDuringReclaim makes Linux notice an MDS restart, and so discard its layout, during the flush.
func checkCloseDuringReclaim(t *testing.T, g *guest) {
	m := g.mountWithoutOptions(t, clustertest.Options{})
	content := generateBytes(1, 24*mebibyte)
	file := m.createFile(outputName, content[:kibibyte])
	require.NoError(t, file.Write(0, content))
	m.cluster.RestartNode("mds0")
	g.clearTrace(t)
	closed := startCall(file.Close)
	m.waitForWrite()
	_, err := g.call("ReadFile", Request{Path: path.Join(m.directory, "missing")})
	require.ErrorContains(t, err, unix.ENOENT.Error())
	require.NoError(t, <-closed)
	t.Log("interrupted requests:", len(g.readTrace(t).selectEvents(failedWritePattern)))
	m.requireContentOnOtherHost(outputName, content)
}

// checkCloseBesideSecondWriter needs no fault: another client writes to the end of the same file.
func checkCloseBesideSecondWriter(t *testing.T, m *mount, accessMode int) {
	const name, size = "shared.h5", 4 * mebibyte
	content := generateBytes(0, size+1)
	require.NoError(t, m.createFile(name, content).Close())
	other, err := m.cluster.NewClient(client.Options{}).OpenFile(t.Context(), "/"+name, unix.O_RDWR, 0)
	require.NoError(t, err)
	ctx, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	stopped := startCall(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = other.WriteAt(content[size:], size)
			err = errors.Join(err, other.Sync())
		}
		return errors.Join(err, other.Close())
	})

	var expected []byte
	for round := range byte(4) {
		expected = overwriteBytes(content, 0, generateBytes(round+1, size))
		file := m.openFile(name, accessMode)
		m.guest.clearTrace(t)
		require.NoError(t, errors.Join(file.Write(0, expected[:size]), file.Close()))
		m.requireContentOnOtherHost(name, expected)
	}
	stopWriter()
	require.NoError(t, <-stopped)
	m.requireContent(name, expected)
}
