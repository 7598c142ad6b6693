package namespace

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A file is audited while one of its names is in an audited tree. For a live file, IsAudited,
// DescribePath and ReadUnlockedInode take no lock, so a BatchHook may call them. It then sees the state before its change.

// unknownName stands in a path for a name that has been removed, or that cannot be read.
const unknownName = "(unknown)"

// auditTable holds the roots of the audited trees.
type auditTable struct {
	// mutex orders the replacements of roots. The lock of a directory orders the changes of its record.
	mutex sync.Mutex
	roots atomic.Pointer[map[object.FileID]bool]
	// treeGeneration grows after each change of roots, and after each move of a directory into, out of or within an audited tree.
	treeGeneration atomic.Uint64
	cache          auditCache
	// retiringRoots has the roots that RetireAuditRoot is removing, as keys.
	retiringRoots sync.Map
}

func makeAuditRootKey(directory object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(auditRootKeyPrefix), uint64(directory))
}

func (n *Namespace) loadAuditRoots() error {
	roots := map[object.FileID]bool{}
	n.audit.roots.Store(&roots)
	n.audit.cache.searchByFile = lru.NewMap[object.FileID, *auditSearch](maxCachedSearchCount)
	return n.leader.Scan(makeAuditRootKey(0), makeAuditRootKey(^object.FileID(0)), func(key, _ []byte) bool {
		roots[object.FileID(binary.BigEndian.Uint64(key[len(auditRootKeyPrefix):]))] = true
		return true
	})
}

// GetAuditRoots returns the set of the roots of the audited trees, the retired ones included. It is read-only.
func (n *Namespace) GetAuditRoots() map[object.FileID]bool { return *n.audit.roots.Load() }

// SetAuditRoot makes directory the root of an audited tree, or ends that. A root cannot be removed.
func (n *Namespace) SetAuditRoot(directory object.FileID, isRoot bool) error {
	t, _, err := n.lockInode(directory)
	if err != nil {
		return err
	}
	defer t.release()
	n.audit.mutex.Lock()
	defer n.audit.mutex.Unlock()
	roots := maps.Clone(n.GetAuditRoots())
	if isRoot {
		roots[directory] = true
		t.batch.Set(makeAuditRootKey(directory), nil)
	} else {
		delete(roots, directory)
		t.batch.Delete(makeAuditRootKey(directory))
		t.deleteRetiredRoots(roots)
	}
	// An operation that is submitted while the record and the set differ must get an entry.
	if isRoot {
		n.audit.roots.Store(&roots)
		n.audit.treeGeneration.Add(1)
	}
	t.commit(nil, directory)
	n.audit.roots.Store(&roots)
	n.audit.treeGeneration.Add(1)
	return nil
}

// recordDirectoryMove follows a move of a directory, and takes its former and new ancestors.
func (n *Namespace) recordDirectoryMove(ancestors []object.FileID) {
	roots := n.GetAuditRoots()
	if slices.ContainsFunc(ancestors, func(directory object.FileID) bool { return roots[directory] }) {
		n.audit.treeGeneration.Add(1)
	}
}

// IsAudited reports whether inode id is audited. It is true if that cannot be determined.
func (n *Namespace) IsAudited(id object.FileID) bool {
	if len(n.GetAuditRoots()) == 0 {
		return false
	}
	if isVersionID(id) {
		isAudited, err := readSnapshot(n, id, snapshotReader.isAudited)
		return isAudited || err != nil && !isAbsent(err)
	}
	_, isAudited, err := n.findAuditedLink(id &^ snapshotDirectoryFlag)
	return isAudited || err != nil && !isAbsent(err)
}

// ContainsAuditRoot reports whether the live inode id is a directory above the root of an audited tree. A BatchHook may call it.
func (n *Namespace) ContainsAuditRoot(id object.FileID) bool {
	if inode, err := n.ReadUnlockedInode(id); err != nil || inode.Type != TypeDirectory {
		return false
	}
	visited := directorySet{RootID: true}
	for directory := range n.GetAuditRoots() {
		for !visited[directory] {
			visited[directory] = true
			if inode, err := n.ReadUnlockedInode(directory); err == nil {
				directory = inode.Parent
			}
		}
	}
	return visited[id]
}

