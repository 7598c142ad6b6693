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
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/ds"
	"github.com/marrick-sequencing/mirrorfs/internal/mds"
)

// serverFlags are the flags that the mds and ds commands share.
type serverFlags struct {
	directory    string
	nfsAddress   string
	pprofAddress string
}

func (s *serverFlags) register(flags *pflag.FlagSet, defaultNFSAddress string) {
	flags.StringVar(&s.directory, "directory", "", "keep the server's disk state in `DIRECTORY` (required)")
	flags.StringVar(&s.nfsAddress, "nfs-listen", defaultNFSAddress, "serve NFS on `HOST:PORT`")
	flags.StringVar(&s.pprofAddress, "pprof-listen", "", "serve Go profiles, without authentication, on `HOST:PORT`")
}

// prepare checks the shared flags, loads the key, and starts the pprof listener if there is one.
func (s *serverFlags) prepare(global *globalFlags, logger *slog.Logger) (clusterkey.Key, error) {
	if s.directory == "" {
		return clusterkey.Key{}, errors.New("--directory is required")
	}
	key, err := global.loadKey()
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

type mdsFlags struct {
	serverFlags
	config       mds.Config
	adminAddress string
	raftAddress  string
	members      []string
}

func newMDSCommand(global *globalFlags) *cobra.Command {
	var options mdsFlags
	command := &cobra.Command{
		Use:   "mds",
		Short: "Run a metadata server member",
		Long: `Run a metadata server member until SIGINT or SIGTERM.

For three members, give each its own --member-id and the same three --member flags.`,
		Example: `  mirrorfs mds --directory /var/lib/mirrorfs/mds --key-file cluster.key \
    --nfs-listen 192.0.2.1:2049 --admin-listen 192.0.2.1:7401`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runServer(command.Context(), global) },
	}
	flags, config := command.Flags(), &options.config
	options.register(flags, "127.0.0.1:2049")
	flags.StringVar(&options.adminAddress, "admin-listen", "127.0.0.1:7401", "serve the operator API on `HOST:PORT`")
	flags.StringVar(&options.raftAddress, "raft-listen", "127.0.0.1:7402", "serve the other members on `HOST:PORT`")
	flags.Uint64Var(&config.MemberID, "member-id", 1, "`ID` of this member, from 1")
	flags.StringArrayVar(&options.members, "member", nil, "`ID=NFS,ADMIN,RAFT`: the HOST:PORT addresses of one member; repeat it for every member")
	flags.Uint32Var(&config.MirrorCount, "mirrors", mds.DefaultMirrorCount, "default number of mirrors of a file, 2 or 3")
	registerMDSTimeouts(flags, &config.LeasePeriod, &config.GracePeriod, &config.RecallTimeout, &config.DeadServerTimeout)
	return command
}

func (f *mdsFlags) runServer(ctx context.Context, global *globalFlags) (err error) {
	config := f.config
	config.Directory, config.Logger = f.directory, global.newLogger()
	if config.Members, err = parseMembers(f.members, config.MemberID); err != nil {
		return err
	}
	if config.Key, err = f.prepare(global, config.Logger); err != nil {
		return err
	}
	if len(config.Members) > 1 {
		if config.RaftListener, err = listenTCP("--raft-listen", f.raftAddress); err != nil {
			return err
		}
	}
	if config.AdminListener, err = listenTCP("--admin-listen", f.adminAddress); err != nil {
		return err
	}
	// The NFS port opens last, because a local cluster takes it as the sign of a start.
	if config.NFSListener, err = listenTCP("--nfs-listen", f.nfsAddress); err != nil {
		return err
	}
	if len(config.Members) == 0 {
		config.Members = []mds.Member{{
			ID: config.MemberID, NFSAddress: config.NFSListener.Addr().String(), AdminAddress: config.AdminListener.Addr().String(),
		}}
	}
	return ignoreShutdown(ctx, mds.Run(ctx, config))
}

