package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// A temporary name is temporaryPrefix, a hash of the target's name, a dot and a random suffix.
const temporaryPrefix = ".mirrorfs-cp-"

// markerSuffix ends the temporary name of an empty file that exists while its target is overwritten
// in place. An interrupted overwrite leaves a new mtime, for which an update would skip the partial file.
const markerSuffix = ".partial"

// getTemporaryStem returns the part that all temporary names for target share.
func getTemporaryStem(target Location) string {
	return fmt.Sprintf("%s%016x", temporaryPrefix, xxh3.HashString(path.Base(target.Path)))
}

func makeTemporaryLocation(target Location) Location {
	return target.getParent().join(getTemporaryStem(target) + "." + rand.Text())
}

func getMarkerPath(target Location) string {
	return target.getParent().join(getTemporaryStem(target) + markerSuffix).Path
}

// createMarker ignores errors, because a writable file can be in a directory that is not writable.
func createMarker(ctx context.Context, target Location) (isNew bool) {
	marker, err := target.FileSystem.Open(ctx, getMarkerPath(target), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return err == nil && marker.Close() == nil
}

func removeMarker(ctx context.Context, target Location) {
	_ = target.FileSystem.Unlink(ctx, getMarkerPath(target)) // createMarker may have failed.
}

// resetModifyTime makes a partial file older than its source, under all its names.
func resetModifyTime(ctx context.Context, target Location) error {
	info, err := target.FileSystem.Stat(ctx, target.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return target.FileSystem.SetAttributes(ctx, target.Path, info.Mode(), time.Unix(0, 0))
}

// temporaryTable holds the names of one directory's temporary files, by their stems.
type temporaryTable map[string][]string

// listTemporaries returns nil unless the copy is an update.
func (c *copier) listTemporaries(ctx context.Context, directory Location) temporaryTable {
	if !c.options.IsUpdate {
		return nil
	}
	table := temporaryTable{}
	for info, err := range directory.FileSystem.ListDirectory(ctx, directory.Path) {
		if err != nil {
			break // A directory without read permission can still receive files.
		}
		if name := info.Name(); strings.HasPrefix(name, temporaryPrefix) {
			stem := strings.TrimSuffix(name, path.Ext(name))
			table[stem] = append(table[stem], name)
		}
	}
	return table
}

// removeFiles removes what killed copies to target have left. The temporary
// files of other targets stay, because a concurrent copy may be writing them.
func (t temporaryTable) removeFiles(ctx context.Context, target Location) error {
	if len(t) == 0 {
		return nil
	}
	for _, name := range t[getTemporaryStem(target)] {
		if strings.HasSuffix(name, markerSuffix) {
			if err := resetModifyTime(ctx, target); err != nil {
				return fmt.Errorf("an interrupted copy has left %s incomplete: %w", target.Path, err)
			}
		}
		_ = target.FileSystem.Unlink(ctx, target.getParent().join(name).Path) // It may be another user's.
	}
	return nil
}
