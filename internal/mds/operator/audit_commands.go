package operator

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// AuditedBackend is a Backend that records each call that changes something. An entry has the name of the call's command.
type AuditedBackend struct {
	*Backend
	// auditedTrashPaths has the paths of one call that select deletions from an audited tree, which may have been renamed since.
	auditedTrashPaths map[string]bool
}

// runCommand executes a call with the given entries. execute can replace them, and set the result of some.
func (a AuditedBackend) runCommand(ctx context.Context, entries []auditlog.Entry, execute func(entries *[]auditlog.Entry) error) error {
	err := a.runCommandWithoutWait(ctx, entries, execute)
	if err == nil {
		_ = a.Leader.WaitDurable(ctx) // The command has succeeded anyway, and the next leader completes its entries.
	}
	return err
}

// runCommandWithoutWait is runCommand for a change of the members, after which no commit may be possible until another one starts.
func (a AuditedBackend) runCommandWithoutWait(ctx context.Context, entries []auditlog.Entry, execute func(entries *[]auditlog.Entry) error) error {
	actor := admin.GetActor(ctx)
	for index := range entries {
		entries[index].Actor, entries[index].Result = actor, auditlog.OK
	}
	a.omitUnauditedNames(entries)
	finish := a.AuditLog.BeginCommand(entries)
	err := execute(&entries)
	for index := 0; err != nil && index < len(entries); index++ {
		if entries[index].Result, entries[index].Error = auditlog.Failed, err.Error(); errors.Is(err, admin.ErrUnavailable) {
			entries[index].Result = auditlog.Unknown
		}
	}
	a.omitUnauditedNames(entries)
	finish(entries)
	return err
}

func (a AuditedBackend) recordCall(ctx context.Context, command auditlog.Operation, path, detail string, execute func() error) error {
	entry := auditlog.Entry{Operation: command, Path: []byte(path), Detail: detail}
	return a.runCommand(ctx, []auditlog.Entry{entry}, func(*[]auditlog.Entry) error { return execute() })
}

// recordCallWithResult is recordCall for a call with a result.
func recordCallWithResult[Result any](
	ctx context.Context, a AuditedBackend, command auditlog.Operation, path, detail string, execute func() (Result, error),
) (result Result, err error) {
	err = a.recordCall(ctx, command, path, detail, func() error {
		result, err = execute()
		return err
	})
	return result, err
}

func selectCommand(isFirst bool, first, second auditlog.Operation) auditlog.Operation {
	if isFirst {
		return first
	}
	return second
}

// findSnapshot returns the path of the tree of snapshot id, and its quoted name.
func (a AuditedBackend) findSnapshot(id uint64) (treePath, name string) {
	for _, stored := range a.Namespace.ListSnapshots(namespace.SnapshotReady) {
		if uint64(stored.ID) == id {
			return a.Namespace.DescribePath(stored.Directory), fmt.Sprintf("%q", stored.Name)
		}
	}
	return "", fmt.Sprint("snapshot ", id)
}

// SetServerState implements admin.Backend.
func (a AuditedBackend) SetServerState(ctx context.Context, serverName string, state admin.ServerState) error {
	return a.recordCall(ctx, "set-server-state", "", fmt.Sprint(serverName, " ", state), func() error { return a.Backend.SetServerState(ctx, serverName, state) })
}

// RemoveServer implements admin.Backend.
func (a AuditedBackend) RemoveServer(ctx context.Context, serverName string) error {
	return a.recordCall(ctx, "remove-server", "", serverName, func() error { return a.Backend.RemoveServer(ctx, serverName) })
}

// SetRebalancing implements admin.Backend.
func (a AuditedBackend) SetRebalancing(ctx context.Context, isActive bool) error {
	return a.recordCall(ctx, selectCommand(isActive, "rebalance", "rebalance --stop"), "", "", func() error { return a.Backend.SetRebalancing(ctx, isActive) })
}

// EvictClient implements admin.Backend.
func (a AuditedBackend) EvictClient(ctx context.Context, clientName string) error {
	return a.recordCall(ctx, "evict", "", clientName, func() error { return a.Backend.EvictClient(ctx, clientName) })
}

// AcceptUnsavedWrites implements admin.Backend.
func (a AuditedBackend) AcceptUnsavedWrites(ctx context.Context, path string) error {
	return a.recordCall(ctx, "accept-unsaved", path, "", func() error { return a.Backend.AcceptUnsavedWrites(ctx, path) })
}

// MoveMirror implements admin.Backend.
func (a AuditedBackend) MoveMirror(ctx context.Context, path, serverName string) error {
	return a.recordCall(ctx, "move-mirror", path, serverName, func() error { return a.Backend.MoveMirror(ctx, path, serverName) })
}

// SetMirrorCount implements admin.Backend.
func (a AuditedBackend) SetMirrorCount(ctx context.Context, path string, count uint32) error {
	return a.recordCall(ctx, "set-mirrors", path, fmt.Sprint(count), func() error { return a.Backend.SetMirrorCount(ctx, path, count) })
}

