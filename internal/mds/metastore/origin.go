package metastore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// originFileName names a file that has its own birth time as its content and as its mtime. It reveals
// a copy of the member's files that creates them, and one that overwrites them without preserving their mtimes.
const originFileName = "origin"

// detectLogCopy reveals a copy that has replaced or overwritten lastSegment and preserved its mtime.
// It must precede the first write to that file, which removes the evidence.
func (c *Config) detectLogCopy(lastSegment vfs.File) {
	if c.CallWitness != nil && durabledir.HasChangeAfterWrite(lastSegment) {
		c.isDirectoryCopy = true
		c.writeOrigin(func(vfs.File) int64 { return durabledir.InvalidBirthTime })
	}
}

// loadOrigin sets isDirectoryCopy, and marks a directory that has no valid mark. Only the witnesses can confirm a copy.
func (c *Config) loadOrigin() error {
	if c.CallWitness == nil || c.isDirectoryCopy {
		return nil
	}
	file, err := c.FileSystem.Open(c.getOriginPath())
	if errors.Is(err, fs.ErrNotExist) {
		c.markOriginal()
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var storedTime int64
	if _, err := fmt.Fscan(file, &storedTime); err != nil {
		c.markOriginal() // It is damaged.
	}
	// A backup that restores the atime can round the mtime down.
	c.isDirectoryCopy = storedTime != 0 && (storedTime != durabledir.ReadBirthTime(file) || storedTime < durabledir.ReadModifyTime(file))
	return nil
}

func (c *Config) getOriginPath() string { return c.FileSystem.PathJoin(c.Directory, originFileName) }

func (c *Config) markOriginal() { c.writeOrigin(durabledir.ReadBirthTime) }

// writeOrigin only logs a failure, because a member with a full disk must start.
// It renames a complete file, so a crash leaves none that looks like a copy.
func (c *Config) writeOrigin(getBirthTime func(vfs.File) int64) {
	temporaryPath := c.getOriginPath() + ".tmp"
	file, err := c.FileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err == nil {
		birthTime := getBirthTime(file)
		_, err = fmt.Fprintln(file, birthTime)
		err = errors.Join(err, durabledir.SetModifyTime(file, birthTime), file.Sync(), file.Close())
	}
	if err == nil {
		err = errors.Join(c.FileSystem.Rename(temporaryPath, c.getOriginPath()), durabledir.Sync(c.FileSystem, c.Directory))
	}
	if err != nil {
		c.Logger.Warn("cannot store the birth time of the member's files", "error", err)
	}
}

// adoptDirectory follows the proof that the member's files are current.
func (n *node) adoptDirectory() {
	if n.isDirectoryCopy {
		n.isDirectoryCopy = false
		n.supervisor.startTask(func(context.Context) error {
			n.config.markOriginal()
			return nil
		})
	}
}
