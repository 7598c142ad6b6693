package namecache

import (
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A flagged inode is a cached one for which Linux has received OPEN4_RESULT_PRESERVE_UNLINKED.

// makeCreationLocation returns the location in the observation of a client's creation of file in directory.
func makeCreationLocation(directory, file object.FileID) namespace.Location {
	return namespace.Location{Directory: directory, Name: fmt.Sprintf("/%d", uint64(file))}
}

// RecordFlaggedInode records that client has created file in directory.
func (h *History) RecordFlaggedInode(now time.Time, client clientstate.Key, directory, file object.FileID) {
	h.RecordObservation(now, client, makeCreationLocation(directory, file))
}

// RemoveFlaggedInode follows a link or a move of file into directory, because client may have reached file by a listing of another directory.
func (h *History) RemoveFlaggedInode(client clientstate.Key, directory, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.observationTimes.Remove(observation{client, makeCreationLocation(directory, file)})
}

// HasFlaggedInode reports whether client has reached file in directory only by its creation.
// After an eviction or in a second mount, a lookup or a listing of directory would create an inode without the flag.
func (h *History) HasFlaggedInode(client clientstate.Key, directory, file object.FileID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Peek keeps the order of eviction, so no later observation is evicted before this one.
	creationTime := h.observationTimes.Peek(observation{client, makeCreationLocation(directory, file)})
	lookupTime := h.getObservationTime(client, namespace.Location{Directory: file})
	listingTime := h.getObservationTime(client, namespace.Location{Directory: directory, Name: ListingName})
	return !creationTime.IsZero() && !lookupTime.After(creationTime) && !listingTime.After(creationTime)
}
