package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

const (
	permissionMask = 0o7777
	// provisionalLookupTimeout is how long a listing waits for the size of a file whose data servers do not answer.
	provisionalLookupTimeout = 5 * time.Second
)

// fileTypeByMode has the name of each type, and its letter in ls -l.
var fileTypeByMode = map[fs.FileMode]struct{ name, letter string }{
	0:                                 {"file", "-"},
	fs.ModeDir:                        {"directory", "d"},
	fs.ModeSymlink:                    {"symlink", "l"},
	fs.ModeNamedPipe:                  {"fifo", "p"},
	fs.ModeSocket:                     {"socket", "s"},
	fs.ModeDevice:                     {"block device", "b"},
	fs.ModeDevice | fs.ModeCharDevice: {"character device", "c"},
}

// formatMode returns the ten characters that ls -l prints for mode.
func formatMode(mode fs.FileMode) string {
	text := []byte(fileTypeByMode[mode.Type()].letter + mode.Perm().String()[1:])
	for _, special := range []struct {
		bit               fs.FileMode
		index             int
		letter, uppercase byte
	}{{fs.ModeSetuid, 3, 's', 'S'}, {fs.ModeSetgid, 6, 's', 'S'}, {fs.ModeSticky, 9, 't', 'T'}} {
		switch {
		case mode&special.bit == 0:
		case text[special.index] == 'x':
			text[special.index] = special.letter
		default:
			text[special.index] = special.uppercase
		}
	}
	return string(text)
}

// fileReport is the output of stat, and of ls for one entry.
type fileReport struct {
	Name string `json:"name"`
	jsonPath
	Type       string    `json:"type"`
	Size       uint64    `json:"size"`
	Mode       string    `json:"mode"`
	FileID     uint64    `json:"file_id"`
	LinkCount  uint32    `json:"link_count"`
	UID        uint32    `json:"uid"`
	GID        uint32    `json:"gid"`
	AccessTime time.Time `json:"access_time"`
	ModifyTime time.Time `json:"modify_time"`
	ChangeTime time.Time `json:"change_time"`
	LinkTarget string    `json:"link_target,omitempty"`
	AccessACL  string    `json:"access_acl,omitempty"`
	DefaultACL string    `json:"default_acl,omitempty"`
	// IsProvisional means that Size and the times may be outdated.
	IsProvisional bool `json:"provisional,omitempty"`

	fileMode fs.FileMode
}

func newFileReport(ctx context.Context, files *client.Client, path, name string, attributes *client.Attributes) (report fileReport, err error) {
	fileMode := attributes.FileMode()
	report = fileReport{
		Name: name, jsonPath: newJSONPath(path), Type: fileTypeByMode[fileMode.Type()].name, Size: attributes.Size,
		Mode: fmt.Sprintf("%04o", attributes.Mode&permissionMask), FileID: attributes.FileID,
		LinkCount: attributes.LinkCount, UID: attributes.UID, GID: attributes.GID,
		AccessTime: attributes.AccessTime, ModifyTime: attributes.ModifyTime, ChangeTime: attributes.ChangeTime,
		AccessACL: attributes.AccessACL().String(), DefaultACL: attributes.DefaultACL().String(), fileMode: fileMode,
	}
	if fileMode.Type() == fs.ModeSymlink {
		if report.LinkTarget, err = files.ReadlinkHandle(ctx, attributes.Handle); err != nil {
			err = &fs.PathError{Op: "readlink", Path: path, Err: err}
		}
	}
	return report, err
}

// describePath does not follow a symbolic link at the end of path.
func describePath(ctx context.Context, files *client.Client, path string) (fileReport, error) {
	info, err := files.Lstat(ctx, path)
	if err != nil {
		return fileReport{}, err
	}
	return newFileReport(ctx, files, path, info.Name(), info.Sys().(*client.Attributes))
}

// formatPermissions marks a file that has an ACL with "+", as ls -l does.
func (r *fileReport) formatPermissions() string {
	if r.AccessACL != "" || r.DefaultACL != "" {
		return formatMode(r.fileMode) + "+"
	}
	return formatMode(r.fileMode)
}

func (r *fileReport) appendLinkTarget(name string) string {
	if r.LinkTarget == "" {
		return name
	}
	return name + " -> " + r.LinkTarget
}

func newStatCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "stat PATH...",
		Short:   "Show the attributes of files",
		Example: "  mirrorfs stat --cluster demo /results/sample.bam",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			return applyToPaths(command.Context(), arguments, func(path string) error {
				report, err := describePath(command.Context(), files, path)
				if err != nil {
					return err
				}
				return global.printResult(command, report, report.printAttributes)
			})
		}),
	}
}

