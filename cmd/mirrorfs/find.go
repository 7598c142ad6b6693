package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/treewalk"
)

// matchReport is one entry in the JSON output of find.
type matchReport struct {
	jsonPath
	Type       string    `json:"type"`
	Size       uint64    `json:"size"`
	UID        uint32    `json:"uid"`
	ModifyTime time.Time `json:"modify_time"`
	AccessTime time.Time `json:"access_time"`
	admin.DeletionResult
}

// letterByFileType has the type letters of find(1).
var letterByFileType = map[fs.FileMode]string{
	0: "f", fs.ModeDir: "d", fs.ModeSymlink: "l", fs.ModeNamedPipe: "p", fs.ModeSocket: "s", fs.ModeDevice: "b", fs.ModeDevice | fs.ModeCharDevice: "c",
}

func newFindCommand(global *globalFlags) *cobra.Command {
	var conditions findConditions
	var deletesMatches, usesNULTerminator bool
	command := &cobra.Command{
		Use:   "find PATH",
		Short: "List or delete the files of a directory tree by name, owner, size or age",
		Long: `List the files at or below PATH that meet all conditions, in no order. The metadata server walks the tree.

--delete moves them to the trash, for the retention of their tree or else for 7 days, and prints what it has moved.
It keeps directories, and skips a file that is open or has changed since it matched.`,
		Example: `  mirrorfs find --cluster demo /results --name '*.bam' --larger-than 10GiB
  mirrorfs find --cluster demo /scratch --unmodified-for 60d --unaccessed-for 60d --delete`,
		Args: requirePathArguments(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			filter, err := conditions.buildFilter()
			if err == nil && deletesMatches {
				err = checkDeletionArguments(arguments[0], &filter)
			}
			if err != nil {
				return err
			}
			printer := matchPrinter{
				output: bufio.NewWriter(command.OutOrStdout()), errorOutput: command.ErrOrStderr(),
				isJSON: global.isJSON, usesNULTerminator: usesNULTerminator, countByOutcome: map[admin.DeletionOutcome]int{},
			}
			visit := printer.printMatches
			if deletesMatches {
				visit = func(matches []treewalk.Match) error {
					return treewalk.DeleteMatches(command.Context(), operator, matches, printer.printMatches)
				}
			}
			if err := treewalk.FindFiles(command.Context(), operator, toRemotePath(arguments[0]), filter, visit); err != nil {
				return err
			}
			return printer.finishOutput(deletesMatches)
		}),
	}
	conditions.registerFlags(command.Flags())
	command.Flags().BoolVar(&deletesMatches, "delete", false, "move the matches to the trash, except directories")
	command.Flags().BoolVar(&usesNULTerminator, "print0", false, "end each path with NUL instead of a newline")
	return command
}

func checkDeletionArguments(argument string, filter *admin.FileFilter) error {
	// A relative path starts at the root of the cluster, so "." would purge all of it.
	if !strings.HasPrefix(strings.TrimPrefix(argument, remotePrefix), "/") {
		return fmt.Errorf("path %q is relative, expected an absolute path in the cluster with --delete", argument)
	}
	if filter.NamePattern == nil && filter.UID == nil && filter.LargerThan == nil && filter.UnmodifiedFor == nil && filter.UnaccessedFor == nil {
		return errors.New("--delete needs --name, --user, --larger-than, --unmodified-for or --unaccessed-for")
	}
	return nil
}

// matchPrinter prints each group of matches at once, so that its memory use is constant.
type matchPrinter struct {
	output                    *bufio.Writer
	errorOutput               io.Writer
	isJSON, usesNULTerminator bool
	countByOutcome            map[admin.DeletionOutcome]int
}

func (p *matchPrinter) printMatches(matches []treewalk.Match) error {
	for index := range matches {
		if err := p.printMatch(&matches[index]); err != nil {
			return err
		}
		p.countByOutcome[matches[index].Outcome]++
	}
	return p.output.Flush()
}

func (p *matchPrinter) printMatch(match *treewalk.Match) error {
	switch {
	case p.isJSON:
		separator := ","
		if len(p.countByOutcome) == 0 {
			separator = "["
		}
		fmt.Fprint(p.output, separator)
		return json.NewEncoder(p.output).Encode(matchReport{
			jsonPath: newJSONPath(match.Path), Type: letterByFileType[match.Type], Size: match.Size, UID: match.UID,
			ModifyTime: time.Unix(0, match.ModifyTime), AccessTime: time.Unix(0, match.AccessTime), DeletionResult: match.DeletionResult,
		})
	case match.Outcome == admin.DeletionFailed:
		fmt.Fprintf(p.errorOutput, "cannot delete %q: %s\n", match.Path, match.Failure)
	case match.Outcome != "" && match.Outcome != admin.FileDeleted:
		fmt.Fprintf(p.errorOutput, "skipped %q: %s\n", match.Path, match.Outcome)
	case p.usesNULTerminator:
		fmt.Fprint(p.output, escapeForOutput(match.Path), "\x00")
	default:
		fmt.Fprintln(p.output, escapeForOutput(match.Path))
	}
	return nil
}

// finishOutput returns an error if a deletion has failed.
func (p *matchPrinter) finishOutput(hasDeleted bool) error {
	switch counts := p.countByOutcome; {
	case p.isJSON && len(counts) == 0:
		fmt.Fprintln(p.output, "[]")
	case p.isJSON:
		fmt.Fprintln(p.output, "]")
	case hasDeleted:
		fmt.Fprintf(p.errorOutput, "Moved %s to the trash. Skipped: %d open, %d changed, %d missing, %d recent.\n",
			formatCount(counts[admin.FileDeleted], "file"), counts[admin.FileOpen], counts[admin.FileChanged], counts[admin.FileMissing], counts[admin.FileRecent])
	}
	err := p.output.Flush()
	if failureCount := p.countByOutcome[admin.DeletionFailed]; failureCount > 0 {
		err = errors.Join(err, fmt.Errorf("could not delete %s", formatCount(failureCount, "file")))
	}
	return err
}
