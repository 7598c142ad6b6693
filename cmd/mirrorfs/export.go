package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
)

const exportUsage = "admit the clients in `NETWORK[,OPTION...]`; repeatable; options: ro, no-root-squash, insecure, linux-sync, tls, path=/DIRECTORY"

// exportFlag is a repeatable flag that checks each rule as it is set, so that an error names its line.
type exportFlag struct {
	texts []string
	rules export.Rules
}

var _ pflag.SliceValue = (*exportFlag)(nil)

func (f *exportFlag) register(flags *pflag.FlagSet, defaultDescription string) {
	flags.Var(f, "export", exportUsage+" (default "+defaultDescription+")")
}

func (f *exportFlag) Replace(texts []string) (err error) {
	f.texts = texts
	f.rules, err = export.ParseRules(texts)
	return err
}

func (f *exportFlag) Append(text string) error { return f.Replace(append(f.texts, text)) }
func (f *exportFlag) Set(text string) error    { return f.Append(text) }
func (f *exportFlag) GetSlice() []string       { return f.texts }
func (f *exportFlag) String() string           { return strings.Join(f.texts, " ") }
func (f *exportFlag) Type() string             { return "rule" }

func newExportCommand(global *globalFlags) *cobra.Command {
	listRules := global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
		rules, err := operator.ListExports(command.Context())
		if err != nil {
			return err
		}
		return global.printResult(command, rules, func(output io.Writer) { printExportRules(output, rules) })
	})
	command := &cobra.Command{
		Use:     "export",
		Short:   "Show and change the rules that admit clients",
		Example: "  mirrorfs export add 192.0.2.0/24\n  mirrorfs export list",
		Args:    cobra.NoArgs,
		RunE:    listRules,
	}
	command.AddCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the export rules",
		Example: "  mirrorfs export list --json",
		Args:    cobra.NoArgs,
		RunE:    listRules,
	}, &cobra.Command{
		Use:   "add NETWORK[,OPTION...]",
		Short: "Add or replace the export rule of a network",
		Long: `Add or replace the export rule of a network. The cluster stores it, and it applies at once.

The options are ro, no-root-squash, insecure, linux-sync, tls and path=/DIRECTORY. With a path, that
directory is the root for these hosts. Clients that lose a right also lose their locks.`,
		Example: "  mirrorfs export add 192.0.2.7,path=/instruments/sequencer1",
		Args:    cobra.ExactArgs(1),
		RunE:    global.runExportChange((*admin.Client).AddExport),
	}, &cobra.Command{
		Use:   "remove NETWORK",
		Short: "Remove the export rule of a network",
		Long: `Remove the export rule of a network, even one of a configuration file.

Its hosts get the rule of a larger network, or are refused. Clients that lose a right also lose their locks.`,
		Example: "  mirrorfs export remove 192.0.2.7",
		Args:    cobra.ExactArgs(1),
		RunE:    global.runExportChange((*admin.Client).RemoveExport),
	})
	return command
}

func printExportRules(output io.Writer, rules []admin.ExportRule) {
	if len(rules) == 0 {
		fmt.Fprintln(output, "There is no export rule, so every client is refused.")
		return
	}
	var rows table
	rows.addRow("RULE", "SOURCE")
	for _, rule := range rules {
		rows.addRow(rule.Rule, rule.Source)
	}
	rows.print(output)
	for _, rule := range rules {
		if rule.Problem != "" {
			fmt.Fprintf(output, "The hosts of %s have no root directory: %s\n", rule.Network, rule.Problem)
		}
	}
}

func (g *globalFlags) runExportChange(apply func(*admin.Client, context.Context, string) (admin.ExportChange, error)) func(*cobra.Command, []string) error {
	return g.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
		// JSON would replace the bytes of invalid UTF-8.
		if _, err := export.ParseRule(arguments[0]); err != nil {
			return err
		}
		change, err := apply(operator, command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return g.printResult(command, change, func(output io.Writer) {
			fmt.Fprintf(output, "Rule for %s: %s (before: %s)\n", change.Network, cmp.Or(change.Rule, "none"), cmp.Or(change.PreviousRule, "none"))
			if change.RevokedClientCount > 0 {
				fmt.Fprintf(output, "Revoked the opens and locks of %s.\n", formatCount(change.RevokedClientCount, "client"))
			}
		})
	})
}
