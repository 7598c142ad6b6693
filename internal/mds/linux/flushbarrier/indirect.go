package flushbarrier

import (
	"context"
	"sync"

	"github.com/zeebo/xxh3"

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
	calls   boundedMap[object.IndirectCallID, func() error]
	writes  boundedMap[writeContent, *mirroredWrite]
}

// writeContent is equal for the copies of one WRITE that Linux sends to each mirror.
type writeContent struct {
	offset uint64
	digest xxh3.Uint128
}

// mirroredWrite counts the WRITEs with one content. A copy is new if its mirror has
// passed more of them than have run, which holds for at least one copy of every WRITE.
type mirroredWrite struct {
	copyCounts  map[object.StoreID]int
	runCount    int
	awaitLatest func() error
}

// DeduplicateWrite returns a function that calls write, or waits for the result of an earlier transmission
// of call or of its copy from another mirror. A second run could undo a change that has followed the first.
func (g *IndirectGrant) DeduplicateWrite(call object.IndirectCall, write func() error) func() error {
	return g.calls.loadOrCreate(call.ID, func() func() error {
		mirrored := g.writes.loadOrCreate(writeContent{call.ID.Offset, xxh3.Hash128(call.Data)}, func() *mirroredWrite {
			return &mirroredWrite{copyCounts: map[object.StoreID]int{}}
		})
		if mirrored.copyCounts[call.ID.Store]++; mirrored.copyCounts[call.ID.Store] > mirrored.runCount {
			mirrored.runCount++
			mirrored.awaitLatest = sync.OnceValue(write)
		}
		return mirrored.awaitLatest
	})
}

// boundedMap retains the rememberedWriteCount keys that were added last. Its zero value is empty.
type boundedMap[K comparable, V any] struct {
	values map[K]V
	keys   []K
}

func (m *boundedMap[K, V]) loadOrCreate(key K, create func() V) V {
	if m.values == nil {
		m.values = map[K]V{}
	}
	if _, found := m.values[key]; !found {
		m.values[key] = create()
		m.keys = append(m.keys, key)
	}
	if len(m.keys) > rememberedWriteCount {
		delete(m.values, m.keys[0])
		m.keys = m.keys[1:]
	}
	return m.values[key]
}

// AddIndirectGrant records grant as the indirect grant of client. Its context also ends with ctx.
func (b *Barrier) AddIndirectGrant(ctx context.Context, client clientstate.Key, grant Grant) *IndirectGrant {
	if b.IndirectGrants == nil {
		b.IndirectGrants = map[clientstate.Key]*IndirectGrant{}
	}
	b.IndirectGrants[client] = newIndirectGrant(ctx, grant)
	return b.IndirectGrants[client]
}

func newIndirectGrant(ctx context.Context, grant Grant) *IndirectGrant {
	indirect := &IndirectGrant{Grant: grant}
	indirect.Context, indirect.cancel = context.WithCancel(ctx)
	return indirect
}

// InheritIndirectGrant keeps the indirect grant of an earlier term with epoch valid until the mark or ctx ends.
func (m *Mark) InheritIndirectGrant(ctx context.Context, epoch object.Epoch) {
	m.inheritedGrant = newIndirectGrant(ctx, Grant{Epoch: epoch})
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
	for client, mark := range b.Marks {
		if grant := mark.inheritedGrant; grant != nil && grant.Epoch == epoch {
			return client, grant
		}
	}
	return 0, nil
}
