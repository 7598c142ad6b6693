package fusefs

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// After a truncate, a short fill waits for the child that lowers the kernel's size, and that child for the inode's lock. If a cached write
// holds the lock and waits for the fill's page, only an error ends the deadlock. So the child takes the lock before the truncate.

// truncateLoanTimeout bounds the wait for that lock, whose holder can be waiting for the host that truncates.
const truncateLoanTimeout = coherence.PushTimeout / 2

// beginTruncate keeps writes out of the kernel until returnTruncateLoan, or for at most coherence.PushTimeout.
// It also waits for a write that lacks its write grant: that write holds the inode's lock, so the truncate must not overtake it.
func (fs *fileSystem) beginTruncate(ctx context.Context, n *node) {
	if !n.hasCachedWriter(nil) || n.mayOnlyBeMapped() {
		return
	}
	loan := n.inodeLock.requestLoan(childHolder)
	if !n.truncateLoan.CompareAndSwap(nil, loan) {
		n.inodeLock.returnLoan(loan)
		return
	}
	time.AfterFunc(coherence.PushTimeout, func() { n.returnTruncateLoan(loan) })
	for childEnd, expired := fs.startSizeRequest(n), time.After(truncateLoanTimeout); ; {
		activity, changed := n.inodeLock.watchActivity()
		if activity.holder == resizingHolder {
			return // Two hosts truncate at once, and each would wait for the other.
		}
		select {
		case <-changed:
			continue
		case result := <-childEnd:
			if result.Err == nil && !isClosed(loan.returned) {
				childEnd = fs.startSizeRequest(n)
				continue
			}
		case <-loan.granted:
		case <-expired:
		case <-ctx.Done():
		}
		return
	}
}

// returnTruncateLoan lets the child go on, which gives the kernel the size that the client knows by then. loan may be nil.
func (n *node) returnTruncateLoan(loan *lockLoan) {
	if loan != nil && n.truncateLoan.CompareAndSwap(loan, nil) {
		n.inodeLock.returnLoan(loan)
	}
}
