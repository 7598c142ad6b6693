package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/verify"
)

// maxJSONProblemCount limits the problems that verify keeps in memory for --json.
const maxJSONProblemCount = 10000

type verifyReport struct {
	verify.Summary
	Problems []verify.Problem `json:"problems"`
}

func newVerifyCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "verify PATH",
		Short: "Read every mirror of every file under a path, and compare the bytes",
		Long: `Read every mirror of every file under PATH from its data server, and compare the bytes.

The command succeeds only if all mirrors are identical and every file is fully redundant.
The mirrors of a file that is being written or repaired may differ, so run mirrorfs wait first.`,
		Example: "  mirrorfs verify --cluster demo /results",
		Args:    requirePathArguments(1),
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			operator, err := global.newAdminClient()
			if err != nil {
				return err
			}
			defer operator.Close()
			verifier := verify.New(files, operator)
			defer verifier.Close()
			if err := verifier.LoadCertificate(global.getCertificatePath()); err != nil {
				return err
			}
			report := verifyReport{Problems: []verify.Problem{}}
			report.Summary, err = verifier.CheckTree(command.Context(), toRemotePath(arguments[0]), func(problem verify.Problem) {
				if !global.isJSON {
					fmt.Fprintln(command.OutOrStdout(), escapeForOutput(problem.Path+": "+problem.Description))
				} else if len(report.Problems) < maxJSONProblemCount {
					report.Problems = append(report.Problems, problem)
				}
			})
			if err != nil {
				return err
			}
			err = global.printLine(command, report, "Verified %s (%s): %s.",
				formatCount(report.FileCount, "file"), humanize.IBytes(report.ByteCount), formatCount(report.ProblemCount, "problem"))
			if report.ProblemCount > 0 {
				return fmt.Errorf("verification found %s: not every file has a full set of identical mirrors", formatCount(report.ProblemCount, "problem"))
			}
			return err
		}),
	}
}
