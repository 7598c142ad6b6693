package operator

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

// GetAuditSettings implements admin.Backend.
func (b *Backend) GetAuditSettings(ctx context.Context) (admin.AuditSettings, error) {
	settings := admin.AuditSettings{Retention: b.AuditLog.GetRetention()}
	for directory := range b.Namespace.GetAuditRoots() {
		if !b.Namespace.IsRetiredAuditRoot(directory) {
			settings.Paths = append(settings.Paths, b.findPath(directory))
		}
	}
	slices.SortFunc(settings.Paths, bytes.Compare)
	return settings, b.finishCall(ctx, nil)
}

// SetAuditedTree implements admin.Backend.
func (b *Backend) SetAuditedTree(ctx context.Context, tree admin.AuditedTree) error {
	directory, err := b.Namespace.ResolveDirectory(string(tree.Path))
	if err == nil && !tree.IsEnabled && !b.Namespace.GetAuditRoots()[directory] && b.Namespace.IsAudited(directory) {
		return b.finishCall(ctx, fmt.Errorf("%w: %q is inside an audited tree, expected the root of one", admin.ErrBadRequest, tree.Path))
	}
	if err == nil {
		err = b.Namespace.SetAuditRoot(directory, tree.IsEnabled)
	}
	if err != nil {
		return b.finishCall(ctx, fmt.Errorf("%q: %w", tree.Path, err))
	}
	b.DiscardClientCaches()
	return b.finishChange(ctx, nil)
}

// SetAuditRetention implements admin.Backend.
func (b *Backend) SetAuditRetention(ctx context.Context, retention time.Duration) error {
	if retention < auditlog.MinRetention || retention > auditlog.MaxRetention {
		return fmt.Errorf("%w: retention %v, expected %v to %v", admin.ErrBadRequest, retention, auditlog.MinRetention, auditlog.MaxRetention)
	}
	b.AuditLog.SetRetention(retention)
	return b.finishChange(ctx, nil)
}

// ReadAuditLog implements admin.Backend.
func (b *Backend) ReadAuditLog(ctx context.Context, query auditlog.Query) (auditlog.Page, error) {
	page, err := b.AuditLog.ReadPage(query)
	return page, b.finishCall(ctx, err)
}