func (r *fileReport) printAttributes(output io.Writer) {
	const timeLayout = "2006-01-02 15:04:05.000000000 -0700"
	var attributes table
	attributes.addRow("Path:", r.appendLinkTarget(r.Path))
	attributes.addRow("Type:", r.Type)
	attributes.addRow("Size:", formatExactSize(r.Size))
	attributes.addRow("Mode:", fmt.Sprintf("%s (%s)", r.Mode, r.formatPermissions()))
	if r.AccessACL != "" {
		attributes.addRow("ACL:", r.AccessACL)
	}
	if r.DefaultACL != "" {
		attributes.addRow("Default ACL:", r.DefaultACL)
	}
	attributes.addRow("Owner:", fmt.Sprintf("%d:%d", r.UID, r.GID))
	attributes.addRow("File ID:", r.FileID)
	attributes.addRow("Links:", r.LinkCount)
	attributes.addRow("Accessed:", r.AccessTime.Format(timeLayout))
	attributes.addRow("Modified:", r.ModifyTime.Format(timeLayout))
	attributes.addRow("Changed:", r.ChangeTime.Format(timeLayout))
	attributes.print(output)
}

// listing prints the entries of the ls command. With isJSON they form one array.
type listing struct {
	isJSON, isLong, isUnsorted bool
	hasHeadings                bool
	files                      *client.Client
	output                     *bufio.Writer
	entryCount                 int
	hasLookupTimedOut          bool
}

func newListCommand(global *globalFlags) *cobra.Command {
	var list listing
	command := &cobra.Command{
		Use:     "ls [PATH...]",
		Short:   "List directories",
		Long:    "List directories, by default the root. Names that start with a dot are included.",
		Example: "  mirrorfs ls --cluster demo -l /results",
		Args:    cobra.ArbitraryArgs,
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			if len(arguments) == 0 {
				arguments = []string{"/"}
			}
			list.isJSON, list.hasHeadings = global.isJSON, len(arguments) > 1 && !global.isJSON
			list.files, list.output = files, bufio.NewWriter(command.OutOrStdout())
			if list.isJSON {
				fmt.Fprint(list.output, "[")
			}
			err := applyToPaths(command.Context(), arguments, func(path string) error { return list.printPath(command.Context(), path) })
			if list.isJSON {
				fmt.Fprint(list.output, "\n]\n")
			}
			return errors.Join(err, list.output.Flush())
		}),
	}
	command.Flags().BoolVarP(&list.isLong, "long", "l", false, "also print mode, link count, owner, group, size and mtime")
	command.Flags().BoolVarP(&list.isUnsorted, "unsorted", "U", false, "print entries as they arrive, in constant memory")
	return command
}

func (l *listing) printPath(ctx context.Context, path string) error {
	if info, err := l.files.Stat(ctx, path); err != nil || !info.IsDir() {
		report, err := describePath(ctx, l.files, path)
		if err != nil {
			return err
		}
		return l.printEntry(&report, path)
	}
	if l.hasHeadings {
		fmt.Fprintf(l.output, "%s:\n", escapeForOutput(path))
	}
	var reports []*fileReport
	for entry, err := range l.files.ReadDir(ctx, path) {
		if err != nil {
			return err
		}
		entryPath := strings.TrimSuffix(path, "/") + "/" + entry.Name
		report, err := newFileReport(ctx, l.files, entryPath, entry.Name, &entry.Attributes)
		if err == nil && (l.isLong || l.isJSON) && fsclient.IsProvisional(&entry.Attributes) {
			if err = l.refreshReport(ctx, entryPath, &report); errors.Is(err, fs.ErrNotExist) {
				continue
			}
		}
		if err != nil {
			return err
		}
		if !l.isUnsorted {
			reports = append(reports, &report)
		} else if err := l.printEntry(&report, report.Name); err != nil {
			return err
		}
	}
	slices.SortFunc(reports, func(left, right *fileReport) int { return strings.Compare(left.Name, right.Name) })
	for _, report := range reports {
		if err := l.printEntry(report, report.Name); err != nil {
			return err
		}
	}
	return nil
}

// refreshReport replaces report, which is provisional, because only a lookup waits for the current size and mtime.
// It marks report instead if that takes too long, so that offline data servers block no listing.
func (l *listing) refreshReport(ctx context.Context, path string, report *fileReport) error {
	if report.IsProvisional = true; l.hasLookupTimedOut {
		return nil
	}
	lookupCtx, cancel := context.WithTimeout(ctx, provisionalLookupTimeout)
	defer cancel()
	current, err := describePath(lookupCtx, l.files, path)
	if l.hasLookupTimedOut = err != nil && lookupCtx.Err() != nil; l.hasLookupTimedOut {
		return ctx.Err()
	}
	*report = current
	return err
}

func (l *listing) printEntry(report *fileReport, name string) (err error) {
	switch {
	case l.isJSON:
		var encoded []byte
		if encoded, err = json.Marshal(report); err != nil {
			return err
		}
		if l.entryCount > 0 {
			fmt.Fprint(l.output, ",")
		}
		_, err = fmt.Fprintf(l.output, "\n  %s", encoded)
	case l.isLong:
		size, modifyTime := fmt.Sprint(report.Size), report.ModifyTime.Format(time.DateTime)
		if report.IsProvisional {
			size, modifyTime = "?", "????-??-?? ??:??:??"
		}
		_, err = fmt.Fprintf(l.output, "%s %3d %5d %5d %12s %s %s\n", report.formatPermissions(), report.LinkCount, report.UID, report.GID,
			size, modifyTime, escapeForOutput(report.appendLinkTarget(name)))
	default:
		_, err = fmt.Fprintln(l.output, escapeForOutput(name))
	}
	l.entryCount++
	return err
}
