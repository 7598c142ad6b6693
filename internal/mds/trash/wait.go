package trash

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// waitLifetime is above the longest interval at which a client repeats a delayed request.
const waitLifetime = 20 * time.Second

// spaceWait spans a file's requests for space until one is refused or the file is granted.
// A census decides only the wait that it followed, because a later one can depend on later deletions.
type spaceWait struct {
	grantEpoch  object.Epoch
	requestTime atomic.Pointer[time.Time]
	// isRefused means that a census could not cover a request.
	isRefused atomic.Bool
}

type request struct {
	recovery.Shortage
	wait *spaceWait
}

// waitTable maps each object.FileID to its current *spaceWait.
type waitTable struct{ waitByFile sync.Map }

// joinWait needs the lock of the file.
func (t *waitTable) joinWait(shortage recovery.Shortage) *spaceWait {
	value, _ := t.waitByFile.Load(shortage.File)
	wait, _ := value.(*spaceWait)
	if wait == nil || wait.grantEpoch != shortage.GrantEpoch {
		wait = &spaceWait{grantEpoch: shortage.GrantEpoch}
	}
	wait.requestTime.Store(new(time.Now()))
	t.waitByFile.Store(shortage.File, wait)
	return wait
}

func (t *waitTable) endWait(file object.FileID) { t.waitByFile.Delete(file) }

func (t *waitTable) removeAbandonedWaits() {
	for file, wait := range t.waitByFile.Range {
		if time.Since(*wait.(*spaceWait).requestTime.Load()) > waitLifetime {
			t.waitByFile.CompareAndDelete(file, wait)
		}
	}
}
