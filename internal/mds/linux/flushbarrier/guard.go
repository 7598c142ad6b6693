package flushbarrier

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Guard lets other clients change a file of which a host with sync may have the page of a killed write.
// That write was never confirmed, so its write-back may be refused instead of awaited. The write of a live
// process looks the same, and is refused too. So only the changes that such a process has no reason
// to overwrite go ahead: appends, and those under a lock. See journal/killed-linux-writes.md.
//
// Invariant: Changed covers every byte that another client has saved since the guard began.
// Unless it is empty, the host has no direct write layout.
type Guard struct {
	Changed object.RangeSet
	// Waiters are the new writers that neither append nor lock. Their changes wait for the end of the guard.
	Waiters []clientstate.Key
	// Deadline is the time by which the host has started its write-back. It is not durable.
	Deadline time.Time
	// waitStartTimes has the time at which each client first became a waiter. It is not durable.
	waitStartTimes map[clientstate.Key]time.Time
}

// maxGuardWait ends the wait for a guard that further recoveries keep extending. The guard then protects that client's changes as it does appends.
const maxGuardWait = WriteBackTimeout + writeBackPeriod

// AddWaiter adds client to Waiters, or removes it once it has waited for maxGuardWait.
func (g *Guard) AddWaiter(now time.Time, client clientstate.Key) {
	if g.waitStartTimes == nil {
		g.waitStartTimes = map[clientstate.Key]time.Time{}
	}
	if g.waitStartTimes[client].IsZero() {
		g.waitStartTimes[client] = now
	}
	g.Waiters = slices.DeleteFunc(g.Waiters, func(waiter clientstate.Key) bool { return waiter == client })
	if now.Sub(g.waitStartTimes[client]) < maxGuardWait {
		g.Waiters = append(g.Waiters, client)
	}
}

// CodeXDR implements xdr.Value.
func (g *Guard) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, (*[]object.Range)(&g.Changed), object.MaxRangeCount, func(c *xdr.Codec, changed *object.Range) {
		xdr.Uint64(c, &changed.Offset)
		xdr.Uint64(c, &changed.Length)
	})
	xdr.SliceFunc(c, &g.Waiters, math.MaxInt32, xdr.Uint64[clientstate.Key])
}

// FindOverlap returns the part of written that another client has changed. g may be nil.
func (g *Guard) FindOverlap(written object.Range) object.RangeSet {
	if g == nil {
		return nil
	}
	return object.RangeSet{written}.RemoveRanges(object.RangeSet{written}.RemoveRanges(g.Changed...)...)
}

// UndoesChanges reports whether a write of data at offset replaces a byte of overlap by another. stored is the file's content from offset on.
// Linux can extend an append to its whole page, and so repeat the bytes that precede it.
func UndoesChanges(overlap object.RangeSet, offset uint64, data, stored []byte) bool {
	length := uint64(len(stored))
	return slices.ContainsFunc(overlap, func(changed object.Range) bool {
		start, end := min(changed.Offset-offset, length), min(changed.GetEnd()-offset, length)
		return !bytes.Equal(data[start:end], stored[start:end])
	})
}

// IsBehindGuard reports whether client is among the Waiters of a guard.
func (b *Barrier) IsBehindGuard(client clientstate.Key) bool {
	for _, guard := range b.Guards {
		if slices.Contains(guard.Waiters, client) {
			return true
		}
	}
	return false
}

// NeedsWriteRanges reports whether a guard must see each write of the Linux host client, which a direct layout would prevent.
func (b *Barrier) NeedsWriteRanges(client clientstate.Key) bool {
	for host, guard := range b.Guards {
		if host != client || len(guard.Changed) > 0 {
			return true
		}
	}
	return false
}
