package load

import (
	"context"
	"os"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// deliveryTime is how long a request gets to be sent, or to be executed.
const deliveryTime = 50 * time.Millisecond

// runTakeoverEpisode lets a writer die while the network delays its write to some
// mirrors. That write arrives after another client has saved the same range.
func runTakeoverEpisode(ctx context.Context, e *episode) {
	size := e.actors[0].drawSize(smallFileSize)
	tracked := e.addSharedFile(ctx, 0)
	if tracked == nil {
		return
	}
	saveRange := func(ctx context.Context, s *session) error { return s.writeAndSync(ctx, size) }
	deliverWrites := func() {}
	e.useFile(ctx, e.actors[0], tracked, os.O_RDWR, func(ctx context.Context, s *session) error {
		if err := saveRange(ctx, s); err != nil {
			return err
		}
		mirrors := s.trace.getState().mirrorAddresses
		deliverWrites = s.network.startPartition(Partition{Addresses: mirrors[s.random.IntN(len(mirrors)):]})
		s.scheduleCrash(deliveryTime)
		return saveRange(ctx, s)
	})
	e.useFile(ctx, e.actors[1], tracked, os.O_RDWR, saveRange)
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
