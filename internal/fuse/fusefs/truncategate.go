package fusefs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/pathcall"
)

// After a truncate, a short fill waits for the child that lowers the kernel's size, and that child for the inode's lock. If a write, truncate
// or fallocate holds the lock and waits for the fill's page, only an error ends the deadlock. So the lock is borrowed before the truncate.

const (
	// announcementDelay is the time after which an announcement is answered as pending. The holder of the lock can be waiting for the next callback.
	announcementDelay = 5 * time.Millisecond
	// sessionCheckInterval is how often a gate checks whether the end of its announcement can still arrive.
	sessionCheckInterval = 100 * time.Millisecond
)

// truncateGate holds the inode's lock while another host's truncate is in progress.
// The lender is a SETATTR, whose reply then gives the kernel the new size. The zero value is ready for use.
type truncateGate struct {
	mutex sync.Mutex
	// An announcement is in progress while announcedID exceeds endedID. It arrived after recoveryCount lost sessions.
	announcedID, endedID, recoveryCount uint64
	// loan is nil unless a truncate is in progress. ready is closed when it is granted, or cannot be.
	loan  *lockLoan
	ready chan struct{}
}

// needsTruncateGate is false if no fill can wait, or if the kernel keeps its size; see publishTruncate.
func (n *node) needsTruncateGate() bool { return n.readerCount.Load() > 0 && !n.mayOnlyBeMapped() }

// outlastsTruncate reports whether the gate has a loan that the end of the announcement truncateID does not return.
func (g *truncateGate) outlastsTruncate(truncateID uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.loan != nil && g.announcedID > max(g.endedID, truncateID)
}

// updateGate applies change, and then requests or returns the loan. The result is nil if there is none to wait for.
func (fs *fileSystem) updateGate(n *node, change func(*truncateGate)) (ready <-chan struct{}) {
	g := &n.truncateGate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change(g)
	switch hasTruncate := g.announcedID > g.endedID; {
	case hasTruncate && g.loan == nil && n.needsTruncateGate():
		g.loan, g.ready = n.inodeLock.requestLoan(childHolder, settingHolder, preparingHolder, syncingHolder), make(chan struct{})
		go fs.obtainLoan(n, g.loan, g.ready)
		go fs.watchSession(n, g.loan)
	case !hasTruncate && g.loan != nil:
		n.inodeLock.returnLoan(g.loan)
		g.loan, g.ready = nil, nil
	}
	return g.ready
}

// joinAnnouncement belongs to an open. A truncate that was announced while the file had no reader has no gate yet.
func (fs *fileSystem) joinAnnouncement(ctx context.Context, n *node) error {
	var hadLoan bool
	if ready := fs.updateGate(n, func(g *truncateGate) { hadLoan = g.loan != nil }); ready != nil && !hadLoan {
		return awaitClose(ctx, ready)
	}
	return nil
}

// obtainLoan gives up if no child can reach the file, or can take its lock, as on a read-only mount.
func (fs *fileSystem) obtainLoan(n *node, loan *lockLoan, ready chan<- struct{}) {
	defer close(ready)
	// The repetitions of a truncate share one child, which may have passed the lock before this loan's request.
	sendSetAttr := func() (any, error) {
		return nil, fs.pathCalls.RunCall(context.Background(), pathcall.SendSetAttr, fs.getPrivatePath(n))
	}
	for !isClosed(loan.granted) && !isClosed(loan.returned) {
		select {
		case <-loan.granted:
		case <-loan.returned:
		case result := <-n.sizeRequest.DoChan("gate", sendSetAttr):
			if result.Err != nil {
				return
			}
		}
	}
}

// watchSession ends an announcement whose session is lost.
func (fs *fileSystem) watchSession(n *node, loan *lockLoan) {
	for {
		select {
		case <-loan.returned:
			return
		case <-time.After(sessionCheckInterval):
		}
		fs.updateGate(n, func(g *truncateGate) {
			if g.recoveryCount != fs.client.CountRecoveries() {
				g.announcedID = 0
			}
		})
	}
}

// handleAnnouncement reports whether the other host must still wait.
func (fs *fileSystem) handleAnnouncement(n *node, truncateID uint64) (isPending bool) {
	ready := fs.updateGate(n, func(g *truncateGate) {
		g.announcedID, g.recoveryCount = max(g.announcedID, truncateID), fs.client.CountRecoveries()
	})
	if ready == nil {
		return false
	}
	select {
	case <-ready:
		return false
	case <-time.After(announcementDelay):
		// obtainLoan can be late, and a pending answer lets the truncating host confirm this host's pushes early.
		return !n.truncateGate.hasGrantedLoan()
	}
}

func (g *truncateGate) hasGrantedLoan() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.loan != nil && isClosed(g.loan.granted)
}

// endAnnouncement lets the lender go on, which gives the kernel the size that the client knows by then.
func (fs *fileSystem) endAnnouncement(n *node, truncateID uint64) {
	fs.updateGate(n, func(g *truncateGate) { g.endedID = max(g.endedID, truncateID) })
}

func (loan *lockLoan) isOfGate() bool { return slices.Contains(loan.lenders, settingHolder) }

// awaitAnnouncedTruncates makes the holder duringGate while a truncate has borrowed its lock, and then afterGate.
func (n *node) awaitAnnouncedTruncates(ctx context.Context, duringGate, afterGate lockHolder) error {
	l := &n.inodeLock
	for {
		l.mutex.Lock()
		loans := l.grantedLoans
		if l.activity.holder, l.grantedLoans = duringGate, nil; !slices.ContainsFunc(loans, (*lockLoan).isOfGate) {
			n.writeCount.Add(1)
			l.activity.holder = afterGate
		}
		l.announceChange()
		l.mutex.Unlock()
		if len(loans) == 0 {
			return nil
		}
		for _, loan := range loans {
			if err := awaitClose(ctx, loan.returned); err != nil {
				// A raise must not overlap the next holder's append, so endHold still has to wait for it.
				l.mutex.Lock()
				l.grantedLoans = append(l.grantedLoans, slices.DeleteFunc(loans, (*lockLoan).isOfGate)...)
				l.mutex.Unlock()
				return err
			}
		}
	}
}
