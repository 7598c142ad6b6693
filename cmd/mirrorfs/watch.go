package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

const (
	watchInterval = time.Second
	// clearScreen is the ANSI sequence that homes the cursor and erases the display.
	clearScreen = "\x1b[H\x1b[2J"
)

// printOrWatch prints the result of fetch once, or with isWatching repeatedly and through errors.
func printOrWatch[Result any](
	global *globalFlags, command *cobra.Command, isWatching bool, fetch func(context.Context) (Result, error), printText func(io.Writer, Result),
) error {
	ctx := command.Context()
	for ticks := time.Tick(watchInterval); ; {
		result, err := fetch(ctx)
		if isWatching && ctx.Err() != nil {
			return nil
		}
		if isWatching && isOutputTerminal && !global.isJSON {
			fmt.Fprint(command.OutOrStdout(), clearScreen)
		}
		switch {
		case err == nil:
			if err := global.printResult(command, result, func(output io.Writer) { printText(output, result) }); err != nil || !isWatching {
				return err
			}
		case isWatching:
			printError(err)
		default:
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}
