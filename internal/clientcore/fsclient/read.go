package fsclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

const (
	maxReadSize = mirrorio.MaxTransferSize
	// maxReadsInFlight bounds the parallel requests of one large read.
	maxReadsInFlight = 8
	// sizeLifetime is the age at which a read at the end of the file fetches the size again.
	sizeLifetime = time.Second
	// maxDamagedLayoutCount is the number of layouts on which a read must find every mirror damaged before it
	// asks the metadata server, which knows whether any mirror has the blocks. The second can offer another mirror.
	maxDamagedLayoutCount = 2
)

// errSizeOutdated means that a read must start again with the current size.
var errSizeOutdated = errors.New("the read extends beyond the size at the grant of its layout")

// read fills buffer from offset. It returns io.EOF if the file ends before minimumCount bytes.
func (f *File) read(ctx context.Context, buffer []byte, offset uint64, minimumCount int) (int, error) {
	minimumCount = min(minimumCount, len(buffer))
	for {
		view, err := f.beginRead(ctx, offset, minimumCount)
		if err != nil {
			return 0, err
		}
		count := int(min(uint64(len(buffer)), view.size-min(offset, view.size)))
		hasHole, err := f.readWithReadAhead(ctx, buffer[:count], offset, view)
		isSizeOutdated := errors.Is(err, errSizeOutdated)
		if err != nil && !isSizeOutdated {
			return 0, err
		}
		if f.state.isTruncatedSince(view) {
			// buffer has zeros between the new size and view.size.
			continue
		}
		if hasHole || isSizeOutdated {
			// The bytes after the end of an object are zeros only if the file still extends that far.
			// A truncate can reach the mirror before its invalidation reaches the cache.
			attributes, err := f.state.client.fetchAttributes(ctx, f.state.handle)
			if err != nil {
				return 0, err
			}
			if isSizeOutdated || attributes.Change != view.change {
				continue
			}
		}
		if count < minimumCount {
			return count, io.EOF
		}
		return count, nil
	}
}

// readView is the state of a file at the start of a read.
type readView struct {
	size, change, dataGeneration, truncateCount uint64
}

// isTruncatedSince runs without the mutex.
func (s *fileState) isTruncatedSince(view readView) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.truncateCount != view.truncateCount
}

