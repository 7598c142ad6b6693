package layout

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Capture is the phase of a snapshot's creation in which its names and attributes are fixed, but not yet the content of the files that have a writer.
type Capture struct {
	manager *Manager
	// ctx ends with the phase.
	ctx    context.Context
	cancel context.CancelFunc

	mutex         sync.Mutex
	pendingClones []PendingClone
}

// PendingClone is the content of a file in a snapshot that is being created, and has only one copy.
type PendingClone struct{ clone *fileClone }

// BeginCapture precedes Namespace.BeginSnapshot. The caller must call End before it begins another capture.
func (m *Manager) BeginCapture() *Capture {
	capture := &Capture{manager: m}
	capture.ctx, capture.cancel = context.WithCancel(m.ctx)
	m.capture.Store(capture)
	return capture
}

// End returns the clones that must get their second copy before Namespace.FinishSnapshot.
func (c *Capture) End() []PendingClone {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.manager.capture.Store(nil)
	c.cancel()
	return c.pendingClones
}

// addPendingClone reports whether End will return clone, which only the snapshot holder needs. c may be nil.
func (c *Capture) addPendingClone(holder namespace.Snapshot, clone *fileClone) bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// holder may be an outdated value, from before the previous capture has ended.
	if c.ctx.Err() != nil || !c.manager.Namespace.IsBeingCreated(holder.ID) {
		return false
	}
	clone.isFinal = true
	c.pendingClones = append(c.pendingClones, PendingClone{clone})
	return true
}

// GetSource returns the file that was cloned.
func (p PendingClone) GetSource() object.FileID { return p.clone.source }

// AwaitRedundancy returns nil once the clone is in two failure domains, or NFS4ERR_DELAY at the end of ctx.
func (p PendingClone) AwaitRedundancy(ctx context.Context) error {
	return toCloneStatus(p.clone.awaitRedundancy(ctx, recovery.CommandWaiter))
}

// AwaitCapture follows a change that can restrict the access to file, and precedes its reply. A snapshot
// that is being created has the earlier permissions and names, so it must not take data that is written after that reply.
func (m *Manager) AwaitCapture(file namespace.TypedID) {
	capture := m.capture.Load()
	if capture == nil {
		return
	}
	var err error
	switch file.Type {
	case namespace.TypeRegular:
		err = capture.awaitFile(file.ID)
	case namespace.TypeDirectory:
		err = capture.awaitTree(file.ID)
	}
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		<-capture.ctx.Done()
	}
}

func (c *Capture) awaitFile(file object.FileID) error {
	if !c.manager.MayChangeWithoutGrant(file) {
		return nil
	}
	return c.manager.PreserveContent(c.ctx, file)
}

// awaitTree is awaitFile for the files below directory. One that has left it since the snapshot began has had its own wait.
func (c *Capture) awaitTree(directory object.FileID) error {
	names := c.manager.Namespace
	if isHeld, err := names.IsInLatestSnapshot(directory); err != nil || !isHeld {
		return err
	}
	for _, file := range c.manager.Files.ListActiveFiles() {
		// These checks need no lock of the file's entry, which its clone holds while its data servers hang.
		isPending, err := names.IsContentShared(file)
		if err == nil && isPending {
			isPending, err = names.IsInSubtree(file, directory)
		}
		if err == nil && isPending {
			err = c.awaitFile(file)
		}
		if c.ctx.Err() != nil || err != nil && !errors.Is(err, syscall.ESTALE) {
			return err
		}
	}
	return nil
}
