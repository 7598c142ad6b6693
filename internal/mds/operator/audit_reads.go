package operator

import (
	"context"
	"fmt"
	"io"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// These calls change nothing, but reveal audited data or handles with which the caller reads it from the data servers.

// recordRead returns once entry is durable.
func (a AuditedBackend) recordRead(ctx context.Context, entry auditlog.Entry) error {
	entry.Actor, entry.Result = admin.GetActor(ctx), auditlog.OK
	a.AuditLog.RecordAccess(entry, !a.IsMetadataFull.Load())
	return a.finishCall(ctx, nil)
}

// GetMirrors implements admin.Backend.
func (a AuditedBackend) GetMirrors(ctx context.Context, file object.FileID) (admin.MirrorSet, error) {
	set, err := a.Backend.GetMirrors(ctx, file)
	if err != nil || !a.Namespace.IsAudited(file) {
		return set, err
	}
	entry := auditlog.Entry{Operation: "verify", Path: []byte(a.Namespace.DescribePath(file)), File: file}
	entry.OtherPaths, entry.HasUnlistedPaths = a.Namespace.ListOtherAuditedPaths(file, string(entry.Path))
	return set, a.recordRead(ctx, entry)
}

// ListOrphans implements admin.Backend. The metadata may lack the file of an orphan, so the entry concerns every tree.
func (a AuditedBackend) ListOrphans(ctx context.Context, store object.StoreID, after object.ID) (admin.OrphanPage, error) {
	page, err := a.Backend.ListOrphans(ctx, store, after)
	if err != nil || len(page.Orphans) == 0 || len(a.Namespace.GetAuditRoots()) == 0 {
		return page, err
	}
	detail := fmt.Sprintf("server %s, object count %d", a.Registry.GetView(store).Name, len(page.Orphans))
	return page, a.recordRead(ctx, auditlog.Entry{Operation: "orphans", Detail: detail, HasUnlistedPaths: true})
}

// WriteBackup implements admin.Backend. A backup has the names and attributes of every tree.
func (a AuditedBackend) WriteBackup(ctx context.Context, output io.Writer) error {
	if a.isMetadataConfirmed() && len(a.Namespace.GetAuditRoots()) > 0 {
		if err := a.recordRead(ctx, auditlog.Entry{Operation: "backup", HasUnlistedPaths: true}); err != nil {
			return err
		}
	}
	return a.Backend.WriteBackup(ctx, output)
}