// SetChildMirrorCounts implements admin.Backend. The first call of a walk stands for all.
func (a AuditedBackend) SetChildMirrorCounts(ctx context.Context, position admin.DirectoryPosition, count uint32) (admin.ChildPage, error) {
	execute := func() (admin.ChildPage, error) { return a.Backend.SetChildMirrorCounts(ctx, position, count) }
	if position.Directory != 0 {
		return execute()
	}
	return recordCallWithResult(ctx, a, "set-mirrors -r", string(position.Path), fmt.Sprint(count), execute)
}

// DeleteOrphans implements admin.Backend.
func (a AuditedBackend) DeleteOrphans(ctx context.Context, store object.StoreID, objects []object.ID) error {
	detail := fmt.Sprintf("server %s, object count %d", a.Registry.GetView(store).Name, len(objects))
	return a.recordCall(ctx, "orphans delete", "", detail, func() error { return a.Backend.DeleteOrphans(ctx, store, objects) })
}

// AddExport implements admin.Backend.
func (a AuditedBackend) AddExport(ctx context.Context, rule string) (admin.ExportChange, error) {
	return recordCallWithResult(ctx, a, "export add", "", rule, func() (admin.ExportChange, error) { return a.Backend.AddExport(ctx, rule) })
}

// RemoveExport implements admin.Backend.
func (a AuditedBackend) RemoveExport(ctx context.Context, rule string) (admin.ExportChange, error) {
	return recordCallWithResult(ctx, a, "export remove", "", rule, func() (admin.ExportChange, error) { return a.Backend.RemoveExport(ctx, rule) })
}

// AddHost implements admin.Backend.
func (a AuditedBackend) AddHost(ctx context.Context, certificate admin.HostCertificate) (admin.HostCertificate, error) {
	return recordCallWithResult(ctx, a, "host add", "", certificate.Name, func() (admin.HostCertificate, error) { return a.Backend.AddHost(ctx, certificate) })
}

// RevokeHost implements admin.Backend.
func (a AuditedBackend) RevokeHost(ctx context.Context, request admin.RevokeHostRequest) (admin.HostRevocation, error) {
	detail := request.Name
	if request.KeepsNewest {
		detail += ", except its newest certificate"
	}
	return recordCallWithResult(ctx, a, "host revoke", "", detail, func() (admin.HostRevocation, error) { return a.Backend.RevokeHost(ctx, request) })
}

// AddMembers implements admin.Backend.
func (a AuditedBackend) AddMembers(ctx context.Context, members []admin.Member) error {
	var settings []string
	for _, member := range members {
		settings = append(settings, member.FormatSetting())
	}
	entries := []auditlog.Entry{{Operation: "member add", Detail: strings.Join(settings, " ")}}
	return a.runCommandWithoutWait(ctx, entries, func(*[]auditlog.Entry) error { return a.Backend.AddMembers(ctx, members) })
}

// RemoveMember implements admin.Backend.
func (a AuditedBackend) RemoveMember(ctx context.Context, id uint64) error {
	entries := []auditlog.Entry{{Operation: "member remove", Detail: fmt.Sprint(id)}}
	return a.runCommandWithoutWait(ctx, entries, func(*[]auditlog.Entry) error { return a.Backend.RemoveMember(ctx, id) })
}

// SetQuota implements admin.Backend.
func (a AuditedBackend) SetQuota(ctx context.Context, path string, limit *admin.QuotaUpdate) error {
	var limits []string
	if limit != nil && limit.Bytes != nil {
		limits = append(limits, fmt.Sprint("bytes ", *limit.Bytes))
	}
	if limit != nil && limit.FileCount != nil {
		limits = append(limits, fmt.Sprint("files ", *limit.FileCount))
	}
	command := selectCommand(limit != nil, "quota set", "quota remove")
	return a.recordCall(ctx, command, path, strings.Join(limits, ", "), func() error { return a.Backend.SetQuota(ctx, path, limit) })
}

// StartSnapshot implements admin.Backend.
func (a AuditedBackend) StartSnapshot(ctx context.Context, creation admin.SnapshotCreation) (created admin.Snapshot, err error) {
	entry := auditlog.Entry{Operation: "snapshot create", Path: creation.Path, Detail: fmt.Sprintf("%q", creation.Name)}
	err = a.runCommand(ctx, []auditlog.Entry{entry}, func(entries *[]auditlog.Entry) error {
		if created, err = a.Backend.StartSnapshot(ctx, creation); created.ID == 0 {
			(*entries)[0].Result, (*entries)[0].Error = auditlog.Unknown, "the creation is in progress"
		}
		return err
	})
	return created, err
}

// DeleteSnapshot implements admin.Backend.
func (a AuditedBackend) DeleteSnapshot(ctx context.Context, id uint64) error {
	treePath, name := a.findSnapshot(id)
	return a.recordCall(ctx, "snapshot delete", treePath, name, func() error { return a.Backend.DeleteSnapshot(ctx, id) })
}

