package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/usergroups"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// auditReport is one line of audit log --json.
type auditReport struct {
	Time time.Time `json:"time"`
	auditlog.Actor
	Operation auditlog.Operation `json:"operation"`
	jsonPath
	NewPath          string          `json:"new_path,omitempty"`
	RawNewPath       []byte          `json:"new_path_base64,omitempty"`
	OtherPaths       []jsonPath      `json:"other_paths,omitempty"`
	HasUnlistedPaths bool            `json:"has_unlisted_paths,omitempty"`
	File             object.FileID   `json:"file_id,omitempty"`
	Detail           string          `json:"detail,omitempty"`
	Result           auditlog.Result `json:"result"`
	Error            string          `json:"error,omitempty"`
}

func newAuditCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Show the audited directory trees and the retention of the audit log",
		Example: `  mirrorfs audit enable --cluster demo /projects
  mirrorfs audit --cluster demo`,
		Args: cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			settings, err := operator.GetAuditSettings(command.Context())
			if err != nil {
				return err
			}
			trees := []jsonPath{}
			for _, treePath := range settings.Paths {
				trees = append(trees, newJSONPath(string(treePath)))
			}
			return global.printResult(command, map[string]any{"trees": trees, "retention_ms": settings.Retention.Milliseconds()}, func(output io.Writer) {
				fmt.Fprintf(output, "Retention: %s. Audited trees: %d.\n", formatRetention(settings.Retention), len(trees))
				for _, tree := range trees {
					fmt.Fprintln(output, escapeControlCharacters(tree.Path))
				}
			})
		}),
	}
	command.AddCommand(
		newAuditTreeCommand(global, "enable", "Record the opens, denials and changes in a directory tree", "%s is audited."),
		newAuditTreeCommand(global, "disable", "End the auditing of a directory tree, and keep its entries", "%s is not the root of an audited tree."),
		newAuditRetentionCommand(global), newAuditLogCommand(global))
	return command
}

func newAuditTreeCommand(global *globalFlags, name, summary, resultFormat string) *cobra.Command {
	return &cobra.Command{
		Use:     name + " PATH",
		Short:   summary,
		Example: "  mirrorfs audit " + name + " --cluster demo /projects",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithTrashPath(func(command *cobra.Command, operator *admin.Client, directory string) error {
			if err := operator.SetAuditedTree(command.Context(), admin.AuditedTree{Path: []byte(directory), IsEnabled: name == "enable"}); err != nil {
				return err
			}
			return global.printLine(command, addJSONPath(directory, map[string]any{"enabled": name == "enable"}), resultFormat, directory)
		}),
	}
}

func newAuditRetentionCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "retention DURATION",
		Short:   "Set the age at which entries are deleted, existing ones too",
		Example: "  mirrorfs audit retention --cluster demo 365d",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
		retention, err := time.ParseDuration(convertDuration(arguments[0]))
		if err != nil {
			return fmt.Errorf("retention %q: %w", arguments[0], errInvalidDuration)
		}
		if err := operator.SetAuditRetention(command.Context(), retention); err != nil {
			return err
		}
		return global.printLine(command, map[string]int64{"retention_ms": retention.Milliseconds()}, "Entries stay in the audit log for %s.", formatRetention(retention))
	})
	return command
}

// auditFilter holds the flags of audit log that select entries.
type auditFilter struct{ path, user, since string }

func (f *auditFilter) buildQuery(isSet func(flag string) bool) (query auditlog.Query, err error) {
	if isSet("path") {
		if isEmptyPath(f.path) {
			return query, errEmptyPath
		}
		treePath, err := parseTrashPath(f.path)
		if err != nil {
			return query, err
		}
		query.Path = []byte(treePath)
	}
	if isSet("user") {
		if query.UID, err = parseUser(f.user); err != nil {
			return query, err
		}
	}
	if isSet("since") {
		query.Since, err = parseSince(f.since)
	}
	return query, err
}

func parseUser(text string) (*uint32, error) {
	if uid, err := strconv.ParseUint(text, 10, 32); err == nil {
		return new(uint32(uid)), nil
	}
	uid, err := usergroups.LookUpID(text)
	if err != nil {
		return nil, fmt.Errorf("--user %q, expected a user ID or a name that this host knows: %w", text, err)
	}
	return &uid, nil
}

