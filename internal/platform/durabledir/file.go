package durabledir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReplaceFile creates or replaces path with the output of write. The umask applies to mode.
// Readers, also after a power loss, see either the previous file or the complete new one.
func ReplaceFile(path string, mode fs.FileMode, write func(*os.File) error) error {
	return writeUniqueFile(path, mode, write, os.Rename)
}

// CreateFile is like ReplaceFile, but if path exists it leaves it unchanged
// and returns an error that matches fs.ErrExist.
func CreateFile(path string, mode fs.FileMode, write func(*os.File) error) error {
	return writeUniqueFile(path, mode, write, func(temporaryPath, path string) error {
		if err := os.Link(temporaryPath, path); err != nil {
			return err
		}
		return os.Remove(temporaryPath)
	})
}

// WriteContent returns a write function for ReplaceFile or CreateFile.
func WriteContent(content []byte) func(*os.File) error {
	return func(file *os.File) error {
		_, err := file.Write(content)
		return err
	}
}

// ReplaceLockedFile is ReplaceFile for a caller that excludes all other writers of
// path. It always uses the same temporary file, so crashes do not accumulate them.
func ReplaceLockedFile(fileSystem vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".new"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return temporaryFile{fileSystem, temporaryPath, file}.publish(path, err, fileSystem.Rename)
}

func writeUniqueFile(path string, mode fs.FileMode, write func(*os.File) error, move func(temporaryPath, path string) error) error {
	temporaryPath := filepath.Join(filepath.Dir(path), ".mirrorfs-"+rand.Text())
	file, err := os.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return temporaryFile{vfs.Default, temporaryPath, file}.publish(path, write(file), move)
}

// temporaryFile is an open file in the same directory as the path that it will get.
type temporaryFile struct {
	fileSystem vfs.FS
	path       string
	file       interface {
		Sync() error
		Close() error
	}
}

// publish syncs and closes the file, moves it to path, and syncs the directory.
// If writeErr is not nil or the file cannot be synced or moved, it removes the file.
func (t temporaryFile) publish(path string, writeErr error, move func(temporaryPath, path string) error) error {
	err := writeErr
	if err == nil {
		err = t.file.Sync()
	}
	if err = errors.Join(err, t.file.Close()); err == nil {
		err = move(t.path, path)
	}
	if err != nil {
		return errors.Join(err, t.fileSystem.Remove(t.path))
	}
	return Sync(t.fileSystem, t.fileSystem.PathDir(path))
}
