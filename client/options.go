package client

import (
	"context"
	"log/slog"
	"net"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// DefaultMaxUnsavedBytes is the default of Options.MaxUnsavedBytes: 256 MiB.
const DefaultMaxUnsavedBytes = fsclient.DefaultMaxUnsavedBytes

// Options configures a Client. The zero value is usable.
type Options struct {
	// Name identifies the client to the server and to operators. A new client
	// with the name of an old one replaces it, as after a reboot, so running
	// clients need different names: the old one loses its locks, and continues
	// under a unique name. From another address, the new one must wait for the
	// old one's lease to end. The default is unique.
	Name string
	// Credentials apply to calls without WithCredentials. The default is the
	// identity of the process.
	Credentials *Credentials
	// CertificateFile is the path of a file from mirrorfs host add. With it, every
	// connection uses mutual TLS. Each new connection reads the file again.
	CertificateFile string
	// DialContext opens the connections to metadata and data servers. The default
	// reaches a metadata server from a privileged port if the process may bind one.
	// Another host admits any other port only with the export option insecure.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// MaxUnsavedBytes bounds the memory of writes that are not yet saved. At the
	// bound, writers wait. Each concurrent writer can exceed it by 1 MiB. An atomic append
	// cannot be split, so a bound below 128 MiB can also be exceeded by one of those.
	MaxUnsavedBytes int64
	// CachesDirectories lets Lookup, GetAttributes, ReadDirPage and a read-only OpenHandle
	// answer without a request, from a cache of at most 128 MiB that the server keeps exact. It
	// suits an adapter that walks paths one name at a time. If this client is then
	// cut off, other clients' changes of what it has cached wait for up to 100 ms.
	CachesDirectories bool
	// Trace observes layouts and recovery.
	Trace Trace
	// Logger receives failures that the client recovers from. The default discards them.
	Logger *slog.Logger
}

// Credentials are the identity against which the server checks permissions.
// For a user with more than 1,024 groups, the server takes them from its own user database.
//
//	UID, GID uint32
//	Groups   []uint32
type Credentials = fsclient.Credentials

// IDRange is Count user or group IDs from First on.
type IDRange = fsclient.IDRange

// Trace holds optional callbacks. They run synchronously and concurrently, must
// return quickly, and must not call the client.
//
//   - LayoutGranted(LayoutEvent) runs before any I/O under a layout.
//   - LayoutReleased(LayoutEvent) runs after the last write under a layout has ended
//     and before the layout is returned, also if a restart or revocation ended it.
//   - ErrorReportCreated(ErrorReport) runs when I/O to a mirror fails.
//   - ErrorReportAcknowledged(ErrorReport) runs when the metadata server has received a report.
//   - OpenReclaimed(fileID uint64, isWritable bool) runs for each open file that a
//     restarted server has restored.
//   - RecoveryStarted() runs when the server no longer knows the session.
//   - RecoveryFinished() runs when the reclaim is complete, before waiting calls continue.
type Trace = fsclient.Trace

// LayoutEvent describes a layout.
//
//	FileID          uint64
//	IsWritable      bool
//	MirrorAddresses []string
type LayoutEvent = fsclient.LayoutEvent

// ErrorReport describes failed I/O to one mirror.
//
//	FileID         uint64
//	MirrorAddress  string
//	Offset, Length uint64
//	IsWrite        bool
//	Err            error
//	DuringGrace    bool // Set in the acknowledgment of a reclaim's report (RFC 9737)
type ErrorReport = fsclient.ErrorReport
