package trash

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// waitLifetime is above the longest interval at which a client repeats a delayed request.
const waitLifetime = 20 * time.Second

// spaceWait spans one writer's requests for the space of a file until one is refused or the file is granted.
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

// waitTable maps each waitKey to its current *spaceWait.
type waitTable struct{ waitByKey sync.Map }

type waitKey struct {
	file   object.FileID
	writer clientstate.Key
}

func makeWaitKey(shortage recovery.Shortage) waitKey { return waitKey{shortage.File, shortage.Writer} }

// joinWait needs the lock of the file.
func (t *waitTable) joinWait(shortage recovery.Shortage) *spaceWait {
	value, _ := t.waitByKey.Load(makeWaitKey(shortage))
	wait, _ := value.(*spaceWait)
	if wait == nil || wait.grantEpoch != shortage.GrantEpoch {
		wait = &spaceWait{grantEpoch: shortage.GrantEpoch}
	}
	wait.requestTime.Store(new(time.Now()))
	t.waitByKey.Store(makeWaitKey(shortage), wait)
	return wait
}

func (t *waitTable) endWait(shortage recovery.Shortage) { t.waitByKey.Delete(makeWaitKey(shortage)) }

func (t *waitTable) removeAbandonedWaits() {
	for key, wait := range t.waitByKey.Range {
		if time.Since(*wait.(*spaceWait).requestTime.Load()) > waitLifetime {
			t.waitByKey.CompareAndDelete(key, wait)
		}
	}
}
