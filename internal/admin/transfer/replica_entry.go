package transfer

import (
	"crypto/sha256"
	"io/fs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/linkedpath"
)

// A plan keeps no whole path, because the paths of a tree need memory that is quadratic in its depth.

// PathDigest identifies a path of a Replica.
type PathDigest [sha256.Size]byte

// ComputePathDigest returns the digest of filePath.
func ComputePathDigest(filePath []byte) PathDigest { return sha256.Sum256(filePath) }

// replicaEntry is an entry whose path shares memory with that of its parent.
type replicaEntry struct {
	root *Location
	path *linkedpath.Path
	// info is nil for an absent file.
	info fs.FileInfo
}

func (e replicaEntry) joinChild(childPath *linkedpath.Path, info fs.FileInfo) replicaEntry {
	return replicaEntry{root: e.root, path: childPath, info: info}
}

func (e replicaEntry) getLocation() Location { return e.root.appendPath(e.path.String()) }

func (e replicaEntry) getEntry() entry { return entry{Location: e.getLocation(), info: e.info} }

// getStatus returns an entry without a path, for the comparison of attributes.
func (e replicaEntry) getStatus() entry {
	return entry{Location: Location{FileSystem: e.root.FileSystem}, info: e.info}
}

func (e replicaEntry) isDirectory() bool { return e.getStatus().isDirectory() }

func (e replicaEntry) getIdentity() Identity { return e.getStatus().getIdentity() }

func (e replicaEntry) getInodeKey() inodeKey { return e.getStatus().getInodeKey() }
