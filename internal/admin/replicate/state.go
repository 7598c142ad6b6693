package replicate

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

const (
	timeLayout = "2006-01-02T150405.000Z"
	// verifiedTimeSeparator precedes state.verifiedTime in a name.
	verifiedTimeSeparator = "_"
	// rootInodeSeparator precedes state.rootInode.
	rootInodeSeparator = "@"
	// skippedPathSeparator precedes state.skippedPathHash.
	skippedPathSeparator = "+"
	partialSuffix        = ".partial"
)

// state is a snapshot whose name says what is known about a destination.
type state struct {
	admin.Snapshot
	// baseName is a prefix and a time.
	baseName string
	// verifiedTime is the ctime that the destination's root had when all its files were last checked, or 0.
	verifiedTime int64
	// rootInode is the inode number of the destination's root for a partial state, or 0.
	rootInode uint64
	// skippedPathHash is the transfer.ReplicaPlan.HashSkippedPaths of the run, or 0.
	skippedPathHash uint64
	// isPartial means that the destination may have the snapshot in part.
	isPartial bool
}

func (s state) formatName() string {
	name := s.baseName
	if s.verifiedTime != 0 {
		name = fmt.Sprint(name, verifiedTimeSeparator, s.verifiedTime)
	}
	if s.rootInode != 0 {
		name += rootInodeSeparator + strconv.FormatUint(s.rootInode, 16)
	}
	if s.skippedPathHash != 0 {
		name += skippedPathSeparator + strconv.FormatUint(s.skippedPathHash, 16)
	}
	if s.isPartial {
		name += partialSuffix
	}
	return name
}

// describesRoot reports whether a root with inode and changeTime is that of the destination which was checked. Another disk, an older image
// of the same one and a restored cluster have other ctimes. An interrupted run raises the ctime, and so does the rename of another replica to that path.
func (s state) describesRoot(inode uint64, changeTime int64) bool {
	return changeTime == s.verifiedTime || s.isPartial && inode == s.rootInode && changeTime > s.verifiedTime
}

// listStates returns the snapshots of tree whose names are those of a state with namePrefix, oldest first.
func listStates(ctx context.Context, tree Tree, namePrefix string) (states []state, err error) {
	snapshots, err := tree.Snapshots.ListSnapshots(ctx, admin.SnapshotSelection{Path: []byte(tree.Path)})
	for _, snapshot := range snapshots {
		name, isPartial := strings.CutSuffix(string(snapshot.Name), partialSuffix)
		name, hashText, _ := strings.Cut(name, skippedPathSeparator)
		skippedPathHash, _ := strconv.ParseUint(hashText, 16, 64) // As for verifiedTime.
		name, inodeText, _ := strings.Cut(name, rootInodeSeparator)
		rootInode, _ := strconv.ParseUint(inodeText, 16, 64) // As for verifiedTime.
		baseName, verifiedTimeText, _ := strings.Cut(name, verifiedTimeSeparator)
		verifiedTime, _ := strconv.ParseInt(verifiedTimeText, 10, 64) // Any other text fails the comparison of the names.
		parsed := state{snapshot, baseName, verifiedTime, rootInode, skippedPathHash, isPartial}
		timeText, hasPrefix := strings.CutPrefix(baseName, namePrefix)
		if _, timeErr := time.Parse(timeLayout, timeText); hasPrefix && timeErr == nil && parsed.formatName() == string(snapshot.Name) {
			states = append(states, parsed)
		}
	}
	return states, err
}

// selectStates returns the last complete one of states, if there is one, and all later ones.
func selectStates(states []state) []state {
	for index, candidate := range slices.Backward(states) {
		if !candidate.isPartial {
			return states[index:]
		}
	}
	return states
}

func deleteStates(ctx context.Context, tree Tree, states []state) error {
	for _, obsolete := range states {
		if err := tree.Snapshots.DeleteSnapshot(ctx, obsolete.ID); err != nil {
			return err
		}
	}
	return nil
}
