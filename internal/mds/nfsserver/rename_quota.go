package nfsserver

import (
	"errors"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// replacedCloseTimeout exceeds the second in which a mount closes an invalidated open that it has kept for reuse.
	replacedCloseTimeout      = 4 * time.Second
	replacedClosePollInterval = 20 * time.Millisecond
)

// renameWithinQuota is namespace.Namespace.Rename, but a replaced file counts in its quota while it is open.
func (c *compound) renameWithinQuota(caller namespace.Credentials, source, target namespace.Location, hook namespace.BatchHook) (namespace.RenameResult, error) {
	if source.Directory == target.Directory || !c.namespace.HasByteLimit() {
		return c.namespace.Rename(caller, source, target, hook)
	}
	replaced, err := c.namespace.Lookup(caller, target.Directory, target.Name)
	if err == nil && c.opens.IsOpen(replaced.ID) {
		result, err := c.namespace.RenameOverOpenFile(caller, source, target, hook)
		if !errors.Is(err, syscall.EDQUOT) || !c.awaitLastClose(replaced.ID) {
			return result, err
		}
	}
	return c.namespace.Rename(caller, source, target, hook)
}

// awaitLastClose ends the idle opens of file, and reports whether it has no other after replacedCloseTimeout.
func (c *compound) awaitLastClose(file object.FileID) bool {
	c.cacheLeases.Invalidate([]object.FileID{file}, []coherence.Subject{coherence.NewAttributesSubject(file)})
	for deadline := time.Now().Add(replacedCloseTimeout); c.opens.IsOpen(file); {
		if time.Now().After(deadline) || !contexttime.Sleep(c.ctx, replacedClosePollInterval) {
			return false
		}
	}
	return true
}
