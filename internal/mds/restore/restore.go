// Package restore turns a metadata backup into the directory of an MDS member
// that the data servers accept. It changes and deletes no object: it fences them,
// and rewrites each file's record to match what they hold. An object that it does
// not make a mirror is referred to by no file, so no repair or deletion reaches it.
package restore

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/audit"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// termMargin separates the restore's term from the highest that a reachable
// server has seen, so that it also exceeds terms that only others have seen.
const termMargin = 1024

// Config describes a restore.
type Config struct {
	// Directory receives the member's files. It must be absent or empty.
	Directory string
	Backup    io.Reader
	TLS       *tls.Config
	// ControlAddresses adds the data servers that joined or moved after the backup.
	ControlAddresses []string
	// SkippedServers names the data servers of the backup that may be unreachable.
	SkippedServers []string
	// ReportFile receives each file whose Outcome is not OutcomeUnchanged.
	ReportFile func(FileReport)
}

// FileReport describes a file that differs from the backup.
type FileReport struct {
	// Path is empty if the file has no name.
	Path    string  `json:"path"`
	Outcome Outcome `json:"outcome"`
	// IsInTrash means that the file was in the trash at the backup, and is there again.
	IsInTrash bool `json:"in_trash,omitempty"`
	// FormerSize is the size in the backup if the file is now shorter, which
	// means either a truncate or the loss of a trailing hole.
	FormerSize uint64 `json:"former_size,omitempty"`
}

// Summary describes a completed restore.
type Summary struct {
	// Term is below the term of every leader of the restored cluster.
	Term        uint64 `json:"term"`
	ServerCount int    `json:"server_count"`
	// FileCounts counts the files that have or had objects.
	FileCounts map[Outcome]int `json:"file_counts"`
	// OrphanCount is the number of objects that were kept and that no file refers to.
	OrphanCount int `json:"orphan_count"`
	// HasNewerPolicy means that the data servers had later export rules or host certificates than the backup, which now apply.
	HasNewerPolicy bool `json:"has_newer_policy"`
	// InactiveServers names the running data servers that the backup has as dead, draining or in maintenance, as they now are again.
	InactiveServers []string `json:"inactive_servers,omitempty"`
}

// Run restores a backup. It works on a copy in the temporary directory and writes
// Config.Directory last. Once it has admitted the data servers, they refuse all
// older metadata; after a failure it can be run again.
func Run(ctx context.Context, config Config) (summary Summary, err error) {
	if err := metastore.CheckEmpty(config.Directory); err != nil {
		return summary, err
	}
	workDirectory, err := os.MkdirTemp("", "mirrorfs-restore-")
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(workDirectory)) }()
	info, err := metastore.Restore(ctx, workDirectory, config.Backup, 0)
	if err != nil {
		return summary, err
	}
	store, err := metastore.Open(metastore.Config{Directory: workDirectory})
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	leader, err := store.AwaitLeadership(ctx)
	if err != nil {
		return summary, err
	}
	if summary, err = reconcileMetadata(ctx, config, leader, info.Term); err != nil {
		return summary, err
	}
	return summary, copyMetadata(ctx, store, config.Directory, summary.Term)
}

func reconcileMetadata(ctx context.Context, config Config, leader *metastore.Leader, backupTerm uint64) (Summary, error) {
	clusterID, stored, err := serverregistry.LoadStoredServers(leader)
	if err != nil {
		return Summary{}, err
	}
	servers, err := connectServers(ctx, config, clusterID, stored)
	defer func() {
		for _, server := range servers {
			server.client.Close()
		}
	}()
	if err != nil {
		return Summary{}, err
	}
	term := backupTerm
	for _, server := range servers {
		term = max(term, server.identity.History.Term)
	}
	term += termMargin
	for _, server := range servers {
		if err := server.admit(ctx, clusterID, term); err != nil {
			return Summary{}, err
		}
	}

	names, err := namespace.New(leader, namespace.Config{DefaultMirrorCount: recovery.MinimumMirrorCount})
	if err != nil {
		return Summary{}, err
	}
	if err := names.RaiseChangeAttributes(ctx, uint64(getRestoreEpoch(term))); err != nil {
		return Summary{}, err
	}
	walk := fileWalk{
		leader: leader, names: names, servers: servers, stored: stored, reportFile: config.ReportFile, termEndEpoch: getRestoreEpoch(backupTerm + 1),
		isPurged: map[object.FileID]bool{}, reportByTrashedFile: map[object.FileID]FileReport{},
		missingByContent: map[contentKey][]namespace.MissingContent{},
		summary:          Summary{Term: term, ServerCount: len(servers), FileCounts: map[Outcome]int{}},
	}
	if err := walk.reconcileFiles(ctx); err != nil {
		return Summary{}, err
	}
	walk.reportMissingContent()
	names.RandomizeVersionIDs()
	if err := names.FilterTrash(ctx, walk.finishTrashEntry); err != nil {
		return Summary{}, err
	}
	for _, server := range servers {
		if err := serverregistry.RecordRestoredServer(leader, server.identity, server.sequence, term); err != nil {
			return Summary{}, err
		}
		if server.stored.Policy != serverregistry.PolicyActive {
			walk.summary.InactiveServers = append(walk.summary.InactiveServers, server.identity.Name)
		}
	}
	slices.Sort(walk.summary.InactiveServers)
	serverregistry.RecordRestore(leader, term)
	if walk.summary.HasNewerPolicy, err = restorePolicy(ctx, leader, servers); err != nil {
		return Summary{}, err
	}
	if err := deleteClientRecords(leader); err != nil {
		return Summary{}, err
	}
	auditLog, err := audit.OpenInTerm(leader, term)
	if err != nil {
		return Summary{}, err
	}
	auditLog.RecordGap("the metadata was restored, so the entries that followed its backup are lost")
	return walk.summary, leader.WaitDurable(ctx)
}

// deleteClientRecords forbids every reclaim: other clients may have held the
// same locks since the backup (RFC 8881 section 8.4.3).
func deleteClientRecords(leader *metastore.Leader) error {
	for _, prefix := range []records.Prefix{
		records.PrefixClient, records.PrefixReclaimable, records.PrefixReplay, records.PrefixInterruptedCreate, records.PrefixExpiredOpens,
	} {
		var keys [][]byte
		err := leader.Scan([]byte{byte(prefix)}, []byte{byte(prefix) + 1}, func(key, _ []byte) bool {
			keys = append(keys, slices.Clone(key))
			return true
		})
		if err != nil {
			return err
		}
		for _, key := range keys {
			records.Delete(leader, key)
		}
	}
	return nil
}

// copyMetadata writes the content of store to directory as the seed of a cluster with terms above term.
func copyMetadata(ctx context.Context, store *metastore.Store, directory string, term uint64) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		_, err := store.Backup(ctx, writer)
		writer.CloseWithError(err)
	}()
	_, err := metastore.Restore(ctx, directory, reader, term)
	return err
}
