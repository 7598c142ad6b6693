package pebbledb

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// orderedMarkerFS syncs a directory before one of Pebble's marker files in it is created or
// removed. Pebble creates a manifest, creates the marker that names it and removes the previous
// marker with a single directory sync at the end. On a file system that reorders those changes, a
// power loss would leave a marker without its manifest, or no marker.
type orderedMarkerFS struct {
	vfs.FS
}

func (f orderedMarkerFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.syncParentOfMarker(path); err != nil {
		return nil, err
	}
	return f.FS.Create(path, category)
}

func (f orderedMarkerFS) Remove(path string) error {
	if err := f.syncParentOfMarker(path); err != nil {
		return err
	}
	return f.FS.Remove(path)
}

func (f orderedMarkerFS) Unwrap() vfs.FS { return f.FS }

func (f orderedMarkerFS) syncParentOfMarker(path string) error {
	if !strings.HasPrefix(f.PathBase(path), "marker.") {
		return nil
	}
	return durabledir.Sync(f.FS, f.PathDir(path))
}
