package flushbarrier

import (
	"context"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// rememberedWriteCount is the number of recent writes whose retransmissions an IndirectGrant recognizes.
const rememberedWriteCount = 4096

// IndirectGrant is a write layout of a Linux host that has no write intent. Its
// data servers refuse its epoch, and pass each call to the metadata server.
type IndirectGrant struct {
	Grant
	// Context ends with the layout.
	Context context.Context
	cancel  context.CancelFunc
	// ContentionTime is the latest time at which another client was known to need the file.
	ContentionTime time.Time
	// CallTime is the start of the latest call.
	CallTime time.Time
	writes   map[object.IndirectCallID]func() error
	// writeIDs holds the keys of writes, oldest first.
	writeIDs []object.IndirectCallID
}

// DeduplicateWrite returns a function that calls write, or waits for the result of an earlier write with
// id. A copy that ran after the host had its answer could overwrite the host's next write.
func (g *IndirectGrant) DeduplicateWrite(id object.IndirectCallID, write func() error) func() error {
	if g.writes[id] == nil {
		g.writes[id] = sync.OnceValue(write)
		g.writeIDs = append(g.writeIDs, id)
	}
	if len(g.writeIDs) > rememberedWriteCount {
		delete(g.writes, g.writeIDs[0])
		g.writeIDs = g.writeIDs[1:]
	}
	return g.writes[id]
}

// AddIndirectGrant records grant as the indirect grant of client. Its context also ends with ctx.
func (b *Barrier) AddIndirectGrant(ctx context.Context, client clientstate.Key, grant Grant) *IndirectGrant {
	if b.IndirectGrants == nil {
		b.IndirectGrants = map[clientstate.Key]*IndirectGrant{}
	}
	indirect := &IndirectGrant{Grant: grant, ContentionTime: grant.Time, writes: map[object.IndirectCallID]func() error{}}
	indirect.Context, indirect.cancel = context.WithCancel(ctx)
	b.IndirectGrants[client] = indirect
	return indirect
}

// RemoveIndirectGrant undoes AddIndirectGrant, and reports whether there was anything to undo.
func (b *Barrier) RemoveIndirectGrant(client clientstate.Key) bool {
	grant := b.IndirectGrants[client]
	if grant != nil {
		grant.cancel()
		delete(b.IndirectGrants, client)
	}
	return grant != nil
}

// FindIndirectGrant returns the indirect grant with epoch and its holder, or nil.
func (b *Barrier) FindIndirectGrant(epoch object.Epoch) (clientstate.Key, *IndirectGrant) {
	for client, grant := range b.IndirectGrants {
		if grant.Epoch == epoch {
			return client, grant
		}
	}
	return 0, nil
}
