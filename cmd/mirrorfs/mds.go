package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/dashboard"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/setup"
	"github.com/marrick-sequencing/mirrorfs/internal/mds"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/activation"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/gctuning"
)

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
	// hasRaftFlag means that raftAddress overrides the address in the entry of this member.
	hasRaftFlag bool
	members     []string
	exports     exportFlag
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
		Args:   cobra.NoArgs,
		PreRun: ignoreHangups,
		RunE: func(command *cobra.Command, _ []string) error {
			options.hasRaftFlag = command.Flags().Changed("raft-listen")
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
	options.exports.register(flags, "loopback only")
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
	if err := f.openRaftPort(&config); err != nil {
		return err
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
			NFSAddress: config.NFSListener.Addr().String(), AdminAddress: config.AdminListener.Addr().String(), RaftAddress: f.raftAddress,
		}}
	}
	// A member that does not lead forwards these calls.
	operator := admin.NewClient(admin.ClientConfig{Addresses: []string{config.AdminListener.Addr().String()}, TLS: config.Key.ClientTLSConfig()})
	defer operator.Close()
	config.History = dashboard.NewRecorder(operator, filepath.Join(f.directory, "history.json"), config.Logger)
	config.CheckRaftAddress = func(address string) error {
		listener, err := f.listenForPeers(address)
		if err != nil {
			return err
		}
		return listener.Close()
	}
	return ignoreShutdown(ctx, f.runMember(ctx, config))
}