// IsEntryAudited is IsAudited for the file at the live location, and false if there is none. A BatchHook may call it.
func (n *Namespace) IsEntryAudited(location Location) bool {
	var candidates bucket
	if _, err := readRecord(n.leader, makeBucketKey(location.Directory, n.hashName(location.Name)), &candidates); err != nil {
		return true
	}
	index := candidates.findIndex(location.Name)
	return index >= 0 && n.IsAudited(candidates.entries[index].ID)
}

// isAudited is true if file, or one of its ancestors in the snapshot, is audited as a live file.
func (r snapshotReader) isAudited(file object.FileID) (bool, error) {
	if isAudited := r.namespace.GetAuditRoots()[file] || r.namespace.IsAudited(file); isAudited || file == r.snapshot.Directory {
		return isAudited, nil
	}
	inode, err := r.readInode(file)
	if err != nil {
		return false, err
	}
	result := r.namespace.searchLinksOnce(r.getVersionID(file), &inode, func() auditResult {
		for range maxPathAttempts {
			generation := r.namespace.audit.treeGeneration.Load()
			isAudited, err := r.hasAuditedAncestor(&inode, directorySet{}, directorySet{})
			if isAudited || err != nil || r.namespace.audit.treeGeneration.Load() == generation {
				return auditResult{isAudited: isAudited, err: err}
			}
		}
		return auditResult{err: syscall.EAGAIN}
	})
	return result.isAudited, result.err
}

// directorySet holds the directories that one search has visited.
type directorySet map[object.FileID]bool

// hasAuditedAncestor visits each directory once in the snapshot, and once in the live tree.
func (r snapshotReader) hasAuditedAncestor(inode *Inode, visited, visitedLive directorySet) (bool, error) {
	locations, err := r.listLinks(inode)
	for _, location := range locations {
		directory := location.Directory
		if visited[directory] {
			continue
		}
		visited[directory] = true
		if isAudited, err := r.namespace.hasAuditedAncestor(directory, visitedLive); isAudited || err != nil && !isAbsent(err) {
			return isAudited, err
		} else if directory == r.snapshot.Directory {
			continue
		}
		parent, err := r.readInode(directory)
		if err != nil {
			return false, err
		}
		if isAudited, err := r.hasAuditedAncestor(&parent, visited, visitedLive); isAudited || err != nil {
			return isAudited, err
		}
	}
	return false, err
}

// ReadUnlockedInode is GetInode for a live file, without the wait for its lock. The result is read-only.
func (n *Namespace) ReadUnlockedInode(id object.FileID) (*Inode, error) {
	if directory := n.cache.findSharedDirectory(id); directory != nil {
		return directory, nil
	}
	inode := new(Inode)
	found, err := n.readInode(id, inode)
	if !found && err == nil {
		err = syscall.ESTALE
	}
	return inode, err
}

// findAuditedLink returns a link of the live inode id, if possible one in an audited tree. That of an orphan has no cookie.
// A link outside those trees may have been removed.
func (n *Namespace) findAuditedLink(id object.FileID) (link linkPosition, isAudited bool, err error) {
	inode, err := n.ReadUnlockedInode(id)
	if err != nil {
		return link, false, err
	}
	result := n.searchLinksOnce(id, inode, func() (result auditResult) {
		result.link, result.isAudited, result.err = n.searchAuditedLink(id)
		return result
	})
	return result.link, result.isAudited, result.err
}

// searchAuditedLink is findAuditedLink without the cache.
//
// The walk is repeated unless it has overlapped at most one move of an audited directory, and the file has lost no name during
// it. Its result is then that of before or after the move.
func (n *Namespace) searchAuditedLink(id object.FileID) (link linkPosition, isAudited bool, err error) {
	for range maxPathAttempts {
		generation := n.audit.treeGeneration.Load()
		inode, err := n.ReadUnlockedInode(id)
		if err != nil {
			return link, false, err
		}
		links, err := n.listLiveLinks(inode)
		if err != nil {
			return link, false, err
		}
		var visited directorySet
		if len(links) > 1 {
			visited = directorySet{}
		}
		for _, link = range links {
			if isAudited, err = n.hasAuditedAncestor(link.directory, visited); isAudited || n.GetAuditRoots()[id] {
				return link, true, nil
			} else if err != nil && !isAbsent(err) {
				return link, false, err
			}
		}
		current, err := n.ReadUnlockedInode(id)
		if err != nil || current.NameRemovalCount == inode.NameRemovalCount && n.audit.treeGeneration.Load() == generation {
			return link, false, err
		}
	}
	return link, false, syscall.EAGAIN
}

