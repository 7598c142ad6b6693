package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds"
)

func newWitnessCommand(global *globalFlags) *cobra.Command {
	var options dsFlags
	command := &cobra.Command{
		Use:   "witness",
		Short: "Run a witness that stores no file data",
		Long: `Run a witness of the metadata server until SIGINT or SIGTERM. It needs 1 MiB on an SSD.

Data servers are witnesses too, so only a cluster with two failure domains needs this. With it in a third
place, names and attributes stay changeable after the loss of either domain. SIGHUP reloads the cluster key.`,
		Example: `  mirrorfs witness --directory /var/lib/mirrorfs/witness --key-file cluster.key \
    --admin-address 192.0.2.1:7401 --control-listen 192.0.2.30:7404`,
		Args:   cobra.NoArgs,
		PreRun: ignoreHangups,
		RunE:   func(command *cobra.Command, _ []string) error { return options.runWitness(command.Context(), global) },
	}
	flags, config := command.Flags(), &options.config
	flags.StringVar(&options.directory, "directory", "", "keep the witness's disk state in `DIRECTORY` (required)")
	flags.StringVar(&options.controlAddress, "control-listen", "127.0.0.1:7404", "serve the metadata server on `HOST:PORT`")
	flags.StringVar(&config.AdvertisedControlAddress, "control-advertise", "", "`IP:PORT` to which the metadata server connects (default the listening address)")
	flags.StringVar(&config.Name, "name", "", "`NAME` that is unique in the cluster (default the host name)")
	flags.StringVar(&config.FailureDomain, "failure-domain", "", "`NAME` shared by servers that can fail together (default the witness's name)")
	return command
}

func (f *dsFlags) runWitness(ctx context.Context, global *globalFlags) (err error) {
	if err := f.applyIdentityDefaults(global, &f.controlAddress); err != nil {
		return err
	}
	config := f.config
	config.Directory, config.Logger = f.directory, global.newLogger()
	if config.Key, err = f.prepare(ctx, global, config.Logger); err != nil {
		return err
	}
	if config.ControlListener, err = listenAndAdvertise("--control", f.controlAddress, &config.AdvertisedControlAddress); err != nil {
		return err
	}
	config.Announce = admin.NewClient(admin.ClientConfig{Addresses: global.adminAddresses, TLS: config.Key.ClientTLSConfig()}).Announce
	return ignoreShutdown(ctx, ds.RunWitness(ctx, config))
}
