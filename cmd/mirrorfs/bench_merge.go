package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench"
)

func newMergeCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the JSON results of instances of bench nightly that shared a cluster and a start time",
		Example: "  mirrorfs bench merge host1.json host2.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*bench.Report, len(paths))
			for index, path := range paths {
				text, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				reports[index] = &bench.Report{}
				if err := json.Unmarshal(text, reports[index]); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			merged, err := bench.Merge(reports)
			if err != nil {
				return err
			}
			return printReport(global, command, merged)
		},
	}
}
