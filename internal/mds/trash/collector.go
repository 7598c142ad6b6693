// Package trash decides when deleted files leave the trash: at the end of their retention, or earlier
// if their space is needed. Package namespace stores the entries.
package trash

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	checkInterval = 200 * time.Millisecond
	pageLength    = 1024
)

// Config holds the dependencies of a Collector.
type Config struct {
	Leader    *metastore.Leader
	Namespace *namespace.Namespace
	Registry  *serverregistry.Registry
	// ReleaseFile destroys a file without a reference once it is closed.
	ReleaseFile func(object.FileID)
	// ReleaseClosedFile destroys one that no client can reclaim.
	ReleaseClosedFile func(object.FileID)
	ExpiredOpens      ExpiredOpens
	// Confirmed is closed once the metadata is known to be current.
	Confirmed <-chan struct{}
	// GraceEnded is closed once ReleaseFile can free space. An earlier purge of a file that may be open would have no effect.
	GraceEnded <-chan struct{}
	Logger     *slog.Logger
}

// Collector purges the trash for one leadership term.
type Collector struct {
	Config

	// shortages holds the requests of waiting writers.
	shortages chan request
	census    atomic.Pointer[census]
	waits     waitTable
	// isGraceSpaceReported is set reportDelay after the end of grace.
	isGraceSpaceReported atomic.Bool
	// needsKeptFiles means that a writer waits for freeKeptFiles.
	needsKeptFiles, isFreeingKeptFiles atomic.Bool

	// Only Run uses the remaining fields.
	cursorByStore      map[object.StoreID]purgeCursor
	purgeTimesByStore  map[object.StoreID]purgeTimes
	previousAddedBytes uint64
	// hasReleasedFile describes the latest purge for space.
	hasReleasedFile bool
	// loadedKeptBytes is the space of the files of ExpiredOpens from earlier terms, which freeKeptFiles can delete after grace.
	loadedKeptBytes uint64
}

// NewCollector returns a Collector that makes writers wait instead of fail while the trash holds the space that they lack.
func NewCollector(config Config) *Collector {
	c := &Collector{Config: config, cursorByStore: map[object.StoreID]purgeCursor{}, purgeTimesByStore: map[object.StoreID]purgeTimes{}, shortages: make(chan request, maxShortageCount)}
	c.census.Store(&census{})
	c.loadedKeptBytes = config.Namespace.GetUnclaimedOrphanBytes()
	config.Registry.SetSpaceSource(c.requestSpace)
	return c
}

// Run purges entries until ctx ends or the metadata fails.
func (c *Collector) Run(ctx context.Context) error {
	go c.awaitGraceSpace(ctx)
	select {
	case <-c.Confirmed:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		c.freeKeptFiles(ctx)
		if err := c.freeSpace(ctx); err != nil {
			return err
		}
		expired, err := c.Namespace.ListExpiredTrash(time.Now().UnixNano(), pageLength)
		if err == nil {
			err = c.visitEntries(ctx, expired, func(entry *namespace.TrashEntry) error {
				_, err := c.PurgeEntry(entry)
				return err
			})
		}
		if err != nil {
			return err
		}
		if len(expired) < pageLength {
			contexttime.Sleep(ctx, checkInterval)
		}
	}
	return context.Cause(ctx)
}

func (c *Collector) isGraceActive() bool {
	select {
	case <-c.GraceEnded:
		return false
	default:
		return true
	}
}

// visitEntries skips the entries that have left the trash. It then waits for the log, which paces a long purge.
func (c *Collector) visitEntries(ctx context.Context, keys []namespace.TrashKey, visit func(*namespace.TrashEntry) error) error {
	if len(keys) == 0 {
		return nil
	}
	for _, key := range keys {
		entry, err := c.Namespace.GetTrashEntry(key)
		if err == nil {
			err = visit(&entry)
		}
		if err != nil && !errors.Is(err, namespace.ErrNotInTrash) {
			return err
		}
	}
	return c.Leader.WaitDurable(ctx)
}

// mayBeOpen reports whether the file of entry has a name, or its last close is not on record.
func (c *Collector) mayBeOpen(entry *namespace.TrashEntry) (bool, error) {
	// The last unlink makes the file an orphan, so this order of the two reads cannot miss both.
	inode, err := c.Namespace.GetInode(entry.Inode.ID)
	if errors.Is(err, syscall.ESTALE) {
		return false, nil
	} else if err != nil || inode.LinkCount > 0 {
		return true, err
	}
	return c.Namespace.IsOrphan(inode.ID)
}

// PurgeEntry removes entry for good, and reports whether it was the last reference to a regular file.
func (c *Collector) PurgeEntry(entry *namespace.TrashEntry) (isReleased bool, err error) {
	mayBeOpen, err := c.mayBeOpen(entry)
	if err != nil {
		return false, err
	}
	orphan, err := c.Namespace.PurgeTrashEntry(entry)
	if orphan != 0 && mayBeOpen {
		c.ReleaseFile(orphan)
	} else if orphan != 0 {
		c.ReleaseClosedFile(orphan)
	}
	return orphan != 0, err
}
