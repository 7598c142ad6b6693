package nfsserver

import (
	"fmt"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// An unlink on Linux renames a file to a temporary name only if its cached inode lacks the flag that an OPEN reply with
// OPEN4_RESULT_PRESERVE_UNLINKED sets. With that flag, such a RENAME is the first half of a replacement. The second half
// never comes if the process is killed, so the original name must remain until then.

// makeCreationLocation returns the location in the observation of a client's creation of file in directory.
func makeCreationLocation(directory, file object.FileID) namespace.Location {
	return namespace.Location{Directory: directory, Name: fmt.Sprintf("/%d", uint64(file))}
}

// recordFlaggedInode follows the creation of a regular file. Linux holds the lock of directory until it has set the flag,
// which excludes an unlink. It holds none for an OPEN by filehandle.
func (c *compound) recordFlaggedInode(directory, file object.FileID) {
	if c.profile.Has(clientstate.HonorsPreserveUnlinked) {
		c.nameHistory.recordObservation(c.startTime, c.client, makeCreationLocation(directory, file))
	}
}

// removeFlaggedInode follows a link or a move of file into directory, because client may have reached file by a listing of another directory.
func (h *nameHistory) removeFlaggedInode(client clientstate.Key, directory, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.observationTimes.Remove(observation{client, makeCreationLocation(directory, file)})
}

// hasFlaggedInode reports whether client has reached file in directory only by its creation.
// After an eviction or in a second mount, a lookup or a listing of directory would create an inode without the flag.
func (h *nameHistory) hasFlaggedInode(client clientstate.Key, directory, file object.FileID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Peek keeps the order of eviction, so no later observation is evicted before this one.
	creationTime := h.observationTimes.Peek(observation{client, makeCreationLocation(directory, file)})
	lookupTime := h.getObservationTime(client, namespace.Location{Directory: file})
	listingTime := h.getObservationTime(client, namespace.Location{Directory: directory, Name: listingName})
	return !creationTime.IsZero() && !lookupTime.After(creationTime) && !listingTime.After(creationTime)
}

// linkReplacedFile executes a RENAME from source to target as a link if it is the first half of a replacement.
// Unless isLinked, nothing has changed, and the caller executes the RENAME as usual.
func (c *compound) linkReplacedFile(source, target namespace.Location) (change nfs4.ChangeInfo, isLinked bool) {
	if source.Directory != target.Directory || !strings.HasPrefix(target.Name, sillyRenamePrefix) {
		return change, false
	}
	inode, err := c.namespace.Lookup(c.credentials, source.Directory, source.Name)
	// The temporary name is the prefix, the file's number and a counter.
	isReplacement := err == nil && strings.HasPrefix(target.Name, fmt.Sprintf("%s%016x", sillyRenamePrefix, uint64(inode.ID))) &&
		c.nameHistory.hasFlaggedInode(c.client, source.Directory, inode.ID)
	if !isReplacement || c.namespace.CheckUnlink(c.credentials, source.Directory, &inode) != nil {
		return change, false
	}
	linkChange, err := c.namespace.Link(c.credentials, inode.ID, target.Directory, target.Name, c.addReplayRecord)
	if err != nil {
		return change, false
	}
	c.recordNewName(target)
	return toChangeInfo(linkChange), true
}
