package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/nfs4"
)

const (
	// maxConflictCount is the number of conflicts in a series that recalls resolve.
	maxConflictCount = 8
	// maxConflictInterval ends a series. It is below holdTimeout, so the retries of
	// a client that waits for a dead writer form none.
	maxConflictInterval = 2 * time.Second
)

// redirectContendedWriter counts a request for a write layout, and reports whether
// the client must write through the metadata server instead.
//
// Linux cancels its writes on a recall and asks for their range again at once, so
// two hosts can take the layout from each other forever (journal/linux-client.md).
// A request for the whole file is never redirected: it is part of an OPEN, or
// comes from package client, which finishes its writes before it returns a layout.
func redirectContendedWriter(entry *filestate.Entry, client recovery.ClientKey, args *nfs4.LayoutGetArgs, now time.Time) bool {
	if args.Length == nfs4.LengthToEOF || !entry.File.HasIntent() || entry.File.IsHeldBy(client) {
		return false
	}
	if now.Sub(entry.ConflictTime) > maxConflictInterval {
		entry.ConflictCount = 0
	}
	entry.ConflictCount++
	entry.ConflictTime = now
	return entry.ConflictCount > maxConflictCount
}
