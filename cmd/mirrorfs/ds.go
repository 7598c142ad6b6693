package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/setup"
	"github.com/marrick-sequencing/mirrorfs/internal/ds"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/addresslist"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/fstab"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/gctuning"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/nodename"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/supervisor"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/watchdog"
)

// dsHeapHeadroom is the allocation between two garbage collections, in bytes; see journal/nightly-speed.md.
const dsHeapHeadroom = 32 << 20

type dsFlags struct {
	serverFlags
	config          ds.Config
	controlAddress  string
	disks           diskFlags
	watchdogTimeout time.Duration
}

func newDSCommand(global *globalFlags) *cobra.Command {
	var options dsFlags
	command := &cobra.Command{
		Use:   "ds",
		Short: "Run a data server",
		Long: `Run a data server until SIGINT or SIGTERM.

It announces itself to the metadata server at --admin-address, and serves once it is admitted.
The host "auto" in a listening address is the address that faces the metadata server.
SIGHUP reloads the cluster key and starts the disks that have stopped.`,
		Example: `  mirrorfs ds --directory /srv/mirrorfs --key-file cluster.key --admin-address 192.0.2.1:7401 \
    --nfs-listen 192.0.2.10:2050 --control-listen 192.0.2.10:7403`,
		Args:   cobra.NoArgs,
		PreRun: ignoreHangups,
		RunE:   func(command *cobra.Command, _ []string) error { return options.runServer(command.Context(), global) },
	}
	flags, config := command.Flags(), &options.config
	options.register(flags, "127.0.0.1:2050")
	options.disks.register(flags)
	flags.StringVar(&options.controlAddress, "control-listen", "127.0.0.1:7403", "serve control calls and copies on `HOST:PORT`")
	flags.StringVar(&config.AdvertisedNFSAddress, "nfs-advertise", "", "`IP:PORT` to which clients connect (default the listening address)")
	flags.StringVar(&config.AdvertisedControlAddress, "control-advertise", "", "`IP:PORT` to which other servers connect (default the listening address)")
	flags.StringVar(&config.Name, "name", "", "`NAME` that is unique in the cluster (default the host name)")
	flags.StringVar(&config.FailureDomain, "failure-domain", "", "`NAME` shared by servers that can fail together (default the server's name)")
	flags.StringVar(&config.FastDirectory, "fast-directory", "", "existing `DIRECTORY` on an SSD for the index and small writes, which all disks of a host may share")
	flags.Var((*byteSize)(&config.CapacityBytes), "capacity", "space to use (default that of the disk)")
	config.MinimumCopyBytesPerSecond = ds.DefaultMinimumCopyBytesPerSecond
	flags.Var((*byteSize)(&config.MinimumCopyBytesPerSecond), "minimum-copy-rate", "bytes per second that repair copies get, whatever the client latency")
	flags.DurationVar(&config.ScrubPeriod, "scrub-period", ds.DefaultScrubPeriod, "time in which the scrub checks every stored block")
	flags.DurationVar(&config.SyncInterval, "sync-interval", 0, "least time between two small syncs, for servers that share a disk (default adaptive)")
	flags.DurationVar(&options.watchdogTimeout, "watchdog-timeout", 0, "time after which a process that does not run is killed (default never)")
	return command
}

// applyHostDefaults checks and completes the flags that all disks of a host share.
func (f *dsFlags) applyHostDefaults(global *globalFlags) error {
	if err := f.applyIdentityDefaults(global, &f.nfsAddress, &f.controlAddress); err != nil {
		return err
	}
	if len(f.disks.directories) > 0 && f.directory != "" {
		return errors.New("--disk cannot be combined with --directory")
	}
	return cmp.Or(f.disks.validate(), f.checkPortRanges())
}

