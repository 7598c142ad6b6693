package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

const maxSpareCount = 8

// segment is one open log file.
type segment struct {
	number uint64
	file   vfs.File
	// maxIndex is the highest entry index ever written to the segment.
	maxIndex uint64
}

func openSegment(logDirectory directory, number uint64) (*segment, error) {
	file, err := logDirectory.fileSystem.OpenReadWrite(logDirectory.getNumberedPath(segmentPrefix, number), vfs.WriteCategoryUnspecified)
	return &segment{number: number, file: file}, err
}

// segmentPool creates and deletes segment files off the commit path. A segment is a reused or
// zero-filled file, so a sync of a frame writes no file system metadata.
type segmentPool struct {
	directory    directory
	segmentBytes int
	spareNumbers []uint64
	// fileCount is the number of segments and spares. No spare is kept beyond maxFileCount of them.
	fileCount, maxFileCount atomic.Int64
	// requests holds at most one request for each existing segment and one for the next.
	requests *mailbox[segmentRequest]
	// prepared receives the number of each segment file that is ready.
	prepared chan uint64
}

type segmentRequest struct {
	number uint64
	// isObsolete asks for the removal of the segment instead of its creation.
	isObsolete bool
}

func (p *segmentPool) run(ctx context.Context) error {
	for {
		select {
		case <-p.requests.ready:
		case <-ctx.Done():
			return nil
		}
		for _, request := range p.requests.takeItems() {
			if err := p.handleRequest(request); err != nil {
				return fmt.Errorf("create or remove log segment %d: %w", request.number, err)
			}
		}
	}
}

// handleRequest syncs the directory after each change, so the segment numbers on disk have no gap.
func (p *segmentPool) handleRequest(request segmentRequest) error {
	change := p.createSegment
	if request.isObsolete {
		change = p.removeSegment
	}
	if err := change(request.number); err != nil {
		return err
	}
	if err := p.directory.syncEntries(); err != nil {
		return err
	}
	if !request.isObsolete {
		p.prepared <- request.number
	}
	return nil
}

func (p *segmentPool) removeSegment(number uint64) error {
	path := p.directory.getNumberedPath(segmentPrefix, number)
	if len(p.spareNumbers) >= maxSpareCount || slices.Contains(p.spareNumbers, number) || p.isOverLimit() {
		return errors.Join(p.removeFile(path), p.removeExcessSpares())
	}
	p.spareNumbers = append(p.spareNumbers, number)
	return p.directory.fileSystem.Rename(path, p.directory.getNumberedPath(sparePrefix, number))
}

func (p *segmentPool) isOverLimit() bool { return p.fileCount.Load() > p.maxFileCount.Load() }

func (p *segmentPool) removeFile(path string) error {
	defer p.fileCount.Add(-1)
	return p.directory.fileSystem.Remove(path)
}

func (p *segmentPool) removeExcessSpares() (err error) {
	for ; err == nil && len(p.spareNumbers) > 0 && p.isOverLimit(); p.spareNumbers = p.spareNumbers[1:] {
		err = p.removeFile(p.directory.getNumberedPath(sparePrefix, p.spareNumbers[0]))
	}
	return err
}

func (p *segmentPool) createSegment(number uint64) error {
	path := p.directory.getNumberedPath(segmentPrefix, number)
	if len(p.spareNumbers) > 0 {
		sparePath := p.directory.getNumberedPath(sparePrefix, p.spareNumbers[0])
		p.spareNumbers = p.spareNumbers[1:]
		if err := p.directory.fileSystem.Rename(sparePath, path); err != nil {
			return err
		}
		return p.touchSegment(number)
	}
	file, err := p.directory.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	p.fileCount.Add(1)
	// Page-sized writes keep the page cache from using large folios, which a one-page frame
	// would dirty as a whole.
	zeros := make([]byte, frameAlignment)
	for offset := 0; offset < p.segmentBytes && err == nil; offset += len(zeros) {
		_, err = file.WriteAt(zeros, int64(offset))
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// touchSegment durably undoes the effect of a rename on the ctime. The sync of a frame saves
// no timestamps, so after a power loss the segment would look like a copy to detectLogCopy.
func (p *segmentPool) touchSegment(number uint64) error {
	renamed, err := openSegment(p.directory, number)
	if err != nil {
		return err
	}
	return errors.Join(durabledir.TouchFile(renamed.file), renamed.file.Sync(), renamed.file.Close())
}
