package serverregistry

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// An empty directory begins a new cluster, but may also be a lost or unmounted disk of an existing one, and the data
// servers of the same host may be empty too. New metadata therefore affects no client and no dedicated witness until
// it has admitted servers of two failure domains. Before that, it could not store any file content either.

// newClusterKey exists from the creation of the cluster ID until then.
var newClusterKey = records.MakeKey(records.PrefixCluster, 0)

func (r *Registry) isEstablished() bool {
	return !r.history.isNew || len(r.listAdmittedDomains()) >= recovery.MinimumMirrorCount
}

// AwaitEstablishment returns once the metadata has ever admitted data servers of two failure domains, or ctx has ended.
func (r *Registry) AwaitEstablishment(ctx context.Context) {
	r.waitUntil(ctx, func() bool { return len(r.listAdmittedDomains()) > 0 && r.isEstablished() })
}

func (r *Registry) finishCreation() {
	if r.AwaitEstablishment(r.ctx); r.history.isNew && r.ctx.Err() == nil {
		records.Delete(r.config.Leader, newClusterKey)
	}
}
