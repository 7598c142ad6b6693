package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

// An interrupted overwrite in place leaves a new mtime, for which an update would skip the partial
// file. The target therefore has one of two markers meanwhile.
const (
	// markerSuffix ends the temporary name of an empty file beside the target. It needs a writable
	// directory below its file limit, and marks a name instead of a file, so it is used only without the xattr.
	markerSuffix = ".partial"
	// markerXattrName marks the target under all its names, if its file system has xattrs.
	markerXattrName = userXattrPrefix + "mirrorfs.partial"
)

// overwriteMarker holds the markers that a target has.
type overwriteMarker struct {
	target            Location
	hasXattr, hasFile bool
}

// markOverwrite precedes the truncation of target. It fails unless all names of target are marked.
func markOverwrite(ctx context.Context, target entry) (overwriteMarker, error) {
	xattrErr := target.FileSystem.SetXattr(ctx, target.Path, markerXattrName, nil)
	marker := overwriteMarker{target: target.Location, hasXattr: xattrErr == nil}
	if !marker.hasXattr && target.getIdentity().LinkCount == 1 {
		file, err := target.FileSystem.Open(ctx, getMarkerPath(target.Location), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		marker.hasFile = err == nil && file.Close() == nil || errors.Is(err, fs.ErrExist)
	}
	if !marker.hasXattr && !marker.hasFile {
		return marker, fmt.Errorf("cannot mark the file as incomplete during its overwrite; pass -u to replace it instead: %w", xattrErr)
	}
	return marker, nil
}

// removeXattr follows the last write, and precedes the target's new mode, which may forbid it.
func (m overwriteMarker) removeXattr(ctx context.Context) error {
	if !m.hasXattr {
		return nil
	}
	return m.target.FileSystem.RemoveXattr(ctx, m.target.Path, markerXattrName)
}

func getMarkerPath(target Location) string {
	return target.getParent().join(getTemporaryStem(target) + markerSuffix).Path
}

// removeMarkerFile renames the marker first, so that no restore from the trash can make it valid again.
// It ignores errors, because the marker may be another user's.
func removeMarkerFile(ctx context.Context, target Location) {
	temporary := makeTemporaryLocation(target)
	if target.FileSystem.Rename(ctx, getMarkerPath(target), temporary.Path) == nil {
		_ = target.FileSystem.Unlink(ctx, temporary.Path)
	}
}

// consumeMarkerFile makes the partial file target older than its source, and removes its marker.
func consumeMarkerFile(ctx context.Context, target Location) error {
	info, err := target.FileSystem.Stat(ctx, target.Path)
	if err == nil {
		err = target.FileSystem.SetAttributes(ctx, target.Path, info.Mode(), time.Unix(0, 0))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("an interrupted copy has left %s incomplete: %w", target.Path, err)
	}
	removeMarkerFile(ctx, target)
	return nil
}
