package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// newShutdownContext returns a context that the first SIGINT, SIGTERM or SIGHUP ends, so that a command
// saves or removes what it has begun. A further SIGINT or SIGTERM ends the process.
func newShutdownContext() context.Context {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // Notify would undo nohup(1).
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stopNotifying := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, func() {
		signal.Ignore(syscall.SIGHUP) // Both a closed terminal and its shell send one.
		stopNotifying()
	})
	return ctx
}

// ignoreHangups is the PreRun of the nodes, on which other programs depend. They outlast their terminal and the
// reader of their log, and a key reload may signal every mirrorfs process of a host, even one that is still starting.
func ignoreHangups(*cobra.Command, []string) { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
