package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/dashboard"
)

func newDashboardCommand(global *globalFlags) *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a read-only dashboard to a browser on this host",
		Long: `Serve a read-only dashboard until SIGINT or SIGTERM, and print its URL.

It listens only on loopback, and the URL holds a token that is valid for this run.
To use it from another host, forward the port with ssh -L.`,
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
			handler := dashboard.Start(command.Context(), operator)
			url := handler.FormatURL(listener.Addr())
			if err := global.printLine(command, map[string]string{"url": url}, "%s", url); err != nil {
				return err
			}
			server := newHTTPServer(handler)
			context.AfterFunc(command.Context(), func() { server.Close() })
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		}),
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:0", "serve on the loopback `IP:PORT`; port 0 selects a free one")
	return command
}
