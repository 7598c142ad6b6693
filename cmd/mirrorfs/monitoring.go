package main

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
)

// newHTTPServer returns a server in which a slow or idle peer holds bounded resources.
func newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second,
		IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
	}
}

func addMetricsFlag(flags *pflag.FlagSet, address *string) {
	flags.StringVar(address, "metrics-listen", "", "serve /metrics, /healthz and /readyz, without authentication, on `HOST:PORT`")
}

// startMonitoring serves a new Endpoint at address until the process ends. It returns nil for an empty address.
func startMonitoring(address string, logger *slog.Logger) (*monitoring.Endpoint, error) {
	if address == "" {
		return nil, nil
	}
	listener, err := listenTCP("--metrics-listen", address)
	if err != nil {
		return nil, err
	}
	endpoint := monitoring.NewEndpoint()
	go func() { logger.Error("metrics listener failed", "error", newHTTPServer(endpoint).Serve(listener)) }()
	return endpoint, nil
}
