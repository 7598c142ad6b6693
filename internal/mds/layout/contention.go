package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
)

// holdDurations is how long a flushing Linux client keeps a contended layout, by backoff level.
//
// Linux cancels a flush on a recall and starts it again, so two hosts can take the
// layout from each other forever. They must not be sent to the metadata server
// instead: Linux hangs if it is refused a layout in the middle of a flush to
// several mirrors (journal/linux-client.md).
var holdDurations = [...]time.Duration{
	0, 25 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond,
	1600 * time.Millisecond, 6400 * time.Millisecond, 25600 * time.Millisecond,
}

// beginFlushGrant returns the hold of a new write grant of client, and raises its level for the next one.
func beginFlushGrant(entry *filestate.Entry, client clientstate.Key) time.Duration {
	if entry.BackoffLevels == nil {
		entry.BackoffLevels = map[clientstate.Key]int{}
	}
	level := min(entry.BackoffLevels[client], len(holdDurations)-1)
	entry.BackoffLevels[client] = level + 1
	return holdDurations[level]
}

// recordFlushProgress makes the next hold of client shorter than the one in which it saved data.
func recordFlushProgress(entry *filestate.Entry, client clientstate.Key) {
	if level := entry.BackoffLevels[client] - 2; level > 0 {
		entry.BackoffLevels[client] = level
	} else {
		delete(entry.BackoffLevels, client)
	}
}
