// Package mirrorcopy implements both sides of a copy between data servers.
//
// The target drives the copy. It sends the digests of its own ranges, and the
// source answers with the ranges that differ: first in coarse subranges, and
// for each differing chunk with the data of the differing blocks. Every store
// call on either side checks the epoch of the copy, so a fence or a newer
// client write stops the copy at the next block. Neither side keeps state
// between copies: a repeated copy skips what already matches.
//
// The caller checks the term and the boot of each request.
package mirrorcopy

import (
	"crypto/tls"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/throttle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// maxCopyCount limits the running urgent copies and, separately, the other
	// copies of one target.
	maxCopyCount = 32
	// maxPipelinedCopyCount of those have maxChunksInFlight, which saturates a disk. The
	// rest have one chunk each, so all copies of a target take at most 120 MiB.
	maxPipelinedCopyCount = 4
	maxChunksInFlight     = 8
	// rangePageSize is the number of written or damaged ranges listed at once.
	rangePageSize = 1024
)

// Config holds the dependencies of a Service.
type Config struct {
	Store    *objectstore.Store
	Throttle *throttle.Throttle
	// ControlAddress is the address of this data server, for the event log of a source.
	ControlAddress string
	ClientTLS      *tls.Config
	// RecordEvent logs event together with the state of its object.
	RecordEvent func(event eventlog.Event, info objectstore.Info)
}

// Service runs the copies of one data server. It is safe for concurrent use.
type Service struct {
	// scrubOffsets maps the object.ID of a damaged target to the object.Range that scrubTarget has yet to read.
	scrubOffsets sync.Map

	config Config
	// Urgent copies never queue behind throttled ones.
	urgent, throttled priorityClass
	bytesCopied       atomic.Uint64
}

// priorityClass holds the resources that copies of equal urgency share.
type priorityClass struct {
	slots     *semaphore.Weighted
	pipelines *semaphore.Weighted
	sources   *connectionPool
}

// New returns a Service. The caller must Close it.
func New(config Config) *Service {
	newClass := func() priorityClass {
		return priorityClass{
			slots:     semaphore.NewWeighted(maxCopyCount),
			pipelines: semaphore.NewWeighted(maxPipelinedCopyCount),
			sources:   newConnectionPool(config.ClientTLS),
		}
	}
	return &Service{config: config, urgent: newClass(), throttled: newClass()}
}

// Close closes the connections to sources. No copy may be running.
func (s *Service) Close() {
	s.urgent.sources.closeAll()
	s.throttled.sources.closeAll()
}

// GetBytesCopied returns the number of data bytes that copies have written to this store.
func (s *Service) GetBytesCopied() uint64 { return s.bytesCopied.Load() }

func newCopyAccess(epoch object.Epoch) fencing.Access {
	return fencing.Access{Mode: fencing.Copy, Epoch: epoch}
}

func getEnd(byteRange object.Range) uint64 { return byteRange.Offset + byteRange.Length }

func roundDownToBlock(offset uint64) uint64 { return offset &^ (object.BlockSize - 1) }

func roundUpToBlock(offset uint64) uint64 { return roundDownToBlock(offset + object.BlockSize - 1) }

// appendExtent appends next, or merges it into the last extent if it continues that one.
func appendExtent(extents []control.Extent, next control.Extent) []control.Extent {
	if len(extents) > 0 {
		if last := &extents[len(extents)-1]; last.IsHole == next.IsHole && getEnd(last.Range) == next.Offset {
			last.Length += next.Length
			return extents
		}
	}
	return append(extents, next)
}

// rangeLister is Store.ListWrittenRanges or Store.ListDamagedRanges.
type rangeLister func(id object.ID, epoch object.Epoch, offset uint64, limit int) ([]object.Range, error)

// visitRanges calls visit for the parts of the listed ranges that lie in bounds.
func visitRanges(list rangeLister, id object.ID, epoch object.Epoch, bounds object.Range, visit func(object.Range) error) error {
	// Pages grow, because bounds often holds only a few of the object's ranges.
	for offset, end, limit := bounds.Offset, getEnd(bounds), 2; offset < end; limit = min(2*limit, rangePageSize) {
		page, err := list(id, epoch, offset, limit)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, listed := range page {
			if listed.Offset >= end {
				return nil
			}
			offset = min(getEnd(listed), end)
			if err := visit(object.Range{Offset: listed.Offset, Length: offset - listed.Offset}); err != nil {
				return err
			}
		}
	}
	return nil
}
