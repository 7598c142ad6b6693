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
	// A direct host relays only the files that it has opened with O_RDWR.
	getFileID := regexp.MustCompile(` fileid=\S+`).FindString
	isMappableByFileID := map[string]bool{}
	for _, event := range events.selectEvents(`nfs4_open_file: .* fmode=READ\|WRITE`) {
		isMappableByFileID[getFileID(event)] = true
	}
	require.Empty(t, slices.DeleteFunc(events.selectEvents(fallbackPattern), func(event string) bool { return isMappableByFileID[getFileID(event)] }))
}

// selectEvents returns the events that match the regular expression pattern.
func (events trace) selectEvents(pattern string) trace {
	expression := regexp.MustCompile(pattern)
	return slices.DeleteFunc(slices.Clone(events), func(event string) bool { return !expression.MatchString(event) })
}
