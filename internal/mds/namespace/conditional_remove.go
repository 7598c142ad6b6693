package namespace

import (
	"errors"
	"path"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ErrVersionMismatch means that a name refers to another file than expected, or that its file has changed.
var ErrVersionMismatch = errors.New("the file has changed")

// FileVersion differs after each change of a file, except the removal of one of its links.
type FileVersion struct {
	ID         object.FileID
	Revision   uint64
	AccessTime int64
}

// GetVersion adds LinkCount to Change. An unlink leaves that sum, and every other change raises it, so the
// removal of one name of a file does not make its other names look changed.
func (i *Inode) GetVersion() FileVersion {
	return FileVersion{ID: i.ID, Revision: i.Change + uint64(i.LinkCount), AccessTime: i.AccessTime}
}

// GetLeastIdleTime returns a lower bound of the time since the last read, which RecordAccess may have omitted.
func (i *Inode) GetLeastIdleTime(getAge func(timestamp int64) time.Duration) time.Duration {
	return max(getAge(i.AccessTime), 0) - accessTimeResolution
}

// RemoveVersion moves the name at the clean filePath to the trash, if it refers to expected, which must be no directory.
// defaultRetention applies if no directory above it has a retention.
func (n *Namespace) RemoveVersion(filePath string, expected FileVersion, defaultRetention time.Duration) (Location, RemoveResult, error) {
	// The directory must not leave the searched tree between the resolution of its path and the removal.
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	directory, err := n.ResolveDirectory(path.Dir(filePath))
	if err != nil {
		return Location{}, RemoveResult{}, err
	}
	if IsInSnapshot(directory) {
		return Location{}, RemoveResult{}, syscall.EROFS
	}
	location := Location{directory, path.Base(filePath)}
	destination, err := n.findTrashDestination(location)
	if err == nil && destination.retention == 0 {
		destination, err = n.describeLocation(location)
		destination.retention = defaultRetention
	}
	if err != nil {
		return location, RemoveResult{}, err
	}
	result, err := n.removeCheckedName(Credentials{}, location, destination, nil, func(file *Inode) error {
		if file.GetVersion() != expected {
			return ErrVersionMismatch
		} else if file.Type == TypeDirectory {
			return syscall.EISDIR
		}
		return nil
	})
	return location, result, err
}