// beginRead fetches the size again if the read would end at it, unless the size is
// recent and this File has not yet reported the end. So reading a whole file
// costs no further request, and polling a growing file always makes one. With the
// metadata cache the fetch is usually free, so the size is always current.
func (f *File) beginRead(ctx context.Context, offset uint64, minimumCount int) (readView, error) {
	s := f.state
	if err := s.client.session.AwaitLease(ctx); err != nil {
		return readView{}, translateError(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := f.checkAccess(nfs4.ShareAccessRead); err != nil {
		return readView{}, err
	}
	exceedsSize := func() bool { return minimumCount > 0 && offset+uint64(minimumCount) > s.getSize() }
	isAtEnd := exceedsSize()
	writable := s.layouts.getUsable(nfs4.IOModeReadWrite)
	isSizeExact := writable != nil && writable.isSizeKnown
	if s.validatedAt.IsZero() || s.revalidatedCount != s.invalidationCount || (isAtEnd && !isSizeExact && (f.hasReportedEOF || s.client.cache != nil || time.Since(s.validatedAt) > sizeLifetime)) {
		if err := s.revalidate(ctx); err != nil {
			return readView{}, err
		}
	}
	if err := s.awaitValidLog(ctx); err != nil {
		return readView{}, err
	}
	// The revalidation may have reduced the size.
	f.hasReportedEOF = f.hasReportedEOF || isAtEnd || exceedsSize()
	return readView{s.getSize(), s.version.change, s.dataGeneration, s.truncateCount}, nil
}

// readRange fills buffer from the servers and the unsaved writes. hasHole reports
// that it supplied zeros for saved bytes beyond the end of the mirror's object.
func (f *File) readRange(ctx context.Context, buffer []byte, offset uint64) (hasHole bool, err error) {
	if len(buffer) <= maxReadSize {
		return f.readPiece(ctx, buffer, offset)
	}
	holes := make([]bool, (len(buffer)+maxReadSize-1)/maxReadSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReadsInFlight)
	for index := range holes {
		group.Go(func() (err error) {
			start := index * maxReadSize
			holes[index], err = f.readPiece(ctx, buffer[start:min(start+maxReadSize, len(buffer))], offset+uint64(start))
			return err
		})
	}
	err = group.Wait()
	return slices.Contains(holes, true), err
}

func (f *File) readPiece(ctx context.Context, buffer []byte, offset uint64) (hasHole bool, err error) {
	s := f.state
	// The overlay is copied first: a write that is saved during the read leaves the log.
	s.mutex.Lock()
	overlay := s.writes.log.CopyRange(offset, len(buffer))
	savedCount := int(min(uint64(len(buffer)), s.version.size-min(offset, s.version.size)))
	s.mutex.Unlock()

	clear(buffer[savedCount:])
	if savedCount > 0 && !overlay.IsComplete(len(buffer)) {
		count, err := f.readSaved(ctx, buffer[:savedCount], offset)
		if err != nil {
			return false, err
		}
		hasHole = count < savedCount
	}
	overlay.Apply(offset, buffer)
	return hasHole, nil
}

// readSaved reads from a mirror, with as many layouts as it takes. It zero-fills buffer[count:].
func (f *File) readSaved(ctx context.Context, buffer []byte, offset uint64) (count int, err error) {
	s := f.state
	for damagedLayoutCount := 0; ; {
		s.mutex.Lock()
		current, err := f.awaitReadLayout(ctx, offset+uint64(len(buffer)))
		s.mutex.Unlock()
		if err != nil {
			return 0, err
		}
		if current == nil {
			return f.readThroughMetadataServer(ctx, buffer, offset)
		}
		count, err := f.readFromMirrors(ctx, current, buffer, offset)
		switch {
		case err == nil:
			return count, nil
		case ctx.Err() != nil:
			return 0, ctx.Err()
		}
		failures := getFailures(err)
		mayRecover := func(failure mirrorio.Failure) bool { return !errors.Is(failure.Err, nfs3.ErrIO) }
		if len(failures) == len(current.mirrors) && !slices.ContainsFunc(failures, mayRecover) {
			if damagedLayoutCount++; damagedLayoutCount >= maxDamagedLayoutCount {
				count, err := f.readThroughMetadataServer(ctx, buffer, offset)
				if errors.Is(err, syscall.EIO) {
					err = fmt.Errorf("%d bytes at offset %d are damaged on every mirror: %w", len(buffer), offset, err)
				}
				return count, err
			}
		}
	}
}

// awaitReadLayout is awaitLayout for saved bytes that precede the offset end.
//
// Only the size at the grant is known to be committed on the mirrors of a read layout. A larger
// size may predate a truncate, and then cover another client's append that is not committed yet.
func (f *File) awaitReadLayout(ctx context.Context, end uint64) (*layout, error) {
	if f.access&nfs4.ShareAccessRead == 0 {
		// ReadForWrite cannot fetch a read layout through this open.
		if current := f.state.findReadyLayout(nfs4.IOModeRead); current != nil && current.isWritable {
			return current, nil
		}
		return nil, nil
	}
	current, err := f.awaitLayout(ctx, nfs4.IOModeRead)
	if err == nil && current != nil && !current.isWritable && end > current.fileSize {
		// The layout may be the older of the two. Other reads that wait for it need a new request.
		f.state.dropReadLayout()
		f.state.advance()
		return nil, errSizeOutdated
	}
	return current, err
}

// readFromMirrors runs without the mutex. After any failure it reports the
// error and gives up the layout, so that later reads get one without that mirror.
func (f *File) readFromMirrors(ctx context.Context, current *layout, buffer []byte, offset uint64) (int, error) {
	s := f.state
	// All users of this client share the layout, whose account is that of the first.
	readCtx := usage.WithAccount(current.ctx, usage.ComputeAccount(s.client.name, f.credential.UID))
	if ctx.Done() != nil {
		var cancel context.CancelFunc
		readCtx, cancel = context.WithCancel(readCtx)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
	}
	saved := object.WritePosition{Epoch: current.epochs.Grant, Count: current.committedCount.Load()}
	result, err := s.client.dataServers.Read(readCtx, current.mirrors, offset, buffer)
	if err == nil && saved.Count > 0 && result.Version.LastWrite.Compare(saved) < 0 {
		err = errLayoutStale // The server has resumed from a snapshot.
	} else if err == nil {
		err = s.confirmRead(ctx, current, result.Version)
	}

	s.mutex.Lock()
	fetch := s.layouts.getFetch(nfs4.IOModeRead)
	if len(result.Failures) == 0 && !errors.Is(err, errLayoutStale) || current.isEnded {
		if err == nil {
			fetch.failureCount = 0
		}
		s.mutex.Unlock()
		return result.Count, err
	}
	defer s.advanceAndUnlock()
	s.reportFailures(current, result.Failures)
	if err != nil {
		fetch.failureCount++
	}
	s.beginRelease(drainTimeout)
	return result.Count, err
}

// readThroughMetadataServer serves the reads that no layout can.
func (f *File) readThroughMetadataServer(ctx context.Context, buffer []byte, offset uint64) (count int, err error) {
	for count < len(buffer) {
		result := new(nfs4.ReadResult)
		args := nfs4.ReadArgs{Offset: offset + uint64(count), Count: uint32(len(buffer) - count)}
		err := f.state.client.session.Call(ctx, nfs4client.Request{Credential: f.credential, Build: func(compound *nfs4client.Compound) {
			args.StateID = f.getStateID()
			compound.Add(&f.state.putFH, nil)
			compound.Add(&args, result)
		}})
		if err != nil {
			return 0, translateError(err)
		}
		if count += copy(buffer[count:], result.Data); result.EOF || len(result.Data) == 0 {
			break
		}
	}
	clear(buffer[count:])
	return count, nil
}
