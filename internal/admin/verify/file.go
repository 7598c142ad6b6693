package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	maxChunkSize = 1 << 20
	// readTimeout limits the read of one chunk, so that a hung data server is reported.
	readTimeout = admin.MaxStallDuration
	// stallPollInterval is the time between two requests for the handles of a stalled server.
	stallPollInterval = 500 * time.Millisecond
	// maxRenewalCount allows for a series of export changes, each of which expires all read handles. A deleted object stays stale.
	maxRenewalCount = 16
)

// FileResult is the outcome of CheckFile.
type FileResult struct {
	Size uint64
	// DifferingByteCount is the number of offsets at which the readable mirrors do not all agree.
	DifferingByteCount uint64
	// Problems is empty only if the file has its required number of readable
	// mirrors in different failure domains, with equal lengths and equal bytes.
	Problems []string
}

// mirrorCursor reads one mirror from start to end.
type mirrorCursor struct {
	admin.MirrorHandle
	// chunk holds the latest bytes read, and zeros after the end of the object.
	chunk []byte
	// length is the end of the bytes read so far. It is the object's length once isAtEnd is true.
	length  uint64
	isAtEnd bool
	err     error
}

// fileCheck is the state of one CheckFile.
type fileCheck struct {
	verifier *Verifier
	file     object.FileID
	// cursors has the mirrors that have not failed.
	cursors              []*mirrorCursor
	result               FileResult
	firstDifferingOffset uint64
}

// CheckFile reads every mirror of a file and compares them. If visit is not
// nil, it receives in order each chunk below the file's size on which all
// readable mirrors agree; data is valid only during the call. A faulty mirror
// is a problem in the result, and an error means that the check is incomplete.
func (v *Verifier) CheckFile(ctx context.Context, file object.FileID, visit func(offset uint64, data []byte)) (FileResult, error) {
	set, err := v.waitForMirrors(ctx, file)
	if err != nil {
		return FileResult{}, err
	}
	check := &fileCheck{verifier: v, file: file, result: FileResult{Size: set.Size}}
	// A small file fits in one chunk, with room to detect an object that is longer than the file.
	chunkSize := min((set.Size/object.BlockSize+1)*object.BlockSize, maxChunkSize)
	check.openMirrors(set, chunkSize)

	offset := uint64(0)
	for ; slices.ContainsFunc(check.cursors, func(cursor *mirrorCursor) bool { return !cursor.isAtEnd }); offset += chunkSize {
		check.readChunks(ctx, offset)
		if ctx.Err() != nil {
			return FileResult{}, context.Cause(ctx)
		}
		if len(check.cursors) > 0 && check.compareChunks(offset) && visit != nil && offset < set.Size {
			visit(offset, check.cursors[0].chunk[:min(chunkSize, set.Size-offset)])
		}
		if visit == nil {
			offset += check.measureCommonHole(ctx, offset+chunkSize)
		}
	}
	if visit != nil && offset < set.Size && (len(check.cursors) > 0 || len(set.Mirrors) == 0) {
		// The bytes between the end of the objects and the file's size are zeros.
		for zeros := make([]byte, chunkSize); offset < set.Size; offset += chunkSize {
			visit(offset, zeros[:min(chunkSize, set.Size-offset)])
		}
	}
	check.reportDifferences()
	if len(check.result.Problems) > 0 {
		// The deletion of the file or of a mirror during the check also makes reads fail.
		current, err := v.locator.GetMirrors(ctx, file)
		if errors.Is(err, admin.ErrNotFound) {
			return FileResult{}, err
		}
		// visit must receive each chunk only once.
		if err == nil && visit == nil && check.result.DifferingByteCount == 0 && hasRemovedMirror(set, current) {
			return v.CheckFile(ctx, file, nil)
		}
	}
	if !set.IsVerified {
		for index := range check.result.Problems {
			check.result.Problems[index] += " (the file is open for writing, or its verification or repair is pending)"
		}
	}
	return check.result, nil
}

// waitForMirrors is GetMirrors, and waits for a stalled server as a read does. The MDS takes a server for offline after about a second.
func (v *Verifier) waitForMirrors(ctx context.Context, file object.FileID) (admin.MirrorSet, error) {
	for {
		set, err := v.locator.GetMirrors(ctx, file)
		if err != nil || !slices.ContainsFunc(set.Mirrors, func(mirror admin.MirrorHandle) bool { return mirror.IsStalled }) {
			return set, err
		}
		if !contexttime.Sleep(ctx, stallPollInterval) {
			return set, context.Cause(ctx)
		}
	}
}

func hasRemovedMirror(previous, current admin.MirrorSet) bool {
	return slices.ContainsFunc(previous.Mirrors, func(mirror admin.MirrorHandle) bool {
		return !slices.ContainsFunc(current.Mirrors, func(other admin.MirrorHandle) bool { return isSameObject(mirror, other) })
	})
}

func isSameObject(a, b admin.MirrorHandle) bool {
	return a.ServerName == b.ServerName && a.Object == b.Object
}

func (c *fileCheck) addProblem(format string, arguments ...any) {
	c.result.Problems = append(c.result.Problems, fmt.Sprintf(format, arguments...))
}

