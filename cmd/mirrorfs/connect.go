package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// shutdownTimeout limits the end of a command's session. Commands save their
// files before it, so a longer wait would only release state sooner.
const shutdownTimeout = 5 * time.Second

func (g *globalFlags) dialClient(ctx context.Context, options client.Options) (*client.Client, error) {
	addresses, err := g.getMDSAddresses()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, g.connectTimeout)
	defer cancel()
	options.CertificateFile = g.getCertificatePath()
	files, err := client.Dial(ctx, addresses, options)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && err != nil {
		return nil, g.explainTimeout(addresses, err)
	}
	return files, err
}

func (g *globalFlags) explainTimeout(addresses []string, err error) error {
	return fmt.Errorf("the metadata server at %s is unreachable after %s: %w", strings.Join(addresses, ", "), g.connectTimeout, err)
}

// runWithClient returns a RunE function that gives run a connected client.
func (g *globalFlags) runWithClient(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		files, err := g.dialClient(command.Context(), client.Options{})
		if err != nil {
			return err
		}
		err = run(command, files, arguments)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), shutdownTimeout)
		defer cancel()
		// If the session cannot be ended, its lease expires.
		_ = files.Shutdown(ctx)
		return err
	}
}

// runWithAdmin returns a RunE function that gives run a client of the operator API.
func (g *globalFlags) runWithAdmin(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		operator, err := g.newAdminClient()
		if err != nil {
			return err
		}
		defer operator.Close()
		return run(command, operator, arguments)
	}
}

// applyToPaths calls apply for the path of every argument, even after a failure.
// It prints each error but the last, which it returns.
func applyToPaths(ctx context.Context, arguments []string, apply func(path string) error) error {
	var lastError error
	for _, argument := range arguments {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := errEmptyPath
		if !isEmptyPath(argument) {
			err = apply(toRemotePath(argument))
		}
		if err != nil {
			if lastError != nil {
				printError(lastError)
			}
			lastError = err
		}
	}
	return lastError
}

var errEmptyPath = errors.New("a path is empty; the root directory is /")

func isEmptyPath(argument string) bool { return argument == "" || argument == remotePrefix }

// requirePathArguments accepts count arguments, of which the first is a path.
func requirePathArguments(count int) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.ExactArgs(count), func(_ *cobra.Command, arguments []string) error {
		if isEmptyPath(arguments[0]) {
			return errEmptyPath
		}
		return nil
	})
}
