// Command mirrorfs runs the nodes of a mirrorfs cluster, accesses its files and
// operates it. This package holds flags, wiring and output formats only.
package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/supervisor"
)

func main() {
	if err := newRootCommand().ExecuteContext(newShutdownContext()); err != nil {
		printError(err)
		if errors.Is(err, supervisor.ErrNotReady) {
			os.Exit(supervisor.NotReadyExitCode)
		}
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
