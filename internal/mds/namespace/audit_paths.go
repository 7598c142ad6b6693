package namespace

import (
	"path"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ListOtherAuditedPaths returns the paths of file id in audited trees, except recordedPath. For a version, those are the paths
// of the live file, and its own in the snapshot. isIncomplete follows an error, or more than auditlog.MaxOtherPathCount names.
// For a live file it takes no lock, so a BatchHook may call it.
func (n *Namespace) ListOtherAuditedPaths(id object.FileID, recordedPath string) (otherPaths [][]byte, isIncomplete bool) {
	var paths []string
	if isVersionID(id) {
		var err error
		paths, err = readSnapshot(n, id, func(r snapshotReader, file object.FileID) ([]string, error) {
			var listed []string
			listed, isIncomplete = n.listAuditedPaths(file, 1)
			inode, err := r.readInode(file)
			if err != nil || inode.Type == TypeDirectory || inode.LinkCount == 1 {
				return listed, err
			} else if inode.LinkCount > auditlog.MaxOtherPathCount {
				isIncomplete = true
				return listed, nil
			}
			relativePaths, err := r.listPaths(file)
			for _, relativePath := range relativePaths {
				listed = append(listed, coherence.JoinSnapshotPath(n.DescribePath(r.snapshot.Directory), r.snapshot.Name)+relativePath)
			}
			return listed, err
		})
		isIncomplete = isIncomplete || err != nil
	} else if !IsInSnapshot(id) {
		paths, isIncomplete = n.listAuditedPaths(id, 2)
	}
	paths = slices.DeleteFunc(paths, func(listed string) bool { return listed == recordedPath })
	for _, listed := range paths[:min(len(paths), auditlog.MaxOtherPathCount)] {
		otherPaths = append(otherPaths, []byte(listed))
	}
	return otherPaths, isIncomplete || len(paths) > len(otherPaths)
}

// listAuditedPaths returns none for a directory, and for a live file with fewer links than minLinkCount.
func (n *Namespace) listAuditedPaths(id object.FileID, minLinkCount uint32) (paths []string, isIncomplete bool) {
	inode, err := n.ReadUnlockedInode(id)
	if err != nil || inode.Type == TypeDirectory || inode.LinkCount < minLinkCount {
		return nil, err != nil && !isAbsent(err)
	} else if inode.LinkCount > auditlog.MaxOtherPathCount {
		return nil, true
	}
	links, err := n.listLiveLinks(inode)
	isIncomplete = err != nil
	for _, link := range links {
		isAudited, err := n.hasAuditedAncestor(link.directory, nil)
		if isIncomplete = isIncomplete || err != nil && !isAbsent(err); isAudited {
			name, _, _ := n.findLinkName(id, link)
			paths = append(paths, path.Join(n.DescribePath(link.directory), name))
		}
	}
	return paths, isIncomplete
}

// findLinkName returns unknownName unless the cached bucket of link has file id.
func (n *Namespace) findLinkName(id object.FileID, link linkPosition) (name string, found bool, err error) {
	var candidates bucket
	candidates.nameHash, _ = splitCookie(link.cookie)
	_, err = readRecord(n.leader, makeBucketKey(link.directory, candidates.nameHash), &candidates)
	if index := slices.IndexFunc(candidates.entries, func(entry Entry) bool { return entry.ID == id }); index >= 0 && err == nil {
		return candidates.entries[index].Name, true, nil
	}
	return unknownName, false, err
}
