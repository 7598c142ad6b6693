package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

func newKeygenCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Create only the key of a new cluster",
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

func newRotateKeyCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "rotate-key add|activate|retire",
		Short: "Take one step of a key rotation",
		Long: `Apply one step of a key rotation to the file of --key-file.

Run add, activate and retire in that order, on one host. After each step, copy the file to every
server and operator, and send SIGHUP to every server, which then logs the fingerprints that it uses.`,
		Example:   "  mirrorfs rotate-key add --key-file /etc/mirrorfs/cluster.key",
		ValidArgs: []string{string(clusterkey.StepAdd), string(clusterkey.StepActivate), string(clusterkey.StepRetire)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			if global.keyPath == "" {
				return errMissingKeyFile
			}
			ring, err := clusterkey.Rotate(global.keyPath, clusterkey.RotationStep(arguments[0]))
			if err != nil {
				return err
			}
			return global.printLine(command, map[string]string{"key_file": global.keyPath, "fingerprints": ring.String()},
				"%s now holds: %v. Copy it to every server and operator, and reload every server.", global.keyPath, ring)
		},
	}
}

// handleReloads calls reload after each SIGHUP, until ctx ends.
func handleReloads(ctx context.Context, reload func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-signals:
				reload()
			case <-ctx.Done():
				return
			}
		}
	}()
}

// loadServerKey returns a key that follows its file after each SIGHUP.
func (g *globalFlags) loadServerKey(ctx context.Context, logger *slog.Logger) (clusterkey.Key, error) {
	key, err := g.loadKey()
	if err != nil {
		return key, err
	}
	handleReloads(ctx, func() {
		if err := key.Reload(g.keyPath); err != nil {
			logger.Error("cluster key is unchanged", "error", err)
		} else {
			logger.Info("cluster key reloaded", "fingerprints", key.GetRing().String())
		}
	})
	logger.Info("cluster key loaded", "fingerprints", key.GetRing().String())
	return key, nil
}
