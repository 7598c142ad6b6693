// Command mirrorfs runs the nodes of a mirrorfs cluster, accesses its files and
// operates it. This package holds flags, wiring and output formats only.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
)

func main() {
	ctx, stopNotifying := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts an orderly shutdown, and a second one ends the process.
	context.AfterFunc(ctx, stopNotifying)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		printError(err)
		os.Exit(1)
	}
}

func printError(err error) {
	lines := strings.Split(err.Error(), "\n")
	if isTerminal(os.Stderr) {
		for index, line := range lines {
			lines[index] = escapeControlCharacters(strings.ReplaceAll(line, "\t", "  "))
		}
	}
	fmt.Fprintln(os.Stderr, "mirrorfs:", strings.Join(lines, "\n"))
}
