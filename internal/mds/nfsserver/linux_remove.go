package nfsserver

import (
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// mayTrustEarlierTerm reports whether client may have checked the type at location in a cache from an earlier term,
// whose removals are unknown. A lookup replaces that cache entry, and new attributes of its directory invalidate it.
func (h *nameHistory) mayTrustEarlierTerm(client clientstate.Key, location namespace.Location) bool {
	// Linux does not repeat the REMOVE of a silly-renamed file.
	if strings.HasPrefix(location.Name, sillyRenamePrefix) {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getObservationTime(client, location).IsZero() && h.getObservationTime(client, namespace.Location{Directory: location.Directory}).IsZero()
}
