// Package ds is the data server (DS). It serves objects to clients over NFSv3,
// and executes the fences and copies that the metadata server (MDS) orders.
package ds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Defaults of Config.
const (
	DefaultMinimumCopyBytesPerSecond = 16 << 20
	DefaultScrubPeriod               = 14 * 24 * time.Hour
)

// MaxSyncInterval is far below the timeout of a probe, which a server with one thread does not answer between syncs.
const MaxSyncInterval = 50 * time.Millisecond

// Config configures a DS.
type Config struct {
	Name          string
	FailureDomain string
	// Directory holds the disk state. Run creates it if necessary.
	Directory string
	// FastDirectory is that of objectstore.Config. It also holds the witness records.
	FastDirectory string
	Key           clusterkey.Key
	// Run closes both listeners.
	NFSListener, ControlListener net.Listener
	// The advertised addresses default to those of the listeners.
	AdvertisedNFSAddress, AdvertisedControlAddress string
	// CapacityBytes limits the store. Zero selects the size of the disk.
	CapacityBytes uint64
	// MinimumCopyBytesPerSecond is the rate that copies get whatever the client
	// latency is. Zero selects the default.
	MinimumCopyBytesPerSecond uint64
	// ScrubPeriod is the longest time in which the scrub should check all stored
	// blocks. Zero selects the default.
	ScrubPeriod time.Duration
	// SyncInterval is objectstore.Config.SyncInterval, and at most MaxSyncInterval.
	SyncInterval time.Duration
	// MaxHostConnectionCount limits the NFS connections of one address. Zero selects the default.
	MaxHostConnectionCount int
	// Announce asks the MDS to connect to the control address. It is called at
	// the start and whenever probes cease. It may be nil.
	Announce func(context.Context, control.Identity) error
	// ExecuteIndirectCall sends a call to the MDS. It may be nil.
	ExecuteIndirectCall func(context.Context, object.IndirectCall) (object.IndirectResult, error)
	// SetMemberAddresses receives control.ProbeRequest.MemberAddresses. It may be nil.
	SetMemberAddresses func([]string)
	// ConfirmWrites sends queries to the MDS. It may be nil.
	ConfirmWrites func(context.Context, []object.WriteQuery) ([]object.WritePosition, error)
	// InterceptConnection gets each NFS connection first. If it returns true, it has served
	// and closed the connection, which was meant for the MDS. It may be nil.
	InterceptConnection func(context.Context, net.Conn, *connlimit.Permit) bool
	// Monitoring receives the server's metrics and readiness. It may be nil.
	Monitoring *monitoring.Endpoint
	// Logger may be nil.
	Logger *slog.Logger
	// FileSystem holds the object store. Nil selects the operating system's.
	// Tests use it to inject disk faults.
	FileSystem vfs.FS
	// ClockSkew is added to the times of writes. Tests use it to simulate a wrong clock.
	ClockSkew time.Duration
}

func (c Config) applyDefaults() Config {
	c.AdvertisedNFSAddress = cmp.Or(c.AdvertisedNFSAddress, c.NFSListener.Addr().String())
	c.AdvertisedControlAddress = cmp.Or(c.AdvertisedControlAddress, c.ControlListener.Addr().String())
	c.MinimumCopyBytesPerSecond = cmp.Or(c.MinimumCopyBytesPerSecond, DefaultMinimumCopyBytesPerSecond)
	c.ScrubPeriod = cmp.Or(c.ScrubPeriod, DefaultScrubPeriod)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	return c
}

func (c Config) checkValues() error {
	switch {
	case c.Name == "" || c.Directory == "":
		return fmt.Errorf("name %q and directory %q must not be empty", c.Name, c.Directory)
	case c.Key.IsZero():
		return errors.New("cluster key is missing")
	case c.ScrubPeriod < 0:
		return fmt.Errorf("scrub period %v is negative", c.ScrubPeriod)
	case c.SyncInterval < 0 || c.SyncInterval > MaxSyncInterval:
		return fmt.Errorf("sync interval %v is not between 0 and %v", c.SyncInterval, MaxSyncInterval)
	}
	for _, text := range []string{c.Name, c.FailureDomain, c.AdvertisedNFSAddress, c.AdvertisedControlAddress} {
		if len(text) > control.MaxTextLength {
			return fmt.Errorf("name or address %q exceeds %d bytes", text, control.MaxTextLength)
		}
	}
	return nil
}

func (c Config) getFileSystem() vfs.FS { return cmp.Or(c.FileSystem, vfs.Default) }
