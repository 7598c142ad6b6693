package transfer

import "slices"

// replicaFile is a file of the source other than a directory.
type replicaFile struct {
	names []*replicaNode
	// existing has a target with the content of the file, or is nil.
	existing *replicaNode
	// staged is a temporary link to that target, if existing is a former name of the file.
	staged replicaEntry
	// isSuspect means that existing has got another ctime between the plan and its update.
	isSuspect bool
}

func (f *replicaFile) isRenamed() bool { return f.existing != nil && f.existing.isOutdated }

// isLinked reports whether the target of name is the existing file already.
func (f *replicaFile) isLinked(name *replicaNode) bool {
	return f.existing != nil && name.target.info != nil && name.target.getInodeKey() == f.existing.target.getInodeKey()
}

func (n *replicaNode) needsAttributes() bool {
	return !n.hasMetadata || !hasSizeAndTimeOf(n.target.getStatus(), n.source.getStatus())
}

// groupFiles gives each file of the source its own file in the destination, and lets a renamed or linked one keep the data that is there.
func (p *ReplicaPlan) groupFiles() {
	fileByInode, nameCountByInode := map[inodeKey]*replicaFile{}, map[inodeKey]uint64{}
	outdatedByPath := map[PathDigest]*replicaNode{}
	for _, node := range p.listNodes() {
		if node.target.info != nil && !node.target.isDirectory() {
			nameCountByInode[node.target.getInodeKey()]++
		}
		if node.isOutdated && node.target.info.Mode().IsRegular() {
			outdatedByPath[node.digest] = node
		}
		if node.err != nil || node.source.info == nil || node.source.isDirectory() {
			continue
		}
		file := fileByInode[node.source.getInodeKey()]
		if file == nil {
			file = &replicaFile{}
			fileByInode[node.source.getInodeKey()], p.files = file, append(p.files, file)
		}
		file.names = append(file.names, node)
	}
	isClaimedByInode := map[inodeKey]bool{}
	claimTarget := func(file *replicaFile, node *replicaNode) {
		if file.existing != nil || node == nil || isClaimedByInode[node.target.getInodeKey()] {
			return
		}
		// New attributes would also apply to the names that a target has outside the destination.
		if key := node.target.getInodeKey(); nameCountByInode[key] >= node.target.getIdentity().LinkCount || !node.needsAttributes() {
			file.existing, isClaimedByInode[key] = node, true
		}
	}
	for _, file := range p.files {
		for _, name := range file.names {
			if name.hasContent {
				claimTarget(file, name)
			}
		}
	}
	for _, file := range p.files {
		for _, name := range file.names {
			if name.change != nil {
				for equalPath, equalStates := range name.change.EqualStatesByPath {
					former := outdatedByPath[equalPath]
					if former != nil && !slices.ContainsFunc(former.possibleStates, func(index int) bool { return !slices.Contains(equalStates, index) }) {
						claimTarget(file, former)
					}
				}
			}
		}
		for _, name := range file.names {
			if isReplicable(name.source.info) && (!file.isLinked(name) || file.isRenamed()) {
				name.parent.needsUpdate = true
			}
		}
	}
}
