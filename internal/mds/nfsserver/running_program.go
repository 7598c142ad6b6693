package nfsserver

import (
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The delays between the attempts of retryBusyProgram double, and add up to 1.3 s.
const (
	minBusyProgramDelay = 5 * time.Millisecond
	maxBusyProgramDelay = 640 * time.Millisecond
)

// retryBusyProgram repeats attempt while it gives openstate.ErrProgramBusy. A mount closes a file only some time after
// its process, because the kernel does not wait for RELEASE. It also keeps the open of a program, until a push ends that.
func (c *compound) retryBusyProgram(file object.FileID, attempt func() error) error {
	for delay := minBusyProgramDelay; ; delay *= 2 {
		err := attempt()
		if !errors.Is(err, openstate.ErrProgramBusy) || delay > maxBusyProgramDelay {
			return err
		}
		awaitPushes(c.pusher.PushVersion(c.opens.ListOtherPushReceivers(c.client, file, openstate.ShareBoth), coherence.FileVersion{File: file}))
		if !contexttime.Sleep(c.ctx, delay) {
			return c.ctx.Err()
		}
	}
}
