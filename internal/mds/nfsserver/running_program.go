package nfsserver

import (
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	busyProgramTimeout       = 2 * time.Second
	busyProgramRetryInterval = 2 * time.Millisecond
)

// retryBusyProgram repeats attempt while it gives openstate.ErrProgramBusy. A mount closes a file only
// some time after its process, because the kernel does not wait for RELEASE.
func (c *compound) retryBusyProgram(attempt func() error) error {
	for deadline := time.Now().Add(busyProgramTimeout); ; {
		if err := attempt(); !errors.Is(err, openstate.ErrProgramBusy) || time.Now().After(deadline) {
			return err
		}
		if !contexttime.Sleep(c.ctx, busyProgramRetryInterval) {
			return c.ctx.Err()
		}
	}
}
