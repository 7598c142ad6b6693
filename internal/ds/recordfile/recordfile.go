// Package recordfile stores one small record in a file, with a format version and a checksum.
//
// A data server keeps its records as a witness in such files. A write to its object store
// before the admission would advance the sequence number that reveals a rollback.
package recordfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// ErrDamaged means that a file is unreadable or fails its checksum.
var ErrDamaged = errors.New("record is damaged")

var errUnsupportedVersion = errors.New("unsupported format")

// A version above maxFormatVersion is damage, not the record of a later program.
const maxFormatVersion = 15

// File is the location and the format of a record. Its user must exclude concurrent accesses.
type File struct {
	FileSystem    vfs.FS
	Path          string
	FormatVersion uint32
}

func (f File) frameRecord(record xdr.Value) xdr.Value {
	return xdr.Func(func(c *xdr.Codec) {
		version := f.FormatVersion
		if xdr.Uint32(c, &version); version > f.FormatVersion && version <= maxFormatVersion {
			c.Fail(fmt.Errorf("%w: version %d, expected %d", errUnsupportedVersion, version, f.FormatVersion))
		} else if version == 0 || version > f.FormatVersion {
			c.FailInvalid("format version", version)
		}
		versioned := xdr.Func(func(c *xdr.Codec) {
			c.FormatVersion = version
			record.CodeXDR(c)
		})
		versioned.CodeXDR(c)
		expectedChecksum := xxh3.Hash(xdr.Marshal(versioned))
		checksum := expectedChecksum
		if xdr.Uint64(c, &checksum); checksum != expectedChecksum {
			c.Fail(fmt.Errorf("checksum %#x, expected %#x", checksum, expectedChecksum))
		}
	})
}

// ReadRecord leaves record unchanged if the file does not exist.
func (f File) ReadRecord(record xdr.Value) error {
	file, err := f.FileSystem.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	isDamaged := diskerror.IsUnreadable(err)
	if err == nil {
		err = xdr.Unmarshal(content, f.frameRecord(record))
		isDamaged = err != nil && !errors.Is(err, errUnsupportedVersion)
	}
	if isDamaged {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", f.Path, err)
	}
	return nil
}

// ReplaceRecord durably creates or replaces the file.
func (f File) ReplaceRecord(record xdr.Value) error {
	return durabledir.ReplaceLockedFile(f.FileSystem, f.Path, xdr.Marshal(f.frameRecord(record)))
}

// OverwriteRecord durably replaces a record of the same length, with one sync instead of two.
// The record must fit one sector. If a disk tears even that, ReadRecord fails.
func (f File) OverwriteRecord(record xdr.Value) error {
	file, err := f.FileSystem.OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.OverwriteOpenFile(file, record), file.Close())
}

// OverwriteOpenFile is OverwriteRecord for a user that keeps the file open.
func (f File) OverwriteOpenFile(file vfs.File, record xdr.Value) error {
	if _, err := file.WriteAt(xdr.Marshal(f.frameRecord(record)), 0); err != nil {
		return err
	}
	return file.SyncData()
}