// parseSince returns nanoseconds since the Unix epoch.
func parseSince(text string) (int64, error) {
	if age, err := time.ParseDuration(convertDuration(text)); err == nil && age >= 0 {
		return time.Now().Add(-age).UnixNano(), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, time.DateOnly} {
		if since, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return since.Sub(time.Unix(0, 0)).Nanoseconds(), nil // Unlike UnixNano, this saturates.
		}
	}
	return 0, fmt.Errorf("--since %q, expected an age such as 30d, or a time such as 2027-01-31 or 2027-01-31T12:00:00Z", text)
}

func newAuditLogCommand(global *globalFlags) *cobra.Command {
	var filter auditFilter
	var follows bool
	command := &cobra.Command{
		Use:   "log",
		Short: "Print the audit log, oldest first",
		Example: `  mirrorfs audit log --cluster demo --path /projects/run7 --since 30d
  mirrorfs audit log --cluster demo --follow --json`,
		Args: cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			query, err := filter.buildQuery(command.Flags().Changed)
			if err != nil {
				return err
			}
			output := bufio.NewWriter(command.OutOrStdout())
			printEntries := func(entries []auditlog.Entry) error {
				for index := range entries {
					printAuditEntry(output, &entries[index], global.isJSON)
				}
				return output.Flush()
			}
			if follows {
				return global.followAuditLog(command.Context(), operator, query, printEntries)
			}
			return admin.ScanAuditLog(command.Context(), operator, &query, printEntries)
		}),
	}
	command.Flags().StringVar(&filter.path, "path", "", "print only the entries at or below `PATH`")
	command.Flags().StringVar(&filter.user, "user", "", "print only the entries of `USER`, an ID or a name")
	command.Flags().StringVar(&filter.since, "since", "", "print only the entries from `TIME` on: an age such as 30d, a date, or an RFC 3339 time")
	command.Flags().BoolVarP(&follows, "follow", "f", false, "then print new entries until interrupted")
	return command
}

// followAuditLog waits through each outage that follows the first answer, and reads the cluster key again after a rotation.
func (g *globalFlags) followAuditLog(ctx context.Context, operator *admin.Client, query auditlog.Query, visit func([]auditlog.Entry) error) error {
	defer func() { operator.Close() }()
	for wasAvailable := true; ; {
		err := admin.ScanAuditLog(ctx, operator, &query, visit)
		_, hasOtherKey := errors.AsType[*tls.CertificateVerificationError](err)
		isOutage := (hasOtherKey || errors.Is(err, admin.ErrUnavailable)) && query.After != 0
		if hasOtherKey && isOutage {
			// After a failure, as while the key file is being copied, the next iteration tries again.
			if replacement, err := g.newAdminClient(); err == nil {
				operator.Close()
				operator = replacement
			}
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && !isOutage:
			return err
		case isOutage && wasAvailable:
			printError(fmt.Errorf("waiting for the metadata server: %w", err))
		}
		if wasAvailable = !isOutage; !admin.AwaitAuditEntries(ctx) {
			return nil
		}
	}
}

// printAuditEntry relies on output to retain a write error.
func printAuditEntry(output *bufio.Writer, entry *auditlog.Entry, isJSON bool) {
	newPath := newJSONPath(string(entry.NewPath))
	report := auditReport{
		Time: time.Unix(0, entry.Time), Actor: entry.Actor, Operation: entry.Operation, jsonPath: newJSONPath(string(entry.Path)),
		NewPath: newPath.Path, RawNewPath: newPath.RawPath, File: entry.File, Detail: entry.Detail, Result: entry.Result, Error: entry.Error,
		HasUnlistedPaths: entry.HasUnlistedPaths,
	}
	for _, otherPath := range entry.OtherPaths {
		report.OtherPaths = append(report.OtherPaths, newJSONPath(string(otherPath)))
	}
	if isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(report)
		return
	}
	uid := "-"
	if report.UID != nil {
		uid = fmt.Sprint(*report.UID)
	}
	line := fmt.Sprintf("%s  %-5s  %-15s  %-7s  %-8s", report.Time.Format(time.DateTime), uid, cmp.Or(report.Host, "-"), report.Result, report.Operation)
	for _, field := range [...]struct{ format, text string }{{"  %s", report.Path}, {" -> %s", report.NewPath}, {"  (%s)", report.Detail}, {": %s", report.Error}} {
		if field.text != "" {
			line += fmt.Sprintf(field.format, field.text)
		}
	}
	for _, other := range report.OtherPaths {
		line += "  also " + other.Path
	}
	if report.HasUnlistedPaths {
		line += "  and other paths"
	}
	fmt.Fprintln(output, escapeControlCharacters(line))
}
