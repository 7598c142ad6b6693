package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/mds"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/activation"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/gctuning"
)

// gatewayHeapHeadroom is the allocation between two garbage collections, in bytes.
const gatewayHeapHeadroom = 64 << 20

type gatewayFlags struct {
	listenerFlags
	exports exportFlag
}

func newGatewayCommand(global *globalFlags) *cobra.Command {
	var options gatewayFlags
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Forward NFS clients to the active metadata server",
		Long: `Forward NFS clients to the active metadata server until SIGINT or SIGTERM.

A gateway stores nothing. It joins the packets of many clients, for members whose network limits the packet rate.
Give clients the gateways as --mds-address. The cluster's export rules apply, and --export can only refuse more clients or squash root.`,
		Example: `  mirrorfs gateway --key-file cluster.key --admin-address 192.0.2.1:7401 \
    --nfs-listen 192.0.2.20:2049`,
		Args:   cobra.NoArgs,
		PreRun: ignoreHangups,
		RunE:   func(command *cobra.Command, _ []string) error { return options.runServer(command.Context(), global) },
	}
	options.register(command.Flags(), "127.0.0.1:2049")
	command.Flags().Var(&options.exports, "export", "forward only the clients in `NETWORK[,tls][,insecure][,no-root-squash]`; repeatable; "+
		"the cluster's rules apply too (default all that the cluster admits)")
	return command
}

func (f *gatewayFlags) runServer(ctx context.Context, global *globalFlags) (err error) {
	if len(global.adminAddresses) == 0 {
		return errors.New("--admin-address is required")
	}
	if err := validateAddresses("--admin-address", global.adminAddresses); err != nil {
		return err
	}
	for _, rule := range f.exports.rules {
		if rule.IsReadOnly || rule.Path != "" {
			return fmt.Errorf("--export %s: a gateway cannot enforce ro or path, expected only tls, insecure and no-root-squash; give the cluster that rule with \"mirrorfs export add\"", rule)
		}
	}
	config := mds.GatewayConfig{
		AdminAddresses: global.adminAddresses, Exports: f.exports.rules,
		MaxHostConnectionCount: int(f.maxHostConnectionCount), Logger: global.newLogger(),
	}
	if config.Key, err = f.prepare(ctx, global, config.Logger); err != nil {
		return err
	}
	if config.Monitoring, err = startMonitoring(f.metricsAddress, config.Logger); err != nil {
		return err
	}
	if config.NFSListener, err = activation.Listen(f.nfsAddress); err != nil {
		return fmt.Errorf("--nfs-listen: %w", err)
	}
	gctuning.SetMinimumHeadroom(gatewayHeapHeadroom)
	mds.RunGateway(ctx, config)
	return nil
}
