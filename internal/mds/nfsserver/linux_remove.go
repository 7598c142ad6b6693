package nfsserver

import (
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Linux sends the same REMOVE for rmdir and unlink, after it has checked the type in its cache. A host that may have cached
// the name with the other type therefore gets NFS4ERR_STALE. It then looks the name up, and repeats the check.

// formerNameCount is the number of recently removed names that are remembered for directories, and for other files.
const formerNameCount = 1 << 15

// clientSet holds the clients that have resolved a name since its removal.
type clientSet map[clientstate.Key]struct{}

// formerNames is safe for concurrent use.
type formerNames struct {
	mutex                   sync.Mutex
	directories, otherFiles *lru.Map[namespace.Location, clientSet]
}

func newFormerNames() *formerNames {
	return &formerNames{
		directories: lru.NewMap[namespace.Location, clientSet](formerNameCount),
		otherFiles:  lru.NewMap[namespace.Location, clientSet](formerNameCount),
	}
}

func (n *formerNames) selectNames(isDirectory bool) *lru.Map[namespace.Location, clientSet] {
	if isDirectory {
		return n.directories
	}
	return n.otherFiles
}

// recordRemoval records that client has removed or renamed the file at location.
func (n *formerNames) recordRemoval(client clientstate.Key, location namespace.Location, fileType namespace.FileType) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	names := n.selectNames(fileType == namespace.TypeDirectory)
	names.Put(location, clientSet{client: {}}, 1)
	if excess, found := names.FindExcess(); found {
		names.Remove(excess)
	}
}

// recordResolution precedes an operation that tells client the type of the file at location.
func (n *formerNames) recordResolution(client clientstate.Key, location namespace.Location) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, isDirectory := range []bool{true, false} {
		if clients, found := n.selectNames(isDirectory).Get(location); found {
			clients[client] = struct{}{}
		}
	}
}

// mayExpectOtherType reports whether client may take a file of fileType at location for a directory, or the reverse.
func (n *formerNames) mayExpectOtherType(client clientstate.Key, location namespace.Location, fileType namespace.FileType) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clients, found := n.selectNames(fileType != namespace.TypeDirectory).Get(location)
	_, hasResolved := clients[client]
	return found && !hasResolved
}

func (c *compound) recordResolution(location namespace.Location) {
	if c.sessions.IsLinuxClient(c.client) {
		c.formerNames.recordResolution(c.client, location)
	}
}

// getExpectedType returns the type of the file that a REMOVE may remove from location.
func (c *compound) getExpectedType(location namespace.Location) (namespace.FileType, error) {
	if c.typeVerified.location == location {
		return c.typeVerified.named.Type, nil
	}
	if !c.sessions.IsLinuxClient(c.client) {
		return namespace.AnyType, nil
	}
	inode, err := c.namespace.Lookup(c.credentials, location.Directory, location.Name)
	if err == nil && c.formerNames.mayExpectOtherType(c.client, location, inode.Type) {
		err = nfs4.ErrStale
	}
	return inode.Type, err
}