func (c *fileCheck) openMirrors(set admin.MirrorSet, chunkSize uint64) {
	isServerUsed := make(map[string]bool)
	serverByDomain := make(map[string]string)
	for _, mirror := range set.Mirrors {
		if !mirror.IsExtra {
			isServerUsed[mirror.ServerName] = true
			if other, isShared := serverByDomain[mirror.FailureDomain]; isShared && mirror.FailureDomain != "" {
				c.addProblem("the mirrors on %s and %s are both in failure domain %q", other, mirror.ServerName, mirror.FailureDomain)
			}
			serverByDomain[mirror.FailureDomain] = mirror.ServerName
		}
		if len(mirror.Handle) == 0 {
			c.addProblem("the mirror on %s is unavailable", mirror.ServerName)
			continue
		}
		c.cursors = append(c.cursors, &mirrorCursor{MirrorHandle: mirror, chunk: make([]byte, chunkSize)})
	}
	// A file that was never written has no mirrors, and no data to lose.
	if len(set.Mirrors) > 0 && len(isServerUsed) < int(set.RequiredMirrorCount) {
		c.addProblem("the count of servers with a mirror is %d, expected %d", len(isServerUsed), set.RequiredMirrorCount)
	}
}

// readChunks reads from all mirrors in parallel, and drops those that fail.
func (c *fileCheck) readChunks(ctx context.Context, offset uint64) {
	var readers sync.WaitGroup
	for _, cursor := range c.cursors {
		readers.Go(func() {
			cursor.err = c.readChunk(ctx, cursor, offset)
			for count := 0; count < maxRenewalCount && cursor.err != nil && c.renewHandle(ctx, cursor); count++ {
				if cursor.err = c.readChunk(ctx, cursor, offset); !errors.Is(cursor.err, nfs3.ErrStale) {
					break
				}
			}
		})
	}
	readers.Wait()
	c.cursors = slices.DeleteFunc(c.cursors, func(cursor *mirrorCursor) bool {
		if cursor.err != nil {
			c.addProblem("cannot read the mirror on %s at offset %d: %v", cursor.ServerName, offset, cursor.err)
		}
		return cursor.err != nil
	})
}

func (c *fileCheck) readChunk(ctx context.Context, cursor *mirrorCursor, offset uint64) (err error) {
	count := 0
	if !cursor.isAtEnd {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		mirror := mirrorio.Mirror{Address: cursor.NFSAddress, Handle: cursor.Handle}
		if count, err = c.verifier.reader.ReadMirror(ctx, mirror, offset, cursor.chunk); err != nil {
			return err
		}
	}
	clear(cursor.chunk[count:])
	if !cursor.isAtEnd {
		cursor.length = offset + uint64(count)
	}
	cursor.isAtEnd = count < len(cursor.chunk)
	return nil
}

// measureCommonHole returns the number of bytes from offset that no mirror stores. It asks only after a chunk of zeros.
func (c *fileCheck) measureCommonHole(ctx context.Context, offset uint64) uint64 {
	end := object.MaxLength
	for _, cursor := range c.cursors {
		if cursor.isAtEnd {
			continue
		}
		if slices.ContainsFunc(cursor.chunk, func(value byte) bool { return value != 0 }) {
			return 0
		}
		mirrors := []mirrorio.Mirror{{Address: cursor.NFSAddress, Handle: cursor.Handle}}
		dataOffset, isAnswered := c.verifier.reader.SeekContent(ctx, mirrors, offset, false)
		if !isAnswered {
			return 0
		}
		if dataOffset == object.MaxLength {
			dataOffset = c.findLastBlock(ctx, mirrors[0], offset)
		}
		end = min(end, max(dataOffset, offset))
	}
	return (end - offset) / object.BlockSize * object.BlockSize
}

// findLastBlock returns the highest offset of a block that the object of mirror is known to reach, and at least offset.
// It bisects, because only a read shows where an object ends. After an error, the sequential reads cover the remainder.
func (c *fileCheck) findLastBlock(ctx context.Context, mirror mirrorio.Mirror, offset uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	blockCount := sort.Search(int((object.MaxLength-offset)/object.BlockSize), func(index int) bool {
		count, err := c.verifier.reader.ReadMirror(ctx, mirror, offset+uint64(index+1)*object.BlockSize, make([]byte, 1))
		return err != nil || count == 0
	})
	return offset + uint64(blockCount)*object.BlockSize
}

// renewHandle reports whether it got a different handle for the cursor's
// object. A handle expires with time and with a restart of its data server.
func (c *fileCheck) renewHandle(ctx context.Context, cursor *mirrorCursor) bool {
	set, err := c.verifier.waitForMirrors(ctx, c.file)
	if err != nil {
		return false
	}
	for _, mirror := range set.Mirrors {
		if isSameObject(mirror, cursor.MirrorHandle) && len(mirror.Handle) > 0 && !bytes.Equal(mirror.Handle, cursor.Handle) {
			cursor.MirrorHandle = mirror
			return true
		}
	}
	return false
}

// compareChunks reports whether all mirrors agree, and counts the bytes on which they do not.
func (c *fileCheck) compareChunks(offset uint64) bool {
	expected, others := c.cursors[0].chunk, c.cursors[1:]
	if !slices.ContainsFunc(others, func(other *mirrorCursor) bool { return !bytes.Equal(other.chunk, expected) }) {
		return true
	}
	for index, value := range expected {
		if slices.ContainsFunc(others, func(other *mirrorCursor) bool { return other.chunk[index] != value }) {
			if c.result.DifferingByteCount == 0 {
				c.firstDifferingOffset = offset + uint64(index)
			}
			c.result.DifferingByteCount++
		}
	}
	return false
}

func (c *fileCheck) reportDifferences() {
	if c.result.DifferingByteCount > 0 {
		c.addProblem("the mirrors differ in %d bytes, first at offset %d", c.result.DifferingByteCount, c.firstDifferingOffset)
	}
	for _, cursor := range c.cursors {
		if first := c.cursors[0]; cursor.length != first.length {
			c.addProblem("the mirror on %s has %d bytes, and the mirror on %s has %d",
				first.ServerName, first.length, cursor.ServerName, cursor.length)
		}
	}
}
