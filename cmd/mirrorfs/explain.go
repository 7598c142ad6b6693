package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

func newExplainCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "explain PATH",
		Short:   "Show a file's mirrors, write intent and repair history",
		Example: "  mirrorfs explain --cluster demo /results/sample.bam",
		Args:    requirePathArguments(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			path := toRemotePath(arguments[0])
			explanation, err := operator.ExplainFile(command.Context(), path)
			if err != nil {
				return err
			}
			return global.printResult(command, explanation, func(output io.Writer) { printExplanation(output, path, explanation) })
		}),
	}
}

func printExplanation(output io.Writer, path string, explanation admin.Explanation) {
	var summary table
	summary.addRow("File:", fmt.Sprintf("%s (ID %d)", path, explanation.File))
	summary.addRow("Size:", formatExactSize(explanation.Size))
	summary.addRow("State:", explanation.State)
	summary.addRow("Write intent:", cmp.Or(explanation.IntentHolder, "none"))
	for _, evidence := range explanation.Evidence {
		summary.addRow("Evidence:", evidence)
	}
	for _, mirror := range explanation.Mirrors {
		if mirror.IsOffline {
			mirror.Role += ", offline"
		}
		summary.addRow("Mirror:", fmt.Sprintf("%s, object %s, %s", mirror.ServerName, mirror.Object, mirror.Role))
	}
	summary.print(output)
	if len(explanation.History) == 0 {
		fmt.Fprintln(output, "\nThe file has no repair history.")
		return
	}
	var history table
	history.addRow("TIME", "EVENT", "DETAIL")
	for _, event := range explanation.History {
		history.addRow(event.Time.Local().Format("2006-01-02 15:04:05.000"), event.Kind, event.Detail)
	}
	fmt.Fprintln(output)
	history.print(output)
}
