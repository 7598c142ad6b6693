package load

import (
	"context"
	"os"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// deliveryTime is how long a request gets to be sent, or to be executed.
const deliveryTime = 50 * time.Millisecond

// runTakeoverTestCase lets a writer die while the network delays its write to some
// mirrors. That write arrives after another client has saved the same range.
func runTakeoverTestCase(ctx context.Context, e *testCase) {
	if tracked := e.addSharedFile(ctx, 0); tracked != nil {
		size := e.actors[0].drawSize(smallFileSize)
		e.overwriteAndDeliver(ctx, tracked, size, e.crashWithDelayedWrite(ctx, tracked, size, e.random.IntN(2)))
	}
}

// crashWithDelayedWrite lets the first actor die in a write of size bytes, which reaches only
// the first reachedCount mirrors until deliverWrites is called.
func (e *testCase) crashWithDelayedWrite(ctx context.Context, tracked *trackedFile, size int64, reachedCount int) (deliverWrites func()) {
	deliverWrites = func() {}
	e.useFile(ctx, e.actors[0], tracked, os.O_RDWR, func(ctx context.Context, s *session) error {
		if err := s.writeAndSync(ctx, size); err != nil {
			return err
		}
		addresses := s.trace.getState().mirrorAddresses[reachedCount:]
		deliverWrites = s.network.startPartition(Partition{Addresses: addresses})
		s.scheduleCrashAfter(deliveryTime, func() { s.network.waitUntilHeld(len(addresses)) })
		return s.writeAndSync(ctx, size)
	})
	return deliverWrites
}

// overwriteAndDeliver lets the second actor save size bytes, and the third read them after deliverWrites.
func (e *testCase) overwriteAndDeliver(ctx context.Context, tracked *trackedFile, size int64, deliverWrites func()) {
	e.useFile(ctx, e.actors[1], tracked, os.O_RDWR, func(ctx context.Context, s *session) error { return s.writeAndSync(ctx, size) })
	deliverWrites()
	time.Sleep(deliveryTime)
	e.useFile(ctx, e.actors[2], tracked, os.O_RDONLY, readWholeFile)
}

// writeAndSync saves new content for the first length bytes.
func (s *session) writeAndSync(ctx context.Context, length int64) error {
	if err := s.writeRange(ctx, 0, length); err != nil {
		return err
	}
	return s.saveWrites(ctx, s.file.SyncContext)
}

// crashNow ends the client of the session, and returns the error of its further calls.
func (s *session) crashNow() error {
	s.scheduleCrash(0)
	<-s.crashed
	return client.ErrClientClosed
}
