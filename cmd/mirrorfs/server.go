package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/fstab"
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
	if err := fstab.CheckMounted(s.directory); err != nil {
		return clusterkey.Key{}, err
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
	addMetricsFlag(flags, &s.metricsAddress)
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
