package ds

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
)

// runWithRestart starts a second run after a failure that opening the store repairs: it
// rebuilds a damaged index, and releases the reserve on a full disk. Any later failure
// ends the process, so that a failing disk does not flap.
func runWithRestart(ctx context.Context, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	borrowNFSListener := shareListener(ctx, config.NFSListener)
	borrowControlListener := shareListener(ctx, config.ControlListener)
	runOnce := func() error {
		config.NFSListener = borrowNFSListener()
		config.ControlListener = borrowControlListener()
		return runWithStore(ctx, config)
	}
	err := runOnce()
	isRepairable := errors.Is(err, objectstore.ErrIndexDamaged) || errors.Is(err, syscall.ENOSPC)
	if !isRepairable || ctx.Err() != nil {
		return err
	}
	config.Logger.Error("restarting the data server", "name", config.Name, "cause", err)
	return runOnce()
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
