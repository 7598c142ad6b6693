package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
func consumeMarkerFile(ctx context.Context, source entry, target Location) error {
	info, err := target.FileSystem.Stat(ctx, target.Path)
	if err == nil && info.Mode().IsRegular() && info.ModTime().After(source.info.ModTime()) {
		if err := checkPartialCopy(ctx, source, entry{Location: target, info: info}); err != nil {
			return err
		}
	}
	if err == nil {
		err = target.FileSystem.SetAttributes(ctx, target.Path, Permissions{Mode: info.Mode()}, Times{Modify: time.Unix(0, 0)})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("an interrupted copy has left %s incomplete: %w", target.Path, err)
	}
	removeMarkerFile(ctx, target)
	return nil
}

// checkPartialCopy precedes the replacement of a marked target that is newer than source.
// The marker outlives a rewrite by another program, whose data must not be lost.
func checkPartialCopy(ctx context.Context, source, target entry) error {
	isPartial := source.info.Mode().IsRegular() && target.info.Size() <= source.info.Size()
	if isPartial {
		var err error
		if isPartial, err = hasOnlySourceBytes(ctx, source, target); err != nil {
			return fmt.Errorf("compare the interrupted copy %s with its source: %w", target.Path, err)
		}
	}
	if !isPartial {
		return fmt.Errorf("%s is marked as an interrupted copy, but has newer data that its source lacks; copy it without -u to replace it, or remove its attribute %s or the file %s to keep it",
			target.Path, markerXattrName, getMarkerPath(target.Location))
	}
	return nil
}

// hasOnlySourceBytes reports whether each byte of target equals that of source, or is zero, as an unwritten one is.
func hasOnlySourceBytes(ctx context.Context, source, target entry) (bool, error) {
	return compareChunks(ctx, source, target, func(sourceChunk, targetChunk []byte) bool {
		for index, value := range targetChunk {
			if value != 0 && value != sourceChunk[index] {
				return false
			}
		}
		return true
	})
}

// compareChunks reports whether isMatch holds for each chunk of target, and that range of source.
func compareChunks(ctx context.Context, source, target entry, isMatch func(sourceChunk, targetChunk []byte) bool) (_ bool, err error) {
	sourceFile, err := openKeepingAccessTime(ctx, source)
	if err != nil {
		return false, err
	}
	defer func() { err = cmp.Or(err, sourceFile.Close()) }()
	targetFile, err := openKeepingAccessTime(ctx, target)
	if err != nil {
		return false, err
	}
	defer func() { err = cmp.Or(err, targetFile.Close()) }()
	bufferSize := min(target.info.Size(), chunkSize)
	sourceChunk, targetChunk := make([]byte, bufferSize), make([]byte, bufferSize)
	for remainingBytes := target.info.Size(); remainingBytes > 0; remainingBytes -= bufferSize {
		byteCount := min(remainingBytes, bufferSize)
		_, sourceErr := io.ReadFull(sourceFile, sourceChunk[:byteCount])
		_, targetErr := io.ReadFull(targetFile, targetChunk[:byteCount])
		if err := cmp.Or(ctx.Err(), sourceErr, targetErr); err != nil {
			return false, err
		}
		if !isMatch(sourceChunk[:byteCount], targetChunk[:byteCount]) {
			return false, nil
		}
	}
	return true, nil
}