// listLiveLinks returns the directory of the last name for an orphan.
func (n *Namespace) listLiveLinks(inode *Inode) (links []linkPosition, err error) {
	if inode.LinkCount == 0 {
		record, _, err := n.readOrphanRecord(inode.ID)
		if record.directory != 0 {
			links = append(links, linkPosition{directory: record.directory})
		}
		return links, err
	}
	links, err = n.listExtraLinks(inode)
	if inode.Parent != 0 {
		links = slices.Insert(links, 0, linkPosition{directory: inode.Parent, cookie: inode.cookie})
	}
	return links, err
}

// hasAuditedAncestor stops at the directories of visited, which may be nil, and adds the others to it.
func (n *Namespace) hasAuditedAncestor(directory object.FileID, visited directorySet) (bool, error) {
	for roots := n.GetAuditRoots(); !roots[directory]; {
		if visited[directory] {
			return false, nil
		} else if visited != nil {
			visited[directory] = true
		}
		inode, err := n.ReadUnlockedInode(directory)
		if err != nil || directory == RootID {
			return false, err
		}
		directory = inode.Parent
	}
	return true, nil
}

// DescribePath returns an absolute path of inode id, if possible an audited one. Unlike FindPath it cannot fail: see unknownName.
func (n *Namespace) DescribePath(id object.FileID) string {
	if IsInSnapshot(id) {
		return n.describeSnapshotPath(id)
	}
	var names []string
	for id != RootID && id != 0 {
		link := n.describeLink(id)
		names, id = append(names, link.Name), link.Directory
	}
	slices.Reverse(names)
	return "/" + strings.Join(names, "/")
}

func (n *Namespace) describeLink(id object.FileID) Location {
	var link linkPosition
	for range maxPathAttempts {
		inode, err := n.ReadUnlockedInode(id)
		if err != nil {
			break
		}
		if link = (linkPosition{directory: inode.Parent, cookie: inode.cookie}); inode.LinkCount == 0 || inode.hasExtraLinks() {
			// After an error, the name is unknown.
			var isAudited bool
			if link, isAudited, _ = n.findAuditedLink(id); !isAudited && inode.LinkCount >= minCachedLinkCount {
				link = n.findAnyLink(inode)
			}
		}
		// The cached bucket can be older than an inode that was read without its lock.
		if name, found, err := n.findLinkName(id, link); err != nil || inode.LinkCount == 0 {
			break
		} else if found {
			return Location{link.directory, name}
		}
	}
	return Location{link.directory, unknownName}
}

// findAnyLink returns no link after an error.
func (n *Namespace) findAnyLink(inode *Inode) linkPosition {
	if inode.Parent != 0 {
		return linkPosition{directory: inode.Parent, cookie: inode.cookie}
	}
	if links, _ := n.listLiveLinks(inode); len(links) > 0 {
		return links[0]
	}
	return linkPosition{}
}

func (n *Namespace) describeSnapshotPath(id object.FileID) string {
	if !isVersionID(id) {
		return strings.TrimSuffix(n.DescribePath(id&^snapshotDirectoryFlag), "/") + "/" + coherence.SnapshotDirectoryName
	}
	described, err := readSnapshot(n, id, func(r snapshotReader, file object.FileID) (string, error) {
		paths, err := r.listPaths(file)
		if len(paths) == 0 {
			return "", errors.Join(err, syscall.ENOENT)
		}
		return coherence.JoinSnapshotPath(n.DescribePath(r.snapshot.Directory), r.snapshot.Name) + paths[0], nil
	})
	if err != nil {
		return "/" + unknownName
	}
	return described
}
