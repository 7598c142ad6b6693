package nfsserver

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Before Linux replaces a file that it has open, it renames that file to a temporary name, which it removes at the
// last close. Other clients would miss the name between the two RENAMEs, and for good if the second one fails.
// The first RENAME can also be the whole of an unlink, so it takes effect as usual unless linkReplacedFile can exclude that.

const (
	sillyRenamePrefix = ".nfs"
	// sillyRenameTimeout bounds the time between the two RENAMEs.
	sillyRenameTimeout = time.Minute
	// replacementTimeout is how long after the first RENAME a request waits for the second one.
	replacementTimeout = 3 * time.Second
)

// sillyRename is the first of the two RENAMEs.
type sillyRename struct {
	client        clientstate.Key
	original      namespace.Location
	temporaryName string
	// pending ends with the second RENAME.
	pending    context.Context
	endPending context.CancelFunc
	// awaited is pending, limited to replacementTimeout.
	awaited context.Context
}

func (s *Server) findSillyRename(original namespace.Location) *sillyRename {
	value, _ := s.sillyRenames.Load(original)
	rename, _ := value.(*sillyRename)
	return rename
}

// addPendingReplacement waits for the operations that excludeSillyRenames has admitted.
func (s *Server) addPendingReplacement(rename *sillyRename) {
	s.replacementMutex.Lock()
	defer s.replacementMutex.Unlock()
	var cancel context.CancelFunc
	rename.awaited, cancel = context.WithTimeout(rename.pending, replacementTimeout)
	s.pendingReplacements = append(s.pendingReplacements, rename)
	context.AfterFunc(rename.awaited, func() {
		cancel()
		s.replacementMutex.Lock()
		defer s.replacementMutex.Unlock()
		s.pendingReplacements = slices.DeleteFunc(s.pendingReplacements, func(other *sillyRename) bool { return other == rename })
	})
}

// excludeSillyRenames waits for the replacement of each of locations that another host has moved aside, and delays
// further such moves until the call of release. A location without a name stands for its whole directory.
func (c *compound) excludeSillyRenames(locations ...namespace.Location) (release func()) {
	isBlocking := func(rename *sillyRename) bool {
		return rename.client != c.client && rename.awaited.Err() == nil &&
			(slices.Contains(locations, rename.original) || slices.Contains(locations, namespace.Location{Directory: rename.original.Directory}))
	}
	for deadline := time.Now().Add(replacementTimeout); ; {
		c.replacementMutex.RLock()
		index := slices.IndexFunc(c.pendingReplacements, isBlocking)
		if index < 0 || time.Now().After(deadline) {
			return c.replacementMutex.RUnlock
		}
		awaited := c.pendingReplacements[index].awaited
		c.replacementMutex.RUnlock()
		<-awaited.Done()
	}
}

// trackSillyRename precedes each RENAME. The function that it returns takes the result.
func (c *compound) trackSillyRename(source, target namespace.Location) (finish func(error)) {
	release := c.excludeSillyRenames(source, target)
	if source.Directory == target.Directory && strings.HasPrefix(target.Name, sillyRenamePrefix) && c.profile.Has(clientstate.CachesNames) {
		release()
		rename, renames := &sillyRename{client: c.client, original: source, temporaryName: target.Name}, &c.sillyRenames
		rename.pending, rename.endPending = context.WithCancel(context.Background())
		c.addPendingReplacement(rename)
		renames.Store(source, rename)
		time.AfterFunc(sillyRenameTimeout, func() { renames.CompareAndDelete(source, rename) })
		return func(err error) {
			if err != nil {
				rename.endPending()
			}
		}
	}
	rename := c.findSillyRename(target)
	return func(err error) {
		defer release()
		if rename == nil || rename.client != c.client || rename.pending.Err() != nil || nfs4.ToStatus(err) == nfs4.ErrDelay {
			return
		}
		defer rename.endPending()
		if err == nil {
			return
		}
		// An error means that the file is closed, or that another one has taken its name. Either is the later change.
		if inode, err := c.namespace.Lookup(c.credentials, target.Directory, rename.temporaryName); err == nil {
			_, _ = c.namespace.Link(c.credentials, inode.ID, target.Directory, target.Name, nil)
		}
	}
}

// lookUpName is Lookup in the compound's view, but waits for the replacement of a name that another Linux host has moved aside.
func (c *compound) lookUpName(directory object.FileID, name string) (namespace.Inode, error) {
	location := namespace.Location{Directory: directory, Name: name}
	c.recordObservation(location)
	for awaited := (*sillyRename)(nil); ; {
		inode, err := c.view.Lookup(c.credentials, directory, name)
		if err == nil && c.isCachedByLinux(&inode) {
			c.nameHistory.recordLookup(c.startTime, c.client, inode.ID)
		} else if err != nil && c.profile.Has(clientstate.CachesNames) {
			c.nameHistory.takePrecedingRefusal(c.client)
		}
		if !errors.Is(err, syscall.ENOENT) {
			return inode, err
		}
		rename := c.findSillyRename(location)
		if rename == nil || rename == awaited || rename.client == c.client {
			return inode, err
		}
		<-rename.awaited.Done()
		awaited = rename
	}
}
