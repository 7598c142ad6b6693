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
	// moveCount grows after each move of a directory to another parent, under directoryMoveMutex.
	moveCount atomic.Uint64
}

func makeAuditRootKey(directory object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(auditRootKeyPrefix), uint64(directory))
}

func (n *Namespace) loadAuditRoots() error {
	roots := map[object.FileID]bool{}
	n.audit.roots.Store(&roots)
	return n.leader.Scan(makeAuditRootKey(0), makeAuditRootKey(^object.FileID(0)), func(key, _ []byte) bool {
		roots[object.FileID(binary.BigEndian.Uint64(key[len(auditRootKeyPrefix):]))] = true
		return true
	})
}

// GetAuditRoots returns the set of the roots of the audited trees. It is read-only.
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
	}
	// An operation that is submitted while the record and the set differ must get an entry.
	if isRoot {
		n.audit.roots.Store(&roots)
	}
	t.commit(nil, directory)
	n.audit.roots.Store(&roots)
	return nil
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
	if isAudited := r.namespace.IsAudited(file); isAudited || file == r.snapshot.Directory {
		return isAudited, nil
	}
	inode, err := r.readInode(file)
	if err != nil {
		return false, err
	}
	locations, err := r.listLinks(&inode)
	for _, location := range locations {
		if isAudited, err := r.isAudited(location.Directory); isAudited || err != nil {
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
//
// The walk is repeated unless it has overlapped at most one move of a directory, and the file has lost no name during
// it. Its result is then that of before or after the move.
func (n *Namespace) findAuditedLink(id object.FileID) (link linkPosition, isAudited bool, err error) {
	for range maxPathAttempts {
		moveCount := n.audit.moveCount.Load()
		inode, err := n.ReadUnlockedInode(id)
		if err != nil {
			return link, false, err
		}
		links, err := n.listLiveLinks(inode)
		if err != nil {
			return link, false, err
		}
		for _, link = range links {
			if isAudited, err = n.hasAuditedAncestor(link.directory); isAudited || n.GetAuditRoots()[id] {
				return link, true, nil
			} else if err != nil && !isAbsent(err) {
				return link, false, err
			}
		}
		current, err := n.ReadUnlockedInode(id)
		if err != nil || current.NameRemovalCount == inode.NameRemovalCount && n.audit.moveCount.Load() == moveCount {
			return link, false, err
		}
	}
	return link, false, syscall.EAGAIN
}

// listLiveLinks returns the directory of the last name for an orphan.
func (n *Namespace) listLiveLinks(inode *Inode) (links []linkPosition, err error) {
	if inode.LinkCount == 0 {
		value, _, err := n.leader.Get(makeFileKey(orphanTable, inode.ID))
		if len(value) == binary.Size(inode.ID) {
			links = append(links, linkPosition{directory: object.FileID(binary.BigEndian.Uint64(value))})
		}
		return links, err
	}
	links, err = n.listExtraLinks(inode)
	if inode.Parent != 0 {
		links = slices.Insert(links, 0, linkPosition{directory: inode.Parent, cookie: inode.cookie})
	}
	return links, err
}

func (n *Namespace) hasAuditedAncestor(directory object.FileID) (bool, error) {
	for roots := n.GetAuditRoots(); !roots[directory]; {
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
			link, _, _ = n.findAuditedLink(id) // After an error, the name is unknown.
		}
		// The cached bucket can be older than an inode that was read without its lock.
		var candidates bucket
		candidates.nameHash, _ = splitCookie(link.cookie)
		if _, err := readRecord(n.leader, makeBucketKey(link.directory, candidates.nameHash), &candidates); err != nil || inode.LinkCount == 0 {
			break
		}
		if index := slices.IndexFunc(candidates.entries, func(entry Entry) bool { return entry.ID == id }); index >= 0 {
			return Location{link.directory, candidates.entries[index].Name}
		}
	}
	return Location{link.directory, unknownName}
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
