package kernel

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	tracingDirectory = "/sys/kernel/tracing"
	tracePath        = tracingDirectory + "/trace"

	// fallbackPattern matches I/O through the metadata server.
	fallbackPattern = `nfs4_(read|write|commit):|pnfs_mds_fallback`
	// lateFallbackPattern matches every fallback of a flush that has already chosen its mirror count.
	lateFallbackPattern = `pnfs_mds_fallback_(pg_init_write|write_)`
	// dataServerErrorPattern matches failed I/O on a data server.
	dataServerErrorPattern = `ff_layout_\w+_error`
	// unknownXIDPattern matches a reply to no call.
	unknownXIDPattern = `xprt_lookup_rqst:`
	// disconnectionPattern matches a connection that the client has given up.
	disconnectionPattern = `xprt_disconnect_force:`
)

// enableTracepoints runs in the guest before it connects. It patches the kernel's
// code, which can hang an emulated guest, and that then counts as a failed boot.
func enableTracepoints() error {
	var reply Reply
	err := SystemCalls{}.RunScript(Request{Path: tracingDirectory, Script: `
		echo 8192 >buffer_size_kb
		echo 'status != 0' >events/sunrpc/xprt_lookup_rqst/filter
		for event in events/sunrpc/xprt_{lookup_rqst,disconnect_force} \
			events/nfs4/*{layout,pnfs,deviceinfo,reclaim,setattr}* events/nfs4/nfs4_{read,write,commit,open_file,close}; do
			echo 1 >"$event/enable"
		done`}, &reply)
	if err == nil && reply.ExitCode != 0 {
		err = fmt.Errorf("enable tracepoints: exit code %d, output:\n%s", reply.ExitCode, reply.Data)
	}
	return err
}

func (g *guest) clearTrace(t *testing.T) {
	t.Helper()
	g.writeFile(t, tracePath, nil)
}

// trace is the guest kernel's NFS events, oldest first.
type trace []string

// readTrace returns the events since the latest mount or clearTrace.
func (g *guest) readTrace(t *testing.T) trace {
	t.Helper()
	return strings.Split(string(g.readFile(t, tracePath)), "\n")
}

// requireDataPath checks that all I/O since the mount or clearTrace took the guest's data path.
func (g *guest) requireDataPath(t *testing.T) {
	t.Helper()
	events := g.readTrace(t)
	if g.version.isRelayed {
		require.NotEmpty(t, events.selectEvents(fallbackPattern))
		require.Empty(t, events.selectEvents(`nfs4_layoutget:|nfs4_pnfs_`))
		return
	}
	require.Empty(t, events.selectMisroutedIO())
}

// selectMisroutedIO returns the I/O of a direct host that has taken the wrong path. A file is relayed from an open with O_RDWR
// that is its only one for writing, until the last such open ends. It then has no direct write, and otherwise no relayed I/O.
func (events trace) selectMisroutedIO() (misrouted trace) {
	getFileID := regexp.MustCompile(` fileid=\S+`).FindString
	isWriteOpen := regexp.MustCompile(`nfs4_open_file: error=0 .* fmode=(READ\|)?WRITE`).MatchString
	isLastWriteClose := regexp.MustCompile(`nfs4_close: .* fmode=(closed|READ) `).MatchString
	isFallback := regexp.MustCompile(fallbackPattern).MatchString
	// isRelayedByFileID has an entry for each file that is open for writing.
	isRelayedByFileID := map[string]bool{}
	for _, event := range events {
		fileID := getFileID(event)
		switch isRelayed, isOpen := isRelayedByFileID[fileID]; {
		case isWriteOpen(event) && !isOpen:
			isRelayedByFileID[fileID] = strings.Contains(event, " fmode=READ|WRITE")
		case isLastWriteClose(event):
			delete(isRelayedByFileID, fileID)
		case isFallback(event) && !isRelayed, strings.Contains(event, "nfs4_pnfs_write:") && isRelayed:
			misrouted = append(misrouted, event)
		}
	}
	return misrouted
}

// selectEvents returns the events that match the regular expression pattern.
func (events trace) selectEvents(pattern string) trace {
	expression := regexp.MustCompile(pattern)
	return slices.DeleteFunc(slices.Clone(events), func(event string) bool { return !expression.MatchString(event) })
}

func TestOnlyFirstReadWriteOpenPermitsRelayedIO(t *testing.T) {
	const (
		openWriteOnly = "nfs4_open_file: error=0 (OK) flags=1 () fmode=WRITE fileid=00:1a:7 fhandle=0x1"
		openReadWrite = "nfs4_open_file: error=0 (OK) flags=2 () fmode=READ|WRITE fileid=00:1a:7 fhandle=0x1"
		closeFile     = "nfs4_close: error=0 (OK) fmode=closed fileid=00:1a:7 fhandle=0x1"
		relayedWrite  = "nfs4_write: error=0 (OK) fileid=00:1a:7 fhandle=0x1"
		directWrite   = "nfs4_pnfs_write: error=0 (OK) fileid=00:1a:7 fhandle=0x1"
	)
	require.Empty(t, trace{openReadWrite, openWriteOnly, relayedWrite, closeFile, openWriteOnly, openReadWrite, directWrite}.selectMisroutedIO())
	for _, events := range []trace{
		{openWriteOnly, openReadWrite, relayedWrite},
		{openReadWrite, closeFile, openWriteOnly, relayedWrite},
		{openReadWrite, directWrite},
	} {
		require.Equal(t, events[len(events)-1:], events.selectMisroutedIO())
	}
}
