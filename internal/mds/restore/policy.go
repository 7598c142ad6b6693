package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/exporttable"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// restorePolicy adopts the newest export rules and host certificates that servers have, unless the backup has them.
func restorePolicy(ctx context.Context, leader *metastore.Leader, servers []*dataServer) (isNewer bool, err error) {
	var newest control.AccessPolicy
	for _, server := range servers {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		policy, err := server.client.ReadPolicy(callContext, server.header)
		cancel()
		// A server of the previous release has no copy.
		if err != nil && !errors.Is(err, rpc.ErrProcedureUnavailable) {
			return false, fmt.Errorf("read the export rules and host certificates of data server %q: %w", server.identity.Name, err)
		}
		if policy.Version > newest.Version {
			newest = policy
		}
	}
	return exporttable.RestorePolicy(leader, newest)
}
