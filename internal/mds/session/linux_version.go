package session

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// minPreserveUnlinkedVersion is the first major version of Linux whose releases all honor OPEN4_RESULT_PRESERVE_UNLINKED.
const minPreserveUnlinkedVersion = 6

// supportsPreserveUnlinked reports whether implementation, which may be nil, names such a release.
func supportsPreserveUnlinked(implementation *nfs4.ImplementationID) bool {
	if implementation == nil {
		return false
	}
	var majorVersion int
	_, err := fmt.Sscanf(implementation.Name, "Linux %d.", &majorVersion)
	return err == nil && majorVersion >= minPreserveUnlinkedVersion
}

// HonorsPreserveUnlinked reports whether a client is known to be a Linux kernel that unlinks an open file with REMOVE.
func (m *Manager) HonorsPreserveUnlinked(key clientstate.Key) bool {
	c := m.findClient(key)
	return c != nil && c.preservesUnlinked.Load()
}
