package fusefs

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
)

var errDirectoryMoved = errors.New("the directory was moved after its lookup")

// removeKnownDirectory runs a change that removes entry. After a success the kernel marks the directory that it knows
// under that name as dead, so the change must not succeed if another host has moved that directory away.
func (fs *fileSystem) removeKnownDirectory(ctx context.Context, header *fuse.InHeader, entry entryName, change func(context.Context) error) error {
	known := fs.nodes.get(fs.findDirectoryID(entry))
	// The caller's own lookup can have shown that the record is out of date.
	if _, isOutdated := fs.detachedIDByLookup.Load(threadLookup{header.Pid, entry}); known == nil || isOutdated {
		return change(ctx)
	}
	err := change(client.WithExpectedDirectory(ctx, known.id))
	isMismatch := errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ENOENT)
	if !isMismatch || fs.isEntryOf(ctx, entry, known.id) {
		return err
	}
	if _, err := fs.client.GetAttributes(ctx, known.handle); errors.Is(err, unix.ESTALE) {
		return change(ctx)
	} else if err != nil {
		return err
	}
	return errDirectoryMoved
}
