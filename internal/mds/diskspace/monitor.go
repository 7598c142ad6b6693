// Package diskspace grades the free space of a member's disk, and holds a part of it in a reserve file.
//
// The metastore cannot continue after ENOSPC, and even a read needs it to write a client record. A member
// therefore keeps a working margin free for its log and its compactions. The reserve file holds a second margin, and
// shrinks by whatever is missing from the first. New names are refused from that point on. See journal/full-member-disks.md.
package diskspace

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

const (
	reserveName = "reserve"
	// reserveStepBytes is the unit of the reserve file's size.
	reserveStepBytes = 1 << 20

	// The base margin is a sixteenth of the disk, within these bounds.
	minMarginBytes = 32 << 20
	maxMarginBytes = 512 << 20
	// maxCompactionBytes is the usual size of the database's level 0 and base level, which one compaction rewrites.
	maxCompactionBytes = 96 << 20
	// A disk with more than maxLowBytes free has no warning, and needs no reserve file yet.
	maxLowBytes = 4 << 30
	// bytesPerInode converts free inodes to the space that they can hold. Most files of the metastore are larger.
	bytesPerInode = 1 << 20
)

// Monitor measures the disk of one member. It is not safe for concurrent use.
type Monitor struct {
	Directory string
	// Database is zero until the store is open.
	Database metastore.DatabaseSpace
	level    admin.SpaceLevel
	// logSpace is nil until the first measurement.
	logSpace *metastore.LogSpace
}

// measurement is one result of statfs.
type measurement struct {
	// freeBytes includes reserveBytes.
	capacityBytes, freeBytes, reserveBytes uint64
	// usableBytes is the part of freeBytes for which there are inodes.
	usableBytes uint64
	database    metastore.DatabaseSpace
}

func (m measurement) getBaseMargin() uint64 {
	return min(max(m.capacityBytes/16, minMarginBytes), maxMarginBytes)
}

// getMargin adds room for compactions, and for what a snapshot retains when all files are deleted. See journal/members-fill-their-disks.md.
func (m measurement) getMargin() uint64 {
	return min(m.getBaseMargin()+2*m.database.LiveBytes, maxMarginBytes)
}

func (m measurement) getLowLimit() uint64 {
	return max(3*m.getMargin(), min(m.capacityBytes/4, maxLowBytes))
}

// computeLogSpace gives the log only the space whose use causes no warning, because a snapshot can replace it.
func (m measurement) computeLogSpace() *metastore.LogSpace {
	margin := m.getMargin()
	return &metastore.LogSpace{GrowthBytes: int64(m.usableBytes) - int64(m.getLowLimit()+margin), MinBytes: int64(margin / 4)}
}

// isExhausted reports whether further growth of the database could make a compaction fail.
func (m measurement) isExhausted() bool {
	return m.usableBytes+m.database.TransientBytes < m.getBaseMargin()/2+min(m.database.LiveBytes, maxCompactionBytes)
}

func (m measurement) computeReserveSize() uint64 {
	margin := m.getMargin()
	if m.freeBytes > maxLowBytes || m.freeBytes < margin {
		return 0
	}
	return min(m.freeBytes-margin, margin) / reserveStepBytes * reserveStepBytes
}

// computeLevel leaves the previous level only with an extra half margin, so that a compaction does not toggle it.
func (m measurement) computeLevel(previous admin.SpaceLevel) admin.SpaceLevel {
	margin := m.getMargin()
	limitByLevel := map[admin.SpaceLevel]uint64{
		admin.SpaceFull: 2 * margin,
		admin.SpaceLow:  m.getLowLimit(),
	}
	limitByLevel[previous] += margin / 2
	for _, level := range []admin.SpaceLevel{admin.SpaceFull, admin.SpaceLow} {
		if m.usableBytes < limitByLevel[level] {
			return level
		}
	}
	return admin.SpaceSufficient
}

func (m *Monitor) getReservePath() string { return filepath.Join(m.Directory, reserveName) }

func (m *Monitor) measureDisk() (result measurement, err error) {
	if info, err := os.Stat(m.getReservePath()); err == nil {
		result.reserveBytes = uint64(info.Size())
	}
	var statistics unix.Statfs_t
	if err := unix.Statfs(m.Directory, &statistics); err != nil {
		return result, &os.PathError{Op: "statfs", Path: m.Directory, Err: err}
	}
	result.capacityBytes = statistics.Blocks * uint64(statistics.Bsize)
	result.freeBytes = statistics.Bavail*uint64(statistics.Bsize) + result.reserveBytes
	result.usableBytes = result.freeBytes
	// A file system without a limit on inodes reports a total of zero.
	if statistics.Files != 0 && statistics.Ffree < result.freeBytes/bytesPerInode {
		result.usableBytes = statistics.Ffree * bytesPerInode
	}
	result.database = m.Database
	m.logSpace = result.computeLogSpace()
	return result, nil
}

// GetLogSpace returns the result of the latest measurement, or nil if there was none.
func (m *Monitor) GetLogSpace() *metastore.LogSpace { return m.logSpace }

// ShrinkReserve frees the margin that the metastore needs to open. It creates nothing, and accepts a missing directory.
func (m *Monitor) ShrinkReserve() error {
	current, err := m.measureDisk()
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The size of the database is unknown, so the margin may be the largest.
	current.database.LiveBytes = maxMarginBytes
	return m.resizeReserve(current.reserveBytes, min(current.reserveBytes, current.computeReserveSize()))
}

// UpdateReserve measures the disk and resizes the reserve file. The result is valid if it has a Level, even with an error.
func (m *Monitor) UpdateReserve() (admin.MemberDisk, error) {
	current, err := m.measureDisk()
	if err != nil {
		return admin.MemberDisk{}, err
	}
	m.level = current.computeLevel(m.level)
	disk := admin.MemberDisk{CapacityBytes: current.capacityBytes, FreeBytes: current.freeBytes, Level: m.level, IsExhausted: current.isExhausted()}
	return disk, m.resizeReserve(current.reserveBytes, current.computeReserveSize())
}

func (m *Monitor) resizeReserve(oldSize, newSize uint64) error {
	switch {
	case newSize == oldSize:
		return nil
	case newSize < oldSize:
		return os.Truncate(m.getReservePath(), int64(newSize))
	}
	file, err := os.OpenFile(m.getReservePath(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("fallocate", unix.Fallocate(int(file.Fd()), 0, int64(oldSize), int64(newSize-oldSize))), file.Close())
}
