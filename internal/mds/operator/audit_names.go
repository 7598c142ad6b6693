package operator

import (
	"path"
	"slices"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

// trashCommands have the paths of deleted files, which must not outlast a purge unless their tree is audited.
var trashCommands = []auditlog.Operation{"trash purge", "trash restore", "find --delete"}

// omitUnauditedNames removes the paths and the error, which can quote them, from the entries of trashCommands outside the audited trees.
func (a AuditedBackend) omitUnauditedNames(entries []auditlog.Entry) {
	for index := range entries {
		entry := &entries[index]
		if !slices.Contains(trashCommands, entry.Operation) || a.auditedTrashPaths[string(entry.Path)] {
			continue
		}
		if !a.overlapsAuditedTree(entry.Path) && !a.overlapsAuditedTree(entry.NewPath) {
			entry.Path, entry.NewPath, entry.Error = nil, nil, ""
		}
	}
}

// hasAuditedDeletions applies isDeletionAudited to the entries that the next PurgeTrash of treePath removes.
func (a AuditedBackend) hasAuditedDeletions(treePath []byte) bool {
	if len(a.Namespace.GetAuditRoots()) == 0 {
		return false
	}
	entries, _ := a.Namespace.ListTrash(string(treePath), namespace.TrashKey{}, trashPageLength) // After an error, the purge fails too.
	return slices.ContainsFunc(entries, func(entry namespace.TrashEntry) bool { return a.isDeletionAudited(entry.TrashKey) })
}

// isDeletionAudited reports whether the root of an audited tree was above the deleted name.
func (a AuditedBackend) isDeletionAudited(key namespace.TrashKey) bool {
	roots := a.Namespace.GetAuditRoots()
	if len(roots) == 0 {
		return false
	}
	entry, _ := a.Namespace.GetTrashEntry(key) // After an error, the command does not change it either.
	return slices.ContainsFunc(entry.Ancestors, func(ancestor namespace.TrashAncestor) bool { return roots[ancestor.ID] })
}

// overlapsAuditedTree reports whether treePath, which need not exist, is inside an audited tree or contains one.
func (a AuditedBackend) overlapsAuditedTree(treePath []byte) bool {
	roots := a.Namespace.GetAuditRoots()
	if len(treePath) == 0 || len(roots) == 0 {
		return false
	}
	cleanPath := path.Join("/", string(treePath))
	for root := range roots {
		if strings.HasPrefix(string(a.findPath(root)), strings.TrimSuffix(cleanPath, "/")+"/") {
			return true
		}
	}
	for ancestor := cleanPath; ; ancestor = path.Dir(ancestor) {
		if directory, err := a.Namespace.ResolveDirectory(ancestor); err == nil {
			return a.Namespace.IsAudited(directory)
		} else if ancestor == "/" {
			return true // The term has ended or the store has failed, and an audited entry must not lose its path.
		}
	}
}