// RenameSnapshot implements admin.Backend.
func (a AuditedBackend) RenameSnapshot(ctx context.Context, renamed admin.Snapshot) error {
	treePath, name := a.findSnapshot(renamed.ID)
	return a.recordCall(ctx, "snapshot rename", treePath, fmt.Sprintf("%s to %q", name, renamed.Name), func() error { return a.Backend.RenameSnapshot(ctx, renamed) })
}

// RestoreSnapshot implements admin.Backend.
func (a AuditedBackend) RestoreSnapshot(ctx context.Context, pair admin.SnapshotPair, report func(*admin.RestoreEvent) error) error {
	treePath, name := a.findSnapshot(pair.New)
	return a.recordCall(ctx, "snapshot restore", treePath, name, func() error { return a.Backend.RestoreSnapshot(ctx, pair, report) })
}

// SetSnapshotSchedule implements admin.Backend.
func (a AuditedBackend) SetSnapshotSchedule(ctx context.Context, schedule admin.SnapshotSchedule) error {
	detail := fmt.Sprintf("every %v, keep %d", schedule.Interval, schedule.KeptCount)
	return a.recordCall(ctx, "snapshot schedule", string(schedule.Path), detail, func() error { return a.Backend.SetSnapshotSchedule(ctx, schedule) })
}

// SetRetention implements admin.Backend.
func (a AuditedBackend) SetRetention(ctx context.Context, retention admin.Retention) error {
	command := selectCommand(retention.Duration != 0, "trash enable", "trash disable")
	return a.recordCall(ctx, command, string(retention.Path), fmt.Sprint("retention ", retention.Duration), func() error { return a.Backend.SetRetention(ctx, retention) })
}

// PurgeTrash implements admin.Backend. The call that finds nothing more has no entry.
func (a AuditedBackend) PurgeTrash(ctx context.Context, treePath []byte) (count int, err error) {
	a.auditedTrashPaths = map[string]bool{string(treePath): a.hasAuditedDeletions(treePath)}
	err = a.runCommand(ctx, []auditlog.Entry{{Operation: "trash purge", Path: treePath}}, func(entries *[]auditlog.Entry) error {
		if count, err = a.Backend.PurgeTrash(ctx, treePath); count > 0 {
			(*entries)[0].Detail = fmt.Sprint("entry count ", count)
		} else if err == nil {
			*entries = nil
		}
		return err
	})
	return count, err
}

// RestoreTrash implements admin.Backend, with an entry for each restoration.
func (a AuditedBackend) RestoreTrash(ctx context.Context, restorations []admin.Restoration) (results []admin.RestorationResult, err error) {
	entries := make([]auditlog.Entry, len(restorations))
	a.auditedTrashPaths = map[string]bool{}
	for index, restoration := range restorations {
		if a.isDeletionAudited(toTrashKey(restoration.TrashKey)) {
			a.auditedTrashPaths[string(restoration.Path)] = true
		}
		entries[index] = auditlog.Entry{Operation: "trash restore", Path: restoration.Path, NewPath: restoration.Target}
	}
	err = a.runCommand(ctx, entries, func(*[]auditlog.Entry) error {
		results, err = a.Backend.RestoreTrash(ctx, restorations)
		for index, result := range results {
			if result.Failure != "" {
				entries[index].Result, entries[index].Error = auditlog.Failed, result.Failure
			}
		}
		return err
	})
	return results, err
}

// DeleteFoundFiles implements admin.Backend, with an entry for each file that it has not skipped.
func (a AuditedBackend) DeleteFoundFiles(ctx context.Context, files []admin.FoundFile) (results []admin.DeletionResult, err error) {
	candidates := make([]auditlog.Entry, len(files))
	for index, file := range files {
		candidates[index] = auditlog.Entry{Operation: "find --delete", Path: file.Path}
	}
	err = a.runCommand(ctx, candidates, func(entries *[]auditlog.Entry) error {
		results, err = a.Backend.DeleteFoundFiles(ctx, files)
		*entries = nil
		for index, result := range results {
			entry := candidates[index]
			if result.Outcome == admin.DeletionFailed {
				entry.Result, entry.Error = auditlog.Failed, result.Failure
			} else if result.Outcome != admin.FileDeleted {
				continue
			}
			*entries = append(*entries, entry)
		}
		return err
	})
	return results, err
}

// SetAuditedTree implements admin.Backend.
func (a AuditedBackend) SetAuditedTree(ctx context.Context, tree admin.AuditedTree) error {
	command := selectCommand(tree.IsEnabled, "audit enable", "audit disable")
	return a.recordCall(ctx, command, string(tree.Path), "", func() error { return a.Backend.SetAuditedTree(ctx, tree) })
}

// SetAuditRetention implements admin.Backend.
func (a AuditedBackend) SetAuditRetention(ctx context.Context, retention time.Duration) error {
	return a.recordCall(ctx, "audit retention", "", retention.String(), func() error { return a.Backend.SetAuditRetention(ctx, retention) })
}
