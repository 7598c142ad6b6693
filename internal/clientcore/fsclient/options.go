package fsclient

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// DefaultMaxUnsavedBytes is the default of Options.MaxUnsavedBytes.
const DefaultMaxUnsavedBytes = 256 << 20

// Options configures a Client. The zero value is usable.
type Options struct {
	// Name identifies the client to the server and to operators. A new client
	// with the name of an old one replaces it, as after a reboot, so running
	// clients need different names. From another address, it must wait for the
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

func (o *Options) setDefaults() {
	if o.Name == "" {
		hostName, _ := os.Hostname() // The suffix alone makes the name unique.
		o.Name = fmt.Sprintf("%s-%d-%s", hostName, os.Getpid(), rand.Text()[:12])
	}
	if o.Credentials == nil {
		o.Credentials = &Credentials{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
		groups, _ := os.Getgroups() // Without them the client only has fewer rights.
		for _, group := range groups {
			o.Credentials.Groups = append(o.Credentials.Groups, uint32(group))
		}
	}
	if o.MaxUnsavedBytes <= 0 {
		o.MaxUnsavedBytes = DefaultMaxUnsavedBytes
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
}

// Credentials are the identity against which the server checks permissions.
// For a user with more than 1,024 groups, the server takes them from its own user database.
type Credentials struct {
	UID, GID uint32
	Groups   []uint32
}

func (c *Credentials) toWire() *rpc.Credential {
	// The server takes exactly rpc.MaxGroupCount groups for a truncated list.
	groups := slices.Clone(c.Groups)
	if len(groups) == rpc.MaxGroupCount {
		groups = append(groups, c.GID)
	} else if len(groups) > rpc.MaxLongGroupCount {
		groups = groups[:rpc.MaxGroupCount]
	}
	return &rpc.Credential{Flavor: rpc.AuthSys, UID: c.UID, GID: c.GID, Groups: groups}
}

type credentialKey struct{}

// WithCredentials returns a context whose calls use credentials. I/O on an open
// file uses the credentials that opened it.
func WithCredentials(ctx context.Context, credentials Credentials) context.Context {
	return context.WithValue(ctx, credentialKey{}, credentials.toWire())
}

// WithCallerFlags adds flags to the credentials of ctx.
func (c *Client) WithCallerFlags(ctx context.Context, flags rpc.CallerFlags) context.Context {
	current := c.getCredential(ctx)
	if current.Flags&flags == flags {
		return ctx
	}
	credential := *current
	credential.Flags |= flags
	return context.WithValue(ctx, credentialKey{}, &credential)
}

func (c *Client) getCredential(ctx context.Context) *rpc.Credential {
	if credential, found := ctx.Value(credentialKey{}).(*rpc.Credential); found {
		return credential
	}
	return c.credential
}

// Trace holds optional callbacks. They run synchronously and concurrently, must
// return quickly, and must not call the client.
type Trace struct {
	// LayoutGranted runs before any I/O under a layout.
	LayoutGranted func(LayoutEvent)
	// LayoutReleased runs after the last write under a layout has ended and
	// before the layout is returned, also if a restart or revocation ended it.
	LayoutReleased func(LayoutEvent)
	// ErrorReportCreated runs when I/O to a mirror fails.
	ErrorReportCreated func(ErrorReport)
	// ErrorReportAcknowledged runs when the metadata server has received a report.
	ErrorReportAcknowledged func(ErrorReport)
	// OpenReclaimed runs for each open file that a restarted server has restored.
	OpenReclaimed func(fileID uint64, isWritable bool)
	// RecoveryStarted runs when the server no longer knows the session.
	RecoveryStarted func()
	// RecoveryFinished runs when the reclaim is complete, before waiting calls continue.
	RecoveryFinished func()
}

// LayoutEvent describes a layout.
type LayoutEvent struct {
	FileID          uint64
	IsWritable      bool
	MirrorAddresses []string
}

// ErrorReport describes failed I/O to one mirror.
type ErrorReport struct {
	FileID         uint64
	MirrorAddress  string
	Offset, Length uint64
	IsWrite        bool
	Err            error
	// DuringGrace is set in an acknowledgment of a report that was part of a
	// reclaim (RFC 9737).
	DuringGrace bool
}
