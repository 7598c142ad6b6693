package ds

import (
	"context"
	"errors"
	"net"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var errRunEnded = errors.New("the metadata server found that this run has resumed from a snapshot")

// runWithRestart starts a second run after a failure that opening the store repairs: it
// rebuilds a damaged index, and releases the reserve on a full disk. Any later failure
// ends the process, so that a failing disk does not flap. A run that the MDS has ended is always replaced.
func runWithRestart(ctx context.Context, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	borrowNFSListener := shareListener(ctx, config.NFSListener)
	borrowControlListener := shareListener(ctx, config.ControlListener)
	var storeID object.StoreID
	for hasFailed := false; ; {
		config.NFSListener = borrowNFSListener()
		config.ControlListener = borrowControlListener()
		err := runWithStore(ctx, config, &storeID)
		isRepairable := errors.Is(err, objectstore.ErrIndexDamaged) || diskerror.IsFull(err)
		if ctx.Err() != nil || !errors.Is(err, errRunEnded) && (!isRepairable || hasFailed) {
			return err
		}
		hasFailed = hasFailed || isRepairable
		config.Logger.Error("restarting the data server", "name", config.Name, "cause", err)
	}
}

type acceptResult struct {
	transport net.Conn
	err       error
}

// borrowedListener is a listener whose Close leaves the socket open.
type borrowedListener struct {
	net.Listener
	results <-chan acceptResult
	closed  <-chan struct{}
	cancel  context.CancelFunc
}

// shareListener accepts connections until ctx ends, for the listeners that borrow returns.
func shareListener(ctx context.Context, listener net.Listener) (borrow func() net.Listener) {
	results := make(chan acceptResult)
	go func() {
		for ctx.Err() == nil {
			transport, err := listener.Accept()
			select {
			case results <- acceptResult{transport, err}:
			case <-ctx.Done():
				if err == nil {
					transport.Close()
				}
			}
		}
	}()
	return func() net.Listener {
		lifetime, cancel := context.WithCancel(context.Background())
		return borrowedListener{Listener: listener, results: results, closed: lifetime.Done(), cancel: cancel}
	}
}

func (l borrowedListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.transport, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l borrowedListener) Close() error {
	l.cancel()
	return nil
}
