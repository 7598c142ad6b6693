package nfsserver

import (
	"context"
	"errors"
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
// The first RENAME can also be the whole of an unlink, so it takes effect as usual.

const (
	sillyRenamePrefix = ".nfs"
	// sillyRenameTimeout bounds the time between the two RENAMEs.
	sillyRenameTimeout = time.Minute
	// replacementTimeout is how long after the first RENAME a lookup waits for the second one.
	replacementTimeout = 3 * time.Second
)

// sillyRename is the first of the two RENAMEs.
type sillyRename struct {
	client        clientstate.Key
	temporaryName string
	startTime     time.Time
	// pending ends with the second RENAME.
	pending    context.Context
	endPending context.CancelFunc
}

func (s *Server) findSillyRename(original namespace.Location) *sillyRename {
	value, _ := s.sillyRenames.Load(original)
	rename, _ := value.(*sillyRename)
	return rename
}

// trackSillyRename precedes each RENAME. The function that it returns takes the result.
func (c *compound) trackSillyRename(source, target namespace.Location) (finish func(error)) {
	if source.Directory == target.Directory && strings.HasPrefix(target.Name, sillyRenamePrefix) && c.sessions.IsLinuxClient(c.client) {
		rename, renames := &sillyRename{client: c.client, temporaryName: target.Name, startTime: time.Now()}, &c.sillyRenames
		rename.pending, rename.endPending = context.WithCancel(context.Background())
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
	c.recordResolution(location)
	for awaited := (*sillyRename)(nil); ; {
		inode, err := c.view.Lookup(c.credentials, directory, name)
		if !errors.Is(err, syscall.ENOENT) {
			return inode, err
		}
		rename := c.findSillyRename(location)
		if rename == nil || rename == awaited || rename.client == c.client {
			return inode, err
		}
		ctx, cancel := context.WithDeadline(rename.pending, rename.startTime.Add(replacementTimeout))
		<-ctx.Done()
		cancel()
		awaited = rename
	}
}
