// Package flushquery finds the write grant of a Linux host, and asks its mirrors what they have received under it.
package flushquery

import (
	"context"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// defaultTimeout is the time after which a mirror counts as unreachable.
const defaultTimeout = 3 * time.Second

// Querier sends the queries of one leadership term.
type Querier struct {
	ctx      context.Context
	files    *filestate.Table
	registry *serverregistry.Registry
}

// NewQuerier returns a Querier whose calls end with ctx.
func NewQuerier(ctx context.Context, files *filestate.Table, registry *serverregistry.Registry) *Querier {
	return &Querier{ctx, files, registry}
}

// QueryFlush asks the mirrors of grant for their state, and tells them its policy. It unlocks entry meanwhile.
func (q *Querier) QueryFlush(entry *filestate.Entry, grant *flushbarrier.Grant) flushbarrier.Mirrors {
	return q.QueryMirrors(entry, grant, defaultTimeout, control.FlushQuery{})
}

// QueryMirrors sends query with the epoch and the policy of grant. It unlocks entry meanwhile.
func (q *Querier) QueryMirrors(entry *filestate.Entry, grant *flushbarrier.Grant, timeout time.Duration, query control.FlushQuery) flushbarrier.Mirrors {
	query.Epoch, query.Policy = grant.Epoch, grant.Policy
	q.files.Suspend(entry)
	defer q.files.Resume(entry)
	ctx, cancel := context.WithTimeout(q.ctx, timeout)
	defer cancel()
	mirrors := make(flushbarrier.Mirrors, len(grant.Locations))
	var queries sync.WaitGroup
	for index, location := range grant.Locations {
		queries.Go(func() {
			state, err := q.registry.QueryFlush(ctx, location, query)
			mirrors[index] = flushbarrier.Mirror{FlushState: state, IsUnreachable: err != nil}
		})
	}
	queries.Wait()
	return mirrors
}

// FindLayoutGrant returns the direct or indirect write grant in the layout of a Linux host, or nil.
func FindLayoutGrant(entry *filestate.Entry, client clientstate.Key) *flushbarrier.Grant {
	if indirect := entry.Barrier.IndirectGrants[client]; indirect != nil {
		return &indirect.Grant
	} else if layout := entry.Layouts[client]; layout != nil && layout.HasWrite {
		return layout.LinuxGrant
	}
	return nil
}

// FindGrant returns the write grant of client, from before a restart too, or nil unless it is a Linux host.
func FindGrant(entry *filestate.Entry, client clientstate.Key) *flushbarrier.Grant {
	if grant := FindLayoutGrant(entry, client); grant != nil {
		return grant
	}
	file := entry.File
	if !file.IsHeldBy(client) || !file.Intent.SavesWithoutCommit {
		return nil
	}
	grant := &flushbarrier.Grant{Epoch: file.GrantEpoch}
	for index := range file.Mirrors {
		if mirror := &file.Mirrors[index]; mirror.ReceivesWrites() {
			location := file.Locate(mirror)
			if mirror.IsSuspect {
				// The run that knew the flush has ended. The current one would show no interruption.
				location.Boot = 0
			}
			grant.Locations = append(grant.Locations, location)
		}
	}
	return grant
}
