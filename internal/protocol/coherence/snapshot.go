package coherence

import "path"

// SnapshotDirectoryName is the name under which the root of a tree has its snapshots. No listing shows
// it, so a client cannot conclude from one that it is absent.
const SnapshotDirectoryName = ".snapshot"

// JoinSnapshotPath returns the path of the snapshot with name of the tree at treePath.
func JoinSnapshotPath(treePath, name string) string {
	return path.Join(treePath, SnapshotDirectoryName, name)
}
