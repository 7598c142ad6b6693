package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// SetQuota implements admin.Backend.
func (b *Backend) SetQuota(ctx context.Context, path string, limit *admin.QuotaUpdate) error {
	directory, err := b.Namespace.ResolvePath(path)
	if err == nil && limit == nil {
		b.Namespace.RemoveQuota(directory.ID)
	} else if err == nil {
		err = b.Namespace.SetQuota(directory.ID, b.mergeQuotaLimit(directory.ID, *limit))
	}
	if errors.Is(err, namespace.ErrInvalidQuota) {
		err = fmt.Errorf("%w: %q: %w", admin.ErrBadRequest, path, err)
	} else if err != nil {
		err = fmt.Errorf("%q: %w", path, err)
	}
	return b.finishChange(ctx, err)
}

// mergeQuotaLimit returns the limits of directory after update.
func (b *Backend) mergeQuotaLimit(directory object.FileID, update admin.QuotaUpdate) namespace.QuotaAmount {
	var limit namespace.QuotaAmount
	for _, quota := range b.Namespace.ListQuotas() {
		if quota.Directory == directory {
			limit = quota.Limit
		}
	}
	return namespace.QuotaAmount{Bytes: *cmp.Or(update.Bytes, &limit.Bytes), FileCount: *cmp.Or(update.FileCount, &limit.FileCount)}
}

// ListQuotas implements admin.Backend.
func (b *Backend) ListQuotas(ctx context.Context) ([]admin.Quota, error) {
	var quotas []admin.Quota
	for _, quota := range b.Namespace.ListQuotas() {
		quotas = append(quotas, admin.Quota{
			Directory: quota.Directory, Path: b.findPath(quota.Directory),
			Limit: admin.QuotaAmount(quota.Limit), Usage: admin.QuotaAmount(quota.Usage), IsCounting: quota.IsCounting,
		})
	}
	slices.SortFunc(quotas, func(first, second admin.Quota) int { return bytes.Compare(first.Path, second.Path) })
	return quotas, b.finishCall(ctx, nil)
}
