package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/ds"
	"github.com/marrick-sequencing/mirrorfs/internal/mds"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/activation"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/gctuning"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/setup"
)

// serverFlags are the flags that the mds and ds commands share.
type serverFlags struct {
	listenerFlags
	directory string
}

func (s *serverFlags) register(flags *pflag.FlagSet, defaultNFSAddress string) {
	flags.StringVar(&s.directory, "directory", "", "keep the server's disk state in `DIRECTORY` (required)")
	s.listenerFlags.register(flags, defaultNFSAddress)
}

func (s *serverFlags) prepare(ctx context.Context, global *globalFlags, logger *slog.Logger) (clusterkey.Key, error) {
	if s.directory == "" {
		return clusterkey.Key{}, errors.New("--directory is required")
	}
	return s.listenerFlags.prepare(ctx, global, logger)
}

// listenerFlags are the flags that the gateway command has too.
type listenerFlags struct {
	nfsAddress             string
	pprofAddress           string
	maxHostConnectionCount uint32
	metricsAddress         string
}

func (s *listenerFlags) register(flags *pflag.FlagSet, defaultNFSAddress string) {
	flags.StringVar(&s.nfsAddress, "nfs-listen", defaultNFSAddress, "serve NFS on `HOST:PORT`")
	flags.Uint32Var(&s.maxHostConnectionCount, "max-host-connections", connlimit.DefaultMaxHostConnectionCount, "`COUNT` of NFS clients that one address may have")
	flags.StringVar(&s.metricsAddress, "metrics-listen", "", "serve /metrics, /healthz and /readyz, without authentication, on `HOST:PORT`")
	flags.StringVar(&s.pprofAddress, "pprof-listen", "", "serve Go profiles, without authentication, on `HOST:PORT`")
}

// prepare loads the key, and starts the pprof listener if there is one.
func (s *listenerFlags) prepare(ctx context.Context, global *globalFlags, logger *slog.Logger) (clusterkey.Key, error) {
	key, err := global.loadServerKey(ctx, logger)
	if err != nil || s.pprofAddress == "" {
		return key, err
	}
	listener, err := listenTCP("--pprof-listen", s.pprofAddress)
	if err != nil {
		return key, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { logger.Error("pprof listener failed", "error", server.Serve(listener)) }()
	return key, nil
}

func listenTCP(flagName, address string) (net.Listener, error) {
	// An empty address would listen on every interface.
	if err := validateAddresses(flagName, []string{address}); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return listener, nil
}

// ignoreShutdown returns nil for the error with which a server ends after SIGINT or SIGTERM.
func ignoreShutdown(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// mdsHeapHeadroom is the allocation between two garbage collections, in bytes; see journal/metadata-speed.md.
const mdsHeapHeadroom = 512 << 20

// tuneMDSProcess prepares the process for the burst of clients that follows a restart; see journal/restart-speed.md.
func tuneMDSProcess(logger *slog.Logger) {
	go func() {
		if err := connlimit.ReserveDescriptors(); err != nil {
			logger.Info("the descriptor table grows on demand", "error", err)
		}
	}()
	// Without cgo the block cache is in the heap too. A small host refuses that much address space.
	const fullHeapBytes = 3 << 30
	if gctuning.RequestHugePages(fullHeapBytes) == nil {
		gctuning.SetMinimumHeadroom(mdsHeapHeadroom)
	} else {
		gctuning.ConfigureHeap(mdsHeapHeadroom, logger)
	}
}

type mdsFlags struct {
	serverFlags
	config       mds.Config
	adminAddress string
	raftAddress  string
	members      []string
	exports      exportFlag
}

func newMDSCommand(global *globalFlags) *cobra.Command {
	var options mdsFlags
	command := &cobra.Command{
		Use:   "mds",
		Short: "Run a metadata server member",
		Long: `Run a metadata server member until SIGINT or SIGTERM.

For three members, give each the same three --member flags. SIGHUP reloads the cluster key.`,
		Example: `  mirrorfs mds --directory /var/lib/mirrorfs/mds --key-file cluster.key \
    --nfs-listen 192.0.2.1:2049 --admin-listen 192.0.2.1:7401`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.selectMember(command.Flags()); err != nil {
				return err
			}
			return options.runServer(command.Context(), global)
		},
	}
	flags, config := command.Flags(), &options.config
	options.register(flags, "127.0.0.1:2049")
	flags.StringVar(&options.adminAddress, "admin-listen", "127.0.0.1:7401", "serve the operator API on `HOST:PORT`")
	flags.StringVar(&options.raftAddress, "raft-listen", "127.0.0.1:7402", "serve the other members on `HOST:PORT`")
	flags.Uint64Var(&config.MemberID, "member-id", 1, "`ID` of this member, from 1; with --member, the default is the member on this host")
	flags.StringArrayVar(&options.members, "member", nil, "`ID=NFS,ADMIN,RAFT[,NAME]`: the HOST:PORT addresses of one member, and its name (default the NFS host); repeat it for every member")
	flags.Uint32Var(&config.MirrorCount, "mirrors", mds.DefaultMirrorCount, "default number of mirrors of a file, 2 or 3")
	options.exports.register(flags)
	registerMDSTimeouts(flags, &config.LeasePeriod, &config.GracePeriod, &config.RecallTimeout, &config.DeadServerTimeout, &config.ExtraMirrorTimeout)
	return command
}

func (f *mdsFlags) runServer(ctx context.Context, global *globalFlags) (err error) {
	config := f.config
	config.Directory, config.Logger = f.directory, global.newLogger()
	tuneMDSProcess(config.Logger)
	config.Exports, config.MaxHostConnectionCount = f.exports.rules, int(f.maxHostConnectionCount)
	if config.Key, err = f.prepare(ctx, global, config.Logger); err != nil {
		return err
	}
	if config.Monitoring, err = startMonitoring(f.metricsAddress, config.Logger); err != nil {
		return err
	}
	if len(config.Members) > 1 {
		if config.RaftListener, err = listenTCP("--raft-listen", f.raftAddress); err != nil {
			return err
		}
	}
	if err := validateAddresses("--nfs-listen", []string{f.nfsAddress}); err != nil {
		return err
	}
	if config.NFSListener, err = activation.Listen(f.nfsAddress); err != nil {
		return fmt.Errorf("--nfs-listen: %w", err)
	}
	// The operator port opens last, because a local cluster takes it as the sign of a start.
	if config.AdminListener, err = listenTCP("--admin-listen", f.adminAddress); err != nil {
		return err
	}
	if len(config.Members) == 0 {
		config.Members = []mds.Member{{
			ID: config.MemberID, Name: setup.GetHost(f.nfsAddress),
			NFSAddress: config.NFSListener.Addr().String(), AdminAddress: config.AdminListener.Addr().String(),
		}}
	}
	return ignoreShutdown(ctx, mds.Run(ctx, config))
}

// dsHeapHeadroom is the allocation between two garbage collections, in bytes; see journal/nightly-speed.md.
const dsHeapHeadroom = 32 << 20

type dsFlags struct {
	serverFlags
	config         ds.Config
	controlAddress string
	disks          diskFlags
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
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runServer(command.Context(), global) },
	}
	flags, config := command.Flags(), &options.config
	options.register(flags, "127.0.0.1:2050")
	options.disks.register(flags)
	flags.StringVar(&options.controlAddress, "control-listen", "127.0.0.1:7403", "serve control calls and copies on `HOST:PORT`")
	flags.StringVar(&config.AdvertisedNFSAddress, "nfs-advertise", "", "`IP:PORT` to which clients connect (default the listening address)")
	flags.StringVar(&config.AdvertisedControlAddress, "control-advertise", "", "`IP:PORT` to which other servers connect (default the listening address)")
	flags.StringVar(&config.Name, "name", "", "`NAME` that is unique in the cluster (default the host name)")
	flags.StringVar(&config.FailureDomain, "failure-domain", "", "`NAME` shared by servers that can fail together (default the server's name)")
	flags.Var((*byteSize)(&config.CapacityBytes), "capacity", "space to use (default that of the disk)")
	config.MinimumCopyBytesPerSecond = ds.DefaultMinimumCopyBytesPerSecond
	flags.Var((*byteSize)(&config.MinimumCopyBytesPerSecond), "minimum-copy-rate", "bytes per second that repair copies get, whatever the client latency")
	flags.DurationVar(&config.ScrubPeriod, "scrub-period", ds.DefaultScrubPeriod, "time in which the scrub checks every stored block")
	flags.DurationVar(&config.SyncInterval, "sync-interval", 0, "least time between two small syncs, for servers that share a disk (default adaptive)")
	return command
}