// applyIdentityDefaults completes the names and the addresses that a server announces.
func (f *dsFlags) applyIdentityDefaults(global *globalFlags, listenAddresses ...*string) (err error) {
	if len(global.adminAddresses) == 0 {
		return errors.New("--admin-address is required")
	}
	if err := validateAddresses("--admin-address", global.adminAddresses); err != nil {
		return err
	}
	for _, address := range listenAddresses {
		if *address, err = setup.ResolveListenAddress(*address, global.adminAddresses); err != nil {
			return err
		}
	}
	f.config.Name, f.config.FailureDomain = nodename.Clean(f.config.Name), nodename.Clean(f.config.FailureDomain)
	if f.config.Name == "" {
		if f.config.Name, err = os.Hostname(); err != nil {
			return fmt.Errorf("--name is required, because the host name is unknown: %w", err)
		}
	}
	f.config.FailureDomain = cmp.Or(f.config.FailureDomain, f.config.Name)
	return nil
}

func (f *dsFlags) runServer(ctx context.Context, global *globalFlags) error {
	if len(f.disks.directories) > 0 && f.disks.selectedDirectory == "" {
		if err := f.applyHostDefaults(global); err != nil {
			return err
		}
		return f.disks.superviseDisks(ctx, global.newLogger())
	}
	if err := f.completeConfig(ctx, global); err != nil {
		if f.disks.selectedDirectory != "" {
			err = fmt.Errorf("disk %s is %w: %w", f.disks.selectedDirectory, supervisor.ErrNotReady, err)
		}
		return err
	}
	gctuning.ConfigureHeap(dsHeapHeadroom, f.config.Logger)
	return ignoreShutdown(ctx, ds.Run(ctx, f.config))
}

// completeConfig acquires all that the server of one store needs from its host. It does not open the store.
func (f *dsFlags) completeConfig(ctx context.Context, global *globalFlags) (err error) {
	if err := f.applyHostDefaults(global); err != nil {
		return err
	}
	if f.config.FastDirectory != "" {
		if err := fstab.CheckMounted(f.config.FastDirectory); err != nil {
			return err
		}
	}
	logger := global.newLogger()
	if f.disks.selectedDirectory != "" {
		if err := f.selectDisk(); err != nil {
			return err
		}
		logger = logger.With("disk", f.directory)
	}
	if f.watchdogTimeout != 0 {
		if err := watchdog.Start(f.watchdogTimeout); err != nil {
			return fmt.Errorf("--watchdog-timeout: %w", err)
		}
	}
	config := &f.config
	config.Directory, config.Logger, config.MaxHostConnectionCount = f.directory, logger, int(f.maxHostConnectionCount)
	if config.Key, err = f.prepare(ctx, global, config.Logger); err != nil {
		return err
	}
	if config.Monitoring, err = startMonitoring(f.metricsAddress, config.Logger); err != nil {
		return err
	}
	if config.ControlListener, err = listenAndAdvertise("--control", f.controlAddress, &config.AdvertisedControlAddress); err != nil {
		return err
	}
	// The NFS port opens last, because a local cluster takes it as the sign of a start.
	if config.NFSListener, err = listenAndAdvertise("--nfs", f.nfsAddress, &config.AdvertisedNFSAddress); err != nil {
		return err
	}
	members := addresslist.New(global.adminAddresses)
	config.SetMemberAddresses = members.SetLearned
	adminConfig := admin.ClientConfig{AddressList: members, TLS: config.Key.ClientTLSConfig()}
	config.Announce = admin.NewClient(adminConfig).Announce
	config.ConfirmWrites = admin.NewClient(adminConfig).ConfirmWrites
	config.ExecuteIndirectCall = admin.NewIndirectCallClient(adminConfig).ExecuteIndirectCall
	interceptor := proxy.NewInterceptor(ctx, proxy.Config{Key: config.Key, AdminAddresses: members, Logger: logger})
	config.InterceptConnection = interceptor.InterceptConnection
	return nil
}

// listenAndAdvertise sets an empty advertisedAddress to the listener's address.
func listenAndAdvertise(flagPrefix, address string, advertisedAddress *string) (net.Listener, error) {
	listener, err := listenTCP(flagPrefix+"-listen", address)
	if err != nil {
		return nil, err
	}
	*advertisedAddress = cmp.Or(*advertisedAddress, listener.Addr().String())
	if parsed, err := netip.ParseAddrPort(*advertisedAddress); err != nil || parsed.Addr().IsUnspecified() {
		listener.Close()
		return nil, fmt.Errorf("other hosts cannot connect to %s: pass %s-advertise IP:PORT", *advertisedAddress, flagPrefix)
	}
	return listener, nil
}
