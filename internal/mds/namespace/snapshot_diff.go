package namespace

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Difference is a path whose file differs between two snapshots of a tree.
type Difference struct {
	// Path starts with "/", which stands for the root of the tree. It is empty for that root.
	Path string
	// Old and New have live IDs. The ID is 0 if that snapshot lacks Path.
	Old, New Inode
	// OldPaths has the names of New in the old snapshot, if it is a regular file that had the same content there, or a special file with several links.
	OldPaths []string
	// HasOnlyNewTimes means that Old and New are one directory, of which only the entries and the times differ.
	HasOnlyNewTimes bool
	// IsEquivalent means that Old and New differ at most in their IDs, ctimes and atimes, or in what HasOnlyNewTimes allows, as after a restore.
	IsEquivalent bool
}

// DiffRequest selects two ready snapshots of one tree, in any order. Old may be 0, which stands for no tree at all.
type DiffRequest struct {
	Old, New SnapshotID
	// HaveSameContent reports whether the mirrors of two files are known to be equal.
	HaveSameContent func(first, second object.FileID) bool
	// Visit receives each directory before its entries, and the entries in the order of their names.
	Visit func(*Difference) error
}

// differ descends only into the directories above an inode that has a history record between its snapshots.
type differ struct {
	DiffRequest
	ctx       context.Context
	namespace *Namespace
	// readers has the old and the new snapshot.
	readers [2]snapshotReader
	// namesByDirectory has the entries of each directory of the new snapshot that are, or lead to, a changed inode.
	namesByDirectory map[object.FileID]map[string]bool
	// oldPathsByFile has the results of listOldPaths for the files with several names.
	oldPathsByFile map[object.FileID][]string
	// hasSameContentByFile has the results for the files with several names. A verification could otherwise change one between two names.
	hasSameContentByFile map[object.FileID]bool
	// path is that of the compared files. All levels of the descent share it, so that memory is linear in the depth.
	path []byte
}

// DiffSnapshots visits every Difference. Its time depends on the changes and on the size of the
// changed directories, not on that of the tree. It returns ESTALE if a snapshot is deleted meanwhile.
func (n *Namespace) DiffSnapshots(ctx context.Context, request DiffRequest) (err error) {
	table := n.snapshots.Load()
	d := differ{
		DiffRequest: request, ctx: ctx, namespace: n, namesByDirectory: map[object.FileID]map[string]bool{},
		oldPathsByFile: map[object.FileID][]string{}, hasSameContentByFile: map[object.FileID]bool{},
	}
	for index, id := range [...]SnapshotID{cmp.Or(request.Old, request.New), request.New} {
		d.readers[index] = snapshotReader{namespace: n, table: table, snapshot: table.findByID(id)}
		if snapshot := d.readers[index].snapshot; snapshot == nil || snapshot.State != SnapshotReady {
			return syscall.ESTALE
		}
	}
	roots := [2]object.FileID{d.readers[0].snapshot.Directory, d.readers[1].snapshot.Directory}
	switch {
	case roots[0] != roots[1]:
		return syscall.EINVAL
	case request.Old == 0:
		roots[0] = 0
	default:
		err = d.markChangedPaths()
	}
	if err == nil {
		err = d.compareFiles(roots)
	}
	return cmp.Or(d.readers[0].checkExistence(), d.readers[1].checkExistence(), err)
}