// applyHostDefaults checks and completes the flags that all disks of a host share.
func (f *dsFlags) applyHostDefaults(global *globalFlags) (err error) {
	if len(global.adminAddresses) == 0 {
		return errors.New("--admin-address is required")
	}
	if err := validateAddresses("--admin-address", global.adminAddresses); err != nil {
		return err
	}
	if len(f.disks.directories) > 0 && f.directory != "" {
		return errors.New("--disk cannot be combined with --directory")
	}
	for _, address := range []*string{&f.nfsAddress, &f.controlAddress} {
		if *address, err = setup.ResolveListenAddress(*address, global.adminAddresses[0]); err != nil {
			return err
		}
	}
	if f.config.Name == "" {
		if f.config.Name, err = os.Hostname(); err != nil {
			return fmt.Errorf("--name is required, because the host name is unknown: %w", err)
		}
	}
	f.config.FailureDomain = cmp.Or(f.config.FailureDomain, f.config.Name)
	return f.disks.validate()
}

func (f *dsFlags) runServer(ctx context.Context, global *globalFlags) (err error) {
	if err := f.applyHostDefaults(global); err != nil {
		return err
	}
	logger := global.newLogger()
	if f.disks.selectedDirectory != "" {
		if err := f.selectDisk(); err != nil {
			return err
		}
		logger = logger.With("disk", f.directory)
	} else if len(f.disks.directories) > 0 {
		return f.disks.superviseDisks(ctx, logger)
	}
	config := f.config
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
	config.Announce = admin.NewClient(admin.ClientConfig{Addresses: global.adminAddresses, TLS: config.Key.ClientTLSConfig()}).Announce
	interceptor := proxy.NewInterceptor(ctx, proxy.Config{Key: config.Key, AdminAddresses: global.adminAddresses, Logger: logger})
	config.InterceptConnection = interceptor.InterceptConnection
	gctuning.ConfigureHeap(dsHeapHeadroom, config.Logger)
	return ignoreShutdown(ctx, ds.Run(ctx, config))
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
