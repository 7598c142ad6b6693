package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
)

// repairCheckFlags holds the flags of bench check-repairs.
type repairCheckFlags struct {
	statusPath, eventLogDirectory          string
	mdsFailure, lostServerName, serverLoss string
	clockTolerance                         time.Duration
}

func newCheckRepairsCommand(global *globalFlags) *cobra.Command {
	var check repairCheckFlags
	command := &cobra.Command{
		Use:   "check-repairs HISTORY...",
		Short: "Check the order and the cause of every repair of a run on many machines",
		Long: `Check the order and the cause of every repair of a run on many machines.

Give the --history-file of every instance of bench nightly. The run may include one failure of the
active metadata server and the loss of one data server. START/END is a pair of RFC 3339 times.`,
		Example: `  mirrorfs bench check-repairs --status-file status.json --event-logs logs \
    --mds-failure 2027-01-07T22:03:00Z/2027-01-07T22:03:00.2Z host*.history`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			input, err := check.loadInput(paths)
			if err != nil {
				return err
			}
			result := history.Check(input)
			err = global.printResult(command, result, func(output io.Writer) { bench.PrintRepairs(output, &result) })
			return errors.Join(err, bench.CheckRepairs(&result))
		},
	}
	flags := command.Flags()
	flags.StringVar(&check.statusPath, "status-file", "", "`FILE` with the output of status --json, after all instances and wait have ended (required)")
	flags.StringVar(&check.eventLogDirectory, "event-logs", "", "`DIRECTORY` with a subdirectory for each data server's name, holding its events.jsonl* (required)")
	flags.StringVar(&check.mdsFailure, "mds-failure", "", "`START/END` of a short interval in which the active metadata server failed")
	flags.StringVar(&check.lostServerName, "lost-server", "", "`NAME` of a data server that was lost")
	flags.StringVar(&check.serverLoss, "server-loss", "", "`START/END` from that loss until the server was declared dead")
	flags.DurationVar(&check.clockTolerance, "clock-tolerance", 0, "largest difference between the clocks of a client and a data server")
	command.MarkFlagsRequiredTogether("lost-server", "server-loss")
	return command
}

func (f repairCheckFlags) loadInput(historyPaths []string) (input history.Input, err error) {
	if f.statusPath == "" || f.eventLogDirectory == "" || f.clockTolerance < 0 {
		return input, errors.New("--status-file and --event-logs are required, and --clock-tolerance must not be negative")
	}
	input.ClockTolerance = f.clockTolerance
	text, err := os.ReadFile(f.statusPath)
	if err != nil {
		return input, err
	}
	if err := json.Unmarshal(text, &input.After); err != nil || len(input.After.DataServers) == 0 {
		return input, errors.Join(fmt.Errorf("%s is not a status with data servers", f.statusPath), err)
	}
	if f.mdsFailure != "" {
		input.Crash = &history.Interval{}
		if *input.Crash, err = parseInterval(f.mdsFailure); err != nil {
			return input, fmt.Errorf("--mds-failure: %w", err)
		}
	}
	if f.lostServerName != "" {
		servers := input.After.DataServers
		index := slices.IndexFunc(servers, func(server admin.DataServer) bool { return server.Name == f.lostServerName })
		if index < 0 {
			return input, fmt.Errorf("%s lists no data server %q", f.statusPath, f.lostServerName)
		}
		input.LostServerAddress = servers[index].NFSAddress
		if input.ServerLoss, err = parseInterval(f.serverLoss); err != nil {
			return input, fmt.Errorf("--server-loss: %w", err)
		}
	}
	if err := input.LoadEventLogs(f.eventLogDirectory); err != nil {
		return input, err
	}
	err = input.LoadArchives(historyPaths)
	return input, err
}

func parseInterval(text string) (history.Interval, error) {
	startText, endText, _ := strings.Cut(text, "/")
	start, startErr := time.Parse(time.RFC3339Nano, startText)
	end, endErr := time.Parse(time.RFC3339Nano, endText)
	if startErr != nil || endErr != nil || end.Before(start) {
		return history.Interval{}, fmt.Errorf("interval %q, expected START/END with two ordered RFC 3339 times", text)
	}
	return history.Interval{Start: start.UnixNano(), End: end.UnixNano()}, nil
}