func (d *differ) markChangedPaths() (err error) {
	reader := d.readers[1]
	var files []object.FileID
	// The collection of a deleted snapshot moves index entries to an older one, so this order misses none.
	for _, snapshot := range slices.Backward(selectSnapshots(reader.table.all, min(d.Old, d.New), max(d.Old, d.New)-1)) {
		for _, table := range [...]byte{inodeVersionTable, contentTable} {
			if snapshot.Directory != reader.snapshot.Directory {
				break
			}
			if files, err = d.namespace.listIndexedFiles(snapshot.ID, table, files); err != nil {
				return err
			}
		}
	}
	slices.Sort(files)
	for _, file := range slices.Compact(files) {
		if err := cmp.Or(d.markNames(file), d.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// markNames adds the names of file in the new snapshot, and those of the directories above them, to namesByDirectory.
func (d *differ) markNames(file object.FileID) error {
	reader := d.readers[1]
	if file == reader.snapshot.Directory || file == RootID {
		return nil
	}
	version, err := reader.readVersion(file)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	locations, err := reader.listLinks(&version.inode)
	for _, location := range locations {
		if names := d.namesByDirectory[location.Directory]; names != nil {
			names[location.Name] = true
			continue
		}
		d.namesByDirectory[location.Directory] = map[string]bool{location.Name: true}
		if err := d.markNames(location.Directory); err != nil {
			return err
		}
	}
	return err
}

// compareFiles takes the file at d.path in each snapshot, or 0.
func (d *differ) compareFiles(files [2]object.FileID) (err error) {
	var difference Difference
	var directories [2]object.FileID
	for index, inode := range [...]*Inode{&difference.Old, &difference.New} {
		if files[index] == 0 {
			continue
		}
		if *inode, err = d.readers[index].readInode(files[index]); err != nil {
			return err
		}
		if inode.Type == TypeDirectory {
			directories[index] = inode.ID
		}
	}
	if err := cmp.Or(d.ctx.Err(), d.reportDifference(&difference)); err != nil || directories == [2]object.FileID{} {
		return err
	}
	filesByName := map[string][2]object.FileID{}
	if directories[0] != directories[1] || difference.Old.Change != difference.New.Change {
		if err := d.collectChangedEntries(directories, filesByName); err != nil {
			return err
		}
	}
	for name := range d.namesByDirectory[directories[1]] {
		if _, isChanged := filesByName[name]; !isChanged {
			entry, err := d.readers[1].lookUpEntry(Location{directories[1], name})
			if err != nil {
				return err
			}
			filesByName[name] = [2]object.FileID{entry.ID, entry.ID}
		}
	}
	pathLength := len(d.path)
	for _, name := range slices.Sorted(maps.Keys(filesByName)) {
		d.path = append(append(d.path[:pathLength], '/'), name...)
		if err := d.compareFiles(filesByName[name]); err != nil {
			return err
		}
	}
	return nil
}

// collectChangedEntries adds to filesByName the entries of directories, except those that both snapshots share.
func (d *differ) collectChangedEntries(directories [2]object.FileID, filesByName map[string][2]object.FileID) error {
	for _, directory := range slices.Compact(slices.Clone(directories[:])) {
		if directory == 0 {
			continue
		}
		addEntry := func(entry Entry, isHeldBy func(*Snapshot) bool) bool {
			isOld := directory == directories[0] && isHeldBy(d.readers[0].snapshot)
			isNew := directory == directories[1] && isHeldBy(d.readers[1].snapshot)
			if isOld && !isNew {
				filesByName[entry.Name] = [2]object.FileID{entry.ID, filesByName[entry.Name][1]}
			} else if isNew && !isOld {
				filesByName[entry.Name] = [2]object.FileID{filesByName[entry.Name][0], entry.ID}
			}
			return true
		}
		err := cmp.Or(
			d.namespace.scanEntries(directory, firstCookie, lastCookie, func(entry Entry) bool {
				return addEntry(entry, func(snapshot *Snapshot) bool { return entry.createdAfter < snapshot.ID })
			}),
			d.namespace.scanRemovedEntries(directory, firstCookie, lastCookie, func(removed *removedEntry) bool {
				return addEntry(removed.Entry, removed.holders.hasSnapshot)
			}))
		if err != nil {
			return err
		}
	}
	return nil
}

// reportDifference completes difference and visits it, unless its two files are equal apart from their atimes.
func (d *differ) reportDifference(difference *Difference) (err error) {
	before, after := &difference.Old, &difference.New
	isEqual := before.ID == after.ID && before.Size == after.Size && before.ModifyTime == after.ModifyTime &&
		before.ChangeTime == after.ChangeTime && before.hasSamePermissions(after)
	if after.Type == TypeRegular && d.Old != 0 {
		hasSameContent, isKnown := d.hasSameContentByFile[after.ID]
		if !isKnown {
			hasSameContent, err = d.hasSameContent(after.ID, after)
		}
		if after.LinkCount > 1 {
			d.hasSameContentByFile[after.ID] = hasSameContent
		}
		if isEqual = isEqual && hasSameContent; err == nil && hasSameContent && !isEqual {
			difference.OldPaths, err = d.listOldPaths(after)
		}
		if err != nil {
			return err
		}
	}
	if isEqual {
		return nil
	}
	if after.Type != TypeRegular && after.Type != TypeDirectory && after.LinkCount > 1 && d.Old != 0 {
		if difference.OldPaths, err = d.listOldPaths(after); err != nil {
			return err
		}
	}
	if difference.IsEquivalent, err = d.areEquivalent(before, after); err != nil {
		return err
	}
	difference.HasOnlyNewTimes = difference.IsEquivalent && after.Type == TypeDirectory && before.ID == after.ID
	visited := *difference // The caller's frame must not keep the path.
	visited.Path = string(d.path)
	return d.Visit(&visited)
}

func (d *differ) listOldPaths(file *Inode) ([]string, error) {
	if paths, found := d.oldPathsByFile[file.ID]; found {
		return paths, nil
	}
	paths, err := d.readers[0].listPaths(file.ID)
	if err == nil && file.LinkCount > 1 {
		d.oldPathsByFile[file.ID] = paths
	}
	return paths, err
}

// areEquivalent returns Difference.IsEquivalent.
func (d *differ) areEquivalent(before, after *Inode) (bool, error) {
	isDirectory := after.Type == TypeDirectory
	if before.ID == 0 || after.ID == 0 || before.Type != after.Type || !before.hasSamePermissions(after) ||
		!isDirectory && (before.ModifyTime != after.ModifyTime || before.Device != after.Device || before.LinkCount != after.LinkCount) {
		return false, nil
	}
	oldRecords, oldErr := d.readers[0].readAttachedRecords(before.ID)
	newRecords, newErr := d.readers[1].readAttachedRecords(after.ID)
	if err := cmp.Or(oldErr, newErr); err != nil || oldRecords.symlinkTarget != newRecords.symlinkTarget || !slices.Equal(oldRecords.xattrs, newRecords.xattrs) {
		return false, err
	}
	if after.Type != TypeRegular {
		return true, nil
	}
	return d.hasSameContent(before.ID, after)
}

// hasSameContent reports whether oldFile in the old snapshot has the content of file, which is a regular file of the new one.
func (d *differ) hasSameContent(oldFile object.FileID, file *Inode) (bool, error) {
	before, err := d.readers[0].readInode(oldFile)
	if isAbsent(err) {
		return false, nil
	} else if err != nil || before.Size != file.Size {
		return false, err
	}
	var contents [2]object.FileID
	files := [2]object.FileID{oldFile, file.ID}
	for index, reader := range d.readers {
		if contents[index], err = reader.findContent(files[index]); err != nil || contents[index] == 0 {
			return false, err
		}
	}
	return contents[0] == contents[1] || d.HaveSameContent(contents[0], contents[1]) && d.isStillContent(files, contents), nil
}

// isStillContent follows a comparison of contents, one of which may be a live file that has been cloned and written meanwhile.
func (d *differ) isStillContent(files, contents [2]object.FileID) bool {
	for index, reader := range d.readers {
		if content, err := reader.findContent(files[index]); err != nil || content != contents[index] {
			return false
		}
	}
	return true
}
