package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/dashboard"
)

func newDashboardCommand(global *globalFlags) *cobra.Command {
	var address, historyPath string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a read-only dashboard to a browser on this host",
		Long: `Serve a read-only dashboard until SIGINT or SIGTERM, and print its URL.

It listens only on loopback, and the URL holds a token that is valid for this run.
To use it from another host, forward the port with ssh -L.

It shows 24 hours of plots, events and the busiest users. The metadata server records them at all
times, and the command adds them to its own record in --history-file.`,
		Example: "  mirrorfs dashboard --cluster demo",
		Args:    cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
				return fmt.Errorf("--listen %q, expected a loopback IP:PORT, because the dashboard has no TLS", address)
			}
			listener, err := listenTCP("--listen", address)
			if err != nil {
				return err
			}
			defer listener.Close()
			handler, err := global.newDashboard(operator, historyPath)
			if err != nil {
				return fmt.Errorf("--history-file: %w", err)
			}
			url := handler.FormatURL(listener.Addr())
			if err := global.printLine(command, map[string]string{"url": url}, "%s", url); err != nil {
				return err
			}
			return serveDashboard(command.Context(), handler, listener)
		}),
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:0", "serve on the loopback `IP:PORT`; port 0 selects a free one")
	command.Flags().StringVar(&historyPath, "history-file", "", "keep the history in `FILE` (default in the --cluster directory, or in ~/.local/state/mirrorfs)")
	return command
}

func serveDashboard(ctx context.Context, handler *dashboard.Handler, listener net.Listener) error {
	server := newHTTPServer(handler)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer server.Close()
		return handler.Run(ctx)
	})
	tasks.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return tasks.Wait()
}

// newDashboard selects a file for this cluster if historyPath is empty.
func (g *globalFlags) newDashboard(operator *admin.Client, historyPath string) (*dashboard.Handler, error) {
	switch {
	case historyPath != "":
	case g.clusterDirectory != "":
		historyPath = filepath.Join(g.clusterDirectory, "dashboard.json")
	default:
		directory, err := createStateDirectory()
		if err != nil {
			return nil, err
		}
		historyPath = filepath.Join(directory, fmt.Sprintf("dashboard-%s.json", slices.Min(g.adminAddresses)))
	}
	return dashboard.New(dashboardCluster{operator}, historyPath)
}

// dashboardCluster accepts the same paths as the command explain.
type dashboardCluster struct{ *admin.Client }

func (c dashboardCluster) ExplainFile(ctx context.Context, path string) (admin.Explanation, error) {
	return c.Client.ExplainFile(ctx, toRemotePath(path))
}

// createStateDirectory follows the XDG Base Directory Specification.
func createStateDirectory() (string, error) {
	base := os.Getenv("XDG_STATE_HOME")
	if base == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		base = filepath.Join(home, ".local", "state")
	}
	directory := filepath.Join(base, "mirrorfs")
	return directory, os.MkdirAll(directory, 0o700)
}
