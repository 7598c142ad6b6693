package fusedevice

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// AwaitUnmount returns once the connection or ctx has ended. It reads no request, and must not overlap Serve.
func (c *Connection) AwaitUnmount(ctx context.Context) {
	const pollInterval = 100 * time.Millisecond
	for ctx.Err() == nil && !isDisconnected(c.reader.descriptor) {
		contexttime.Sleep(ctx, pollInterval)
	}
}

// Close ends a connection in place of Serve. The calls that wait for it fail.
func (c *Connection) Close() error { return c.closeFiles() }
