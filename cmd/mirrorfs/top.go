package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

var loadHeadings = []any{"MDS OPS/S", "MDS MS (MAX)", "DATA OPS/S", "DATA MS (MAX)", "READ/S", "WRITTEN/S"}

func newTopCommand(global *globalFlags) *cobra.Command {
	var rowCount int
	var isWatching bool
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest users and clients, and the locks",
		Long: `Show the operations, bytes and latency of one second by user and by client, and the locks.

The busiest come first, and 64 KiB rank like one operation. A write counts once for each mirror.
Latency is the time in the server. --json prints all users and clients.`,
		Example: `  mirrorfs top --cluster demo
  mirrorfs top --cluster demo --json`,
		Args: cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			if rowCount <= 0 {
				return fmt.Errorf("--rows %d, expected a positive number", rowCount)
			}
			if !command.Flags().Changed("watch") {
				isWatching = isOutputTerminal && !global.isJSON
			}
			return printOrWatch(global, command, isWatching, operator.GetUsage, func(output io.Writer, usage admin.Usage) {
				printUsage(output, usage, rowCount)
			})
		}),
	}
	command.Flags().IntVarP(&rowCount, "rows", "n", 10, "number of users, clients and locks to print")
	command.Flags().BoolVarP(&isWatching, "watch", "w", false, "print a sample every second until interrupted (default on a terminal, without --json)")
	return command
}

func printUsage(output io.Writer, usage admin.Usage, rowCount int) {
	var users table
	users.addRow(slices.Concat([]any{"USER"}, loadHeadings, []any{"CLIENTS", "BUSIEST CLIENT"})...)
	for _, user := range usage.Users {
		users.addRow(formatLoadRow(formatUser(&user.User), user.Load, user.ClientCount, user.BusiestClient)...)
	}
	printFirstRows(output, users, rowCount, len(usage.Users))

	var clients table
	clients.addRow(slices.Concat([]any{"CLIENT"}, loadHeadings, []any{"LOCKS", "BUSIEST USER", "ADDRESS"})...)
	for _, client := range usage.Clients {
		clients.addRow(formatLoadRow(client.Name, client.Load, client.LockCount, formatUser(client.BusiestUser), cmp.Or(client.Address, "ended"))...)
	}
	printFirstRows(output, clients, rowCount, len(usage.Clients))

	var locks table
	locks.addRow("LOCKED FILE", "TYPE", "BYTES", "WAITERS", "USER", "CLIENT")
	for _, lock := range usage.Locks {
		locks.addRow(formatLockRow(lock)...)
	}
	printFirstRows(output, locks, rowCount, usage.LockCount)

	if load := usage.Unattributed; load.OperationsPerSecond > 0 {
		fmt.Fprintf(output, "Unattributed: %.0f operations/s, %s/s\n", load.OperationsPerSecond, humanize.IBytes(uint64(load.GetBytesPerSecond())))
	}
	if usage.MissingServerCount > 0 {
		fmt.Fprintf(output, "The sample lacks %s.\n", formatCount(usage.MissingServerCount, "data server"))
	}
}

// printFirstRows prints the heading and up to rowCount rows of a list that has totalCount elements.
func printFirstRows(output io.Writer, list table, rowCount, totalCount int) {
	rowCount = min(rowCount, len(list.rows)-1)
	list.rows = list.rows[:1+rowCount]
	list.print(output)
	if totalCount > rowCount {
		fmt.Fprintf(output, "and %d more\n", totalCount-rowCount)
	}
	fmt.Fprintln(output)
}

func formatLoadRow(name string, load admin.Load, lastCells ...any) []any {
	cells := []any{name}
	for _, requests := range []admin.Requests{load.Metadata, load.Data} {
		latency := "-"
		if requests.OperationsPerSecond > 0 {
			latency = fmt.Sprintf("%.2f (%.1f)", requests.MeanLatencyMS, requests.MaxLatencyMS)
		}
		cells = append(cells, fmt.Sprintf("%.0f", requests.OperationsPerSecond), latency)
	}
	cells = append(cells, humanize.IBytes(uint64(load.ReadBytesPerSecond)), humanize.IBytes(uint64(load.WrittenBytesPerSecond)))
	return append(cells, lastCells...)
}

func formatLockRow(lock admin.Lock) []any {
	lockType := "shared"
	if lock.IsExclusive {
		lockType = "exclusive"
	}
	last := "end"
	if lock.Length > 0 {
		last = strconv.FormatUint(lock.Offset+lock.Length-1, 10)
	}
	path := cmp.Or(lock.Path, fmt.Sprintf("unlinked file %d", lock.File))
	return []any{path, lockType, fmt.Sprintf("%d to %s", lock.Offset, last), lock.WaiterCount, formatUser(&lock.User), lock.Client}
}

func formatUser(user *admin.User) string {
	switch {
	case user == nil:
		return "-"
	case user.Name == "":
		return strconv.FormatUint(uint64(user.UID), 10)
	}
	return fmt.Sprintf("%s (%d)", user.Name, user.UID)
}