func parseMembers(specifications []string, ownID uint64) ([]mds.Member, error) {
	if ownID == 0 {
		return nil, errors.New("--member-id 0, expected 1 or more")
	}
	var members []mds.Member
	hasMember := func(id uint64) bool {
		return slices.ContainsFunc(members, func(member mds.Member) bool { return member.ID == id })
	}
	for _, specification := range specifications {
		idText, addressList, _ := strings.Cut(specification, "=")
		id, err := strconv.ParseUint(idText, 10, 64)
		addresses := strings.Split(addressList, ",")
		if err != nil || id == 0 || hasMember(id) || len(addresses) != 3 {
			return nil, fmt.Errorf("--member %q, expected ID=NFS,ADMIN,RAFT with a unique ID from 1", specification)
		}
		if err := validateAddresses("--member", addresses); err != nil {
			return nil, err
		}
		members = append(members, mds.Member{ID: id, NFSAddress: addresses[0], AdminAddress: addresses[1], RaftAddress: addresses[2]})
	}
	if len(members) > 0 && !hasMember(ownID) {
		return nil, fmt.Errorf("no --member flag has the --member-id %d", ownID)
	}
	return members, nil
}

type dsFlags struct {
	serverFlags
	config         ds.Config
	controlAddress string
}

func newDSCommand(global *globalFlags) *cobra.Command {
	var options dsFlags
	command := &cobra.Command{
		Use:   "ds",
		Short: "Run a data server",
		Long: `Run a data server until SIGINT or SIGTERM.

It announces itself to the metadata server at --admin-address, and serves once it is admitted.`,
		Example: `  mirrorfs ds --directory /srv/mirrorfs --key-file cluster.key --admin-address 192.0.2.1:7401 \
    --nfs-listen 192.0.2.10:2050 --control-listen 192.0.2.10:7403`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runServer(command.Context(), global) },
	}
	flags, config := command.Flags(), &options.config
	options.register(flags, "127.0.0.1:2050")
	flags.StringVar(&options.controlAddress, "control-listen", "127.0.0.1:7403", "serve control calls and copies on `HOST:PORT`")
	flags.StringVar(&config.AdvertisedNFSAddress, "nfs-advertise", "", "`IP:PORT` to which clients connect (default the listening address)")
	flags.StringVar(&config.AdvertisedControlAddress, "control-advertise", "", "`IP:PORT` to which other servers connect (default the listening address)")
	flags.StringVar(&config.Name, "name", "", "`NAME` that is unique in the cluster (default the host name)")
	flags.StringVar(&config.FailureDomain, "failure-domain", "", "`NAME` shared by servers that can fail together (default the server's name)")
	flags.Var((*byteSize)(&config.CapacityBytes), "capacity", "space to use (default that of the disk)")
	config.MinimumCopyBytesPerSecond = ds.DefaultMinimumCopyBytesPerSecond
	flags.Var((*byteSize)(&config.MinimumCopyBytesPerSecond), "minimum-copy-rate", "bytes per second that repair copies get, whatever the client latency")
	flags.DurationVar(&config.ScrubPeriod, "scrub-period", ds.DefaultScrubPeriod, "time in which the scrub checks every stored block")
	return command
}

func (f *dsFlags) runServer(ctx context.Context, global *globalFlags) (err error) {
	config := f.config
	config.Directory, config.Logger = f.directory, global.newLogger()
	if len(global.adminAddresses) == 0 {
		return errors.New("--admin-address is required")
	}
	if err := validateAddresses("--admin-address", global.adminAddresses); err != nil {
		return err
	}
	if config.Name == "" {
		if config.Name, err = os.Hostname(); err != nil {
			return fmt.Errorf("--name is required, because the host name is unknown: %w", err)
		}
	}
	config.FailureDomain = cmp.Or(config.FailureDomain, config.Name)
	if config.Key, err = f.prepare(global, config.Logger); err != nil {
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

func newKeygenCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Create the key of a new cluster",
		Long: `Create the key of a new cluster in FILE, with mode 0600. An existing file is never replaced.

Every server and every operator needs the key. Clients do not.`,
		Example: "  mirrorfs keygen cluster.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := clusterkey.Generate().Save(arguments[0]); err != nil {
				return err
			}
			return global.printLine(command, map[string]string{"key_file": arguments[0]}, "Created the cluster key %s", arguments[0])
		},
	}
}
