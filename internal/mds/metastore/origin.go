package metastore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// originFileName names a file that holds its own birth time, and so reveals a copy of the member's files.
const originFileName = "origin"

// loadOrigin sets isDirectoryCopy, and marks a directory that has no valid mark. Only the witnesses can confirm a copy.
func (c *Config) loadOrigin() error {
	if c.CallWitness == nil {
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
		c.markOriginal() // A crash has interrupted it.
	}
	c.isDirectoryCopy = storedTime != 0 && storedTime != durabledir.ReadBirthTime(file)
	return nil
}

func (c *Config) getOriginPath() string { return c.FileSystem.PathJoin(c.Directory, originFileName) }

// markOriginal only logs a failure, because a member with a full disk must start.
func (c *Config) markOriginal() {
	file, err := c.FileSystem.Create(c.getOriginPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = fmt.Fprintln(file, durabledir.ReadBirthTime(file))
		err = errors.Join(err, file.Sync(), file.Close())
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
