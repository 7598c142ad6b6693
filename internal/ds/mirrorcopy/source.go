package mirrorcopy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/throttle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// BeginCopy checks the epoch of the source object and logs the start of a copy.
func (s *Service) BeginCopy(notice control.CopyNotice) (object.Status, error) {
	info, err := s.config.Store.CheckAccess(notice.Source.Object, newCopyAccess(notice.Source.Epoch))
	if err != nil {
		return object.Status{}, err
	}
	s.config.RecordEvent(newSourceEvent(eventlog.KindCopyStart, notice), info)
	return info.Status, nil
}

// EndCopy logs the end of a copy. It fails if the source object has left the epoch of the copy.
func (s *Service) EndCopy(notice control.CopyNotice) (object.Status, error) {
	info, accessError := s.config.Store.CheckAccess(notice.Source.Object, newCopyAccess(notice.Source.Epoch))
	if accessError != nil {
		var err error
		if info, err = s.config.Store.GetInfo(notice.Source.Object); err != nil {
			return object.Status{}, err
		}
		notice.IsFinished, notice.Error = false, accessError.Error()
	}
	s.config.RecordEvent(newSourceEvent(eventlog.KindCopyEnd, notice), info)
	return info.Status, accessError
}

func newSourceEvent(kind eventlog.Kind, notice control.CopyNotice) eventlog.Event {
	return eventlog.Event{
		Kind: kind, Role: eventlog.RoleSource, Mode: notice.Source.Mode.String(),
		Object: notice.Source.Object, Epoch: notice.Source.Epoch,
		Peer: notice.TargetAddress, PeerObject: notice.Target,
		Bytes: notice.BytesCopied, IsFinished: notice.IsFinished, Error: notice.Error,
	}
}

// FindDifferences returns one extent for each subrange in which the copy may change the target.
func (s *Service) FindDifferences(request control.CompareRequest) (control.CompareReply, error) {
	source := request.Source
	extents, err := s.compareDigests(request)
	if err != nil || source.Mode != object.CopyWrittenRanges {
		return control.CompareReply{Extents: extents}, err
	}
	var reply control.CompareReply
	for _, extent := range extents {
		written, err := s.config.Store.ListWrittenRanges(source.Object, source.Epoch, extent.Offset, 1)
		if err != nil {
			return control.CompareReply{}, err
		}
		if len(written) > 0 && written[0].Offset < getEnd(extent.Range) {
			reply.Extents = append(reply.Extents, extent)
		}
	}
	return reply, nil
}

// compareDigests returns one extent for each subrange whose digests differ.
func (s *Service) compareDigests(request control.CompareRequest) ([]control.Extent, error) {
	source := request.Source
	digests, err := s.config.Store.GetDigests(source.Object, source.Epoch, request.Offset, request.SubrangeLength, int(request.SubrangeCount))
	if err != nil {
		return nil, err
	}
	var extents []control.Extent
	for index, digest := range digests {
		var targetDigest object.Digest
		if index < len(request.TargetDigests) {
			targetDigest = request.TargetDigests[index]
		}
		extent := control.Extent{Range: object.Range{Offset: request.Offset + uint64(index)*request.SubrangeLength, Length: request.SubrangeLength}}
		isDifferent := digest != targetDigest
		if source.Mode == object.CopyWrittenRanges {
			// Written zeros change no digest, but they must extend the target.
			isDifferent = isDifferent || getEnd(extent.Range) > request.TargetLength
		} else {
			extent.IsHole = digest == object.Digest{}
		}
		if isDifferent {
			extents = append(extents, extent)
		}
	}
	return extents, nil
}

// ReadDifferences reads the differing blocks of one chunk. It allocates their buffer after
// the throttle's delay, so that throttled copies hold no memory for which an urgent one waits.
func (s *Service) ReadDifferences(ctx context.Context, request control.CompareRequest, allocate control.AllocateFunc) (control.CompareReply, error) {
	if request.SubrangeLength != object.BlockSize {
		return control.CompareReply{}, fmt.Errorf("subrange length %d, expected %d", request.SubrangeLength, object.BlockSize)
	}
	extents, err := s.listChunkDifferences(request)
	if err != nil {
		return control.CompareReply{}, err
	}
	if isAdmitted, err := s.admitRead(ctx, request, sumDataLengths(extents)); !isAdmitted {
		return control.CompareReply{IsRefused: true}, err
	}
	buffer := allocate(int(sumDataLengths(extents)))
	if buffer == nil {
		return control.CompareReply{}, context.Cause(ctx)
	}
	reply := control.CompareReply{Data: buffer[:0]}
	for _, extent := range extents {
		if extent.IsHole {
			reply.Extents = append(reply.Extents, extent)
		} else if err := s.appendData(&reply, request.Source, extent.Range); err != nil {
			return control.CompareReply{}, err
		}
	}
	return reply, nil
}

// admitRead applies the throttle of the source to the byteCount bytes that request reads.
func (s *Service) admitRead(ctx context.Context, request control.CompareRequest, byteCount uint64) (bool, error) {
	if byteCount == 0 || request.Priority == object.CopyForReaders || request.Priority == object.CopyUnthrottled {
		return true, nil
	}
	isAdmitted, err := s.config.Throttle.Acquire(ctx, throttle.Request{
		ByteCount: byteCount, Deadline: time.Now().Add(request.MaxDelay), IsPause: request.Priority == object.CopyInPause,
	})
	if err == nil && !isAdmitted && request.CanRefuse {
		s.config.Throttle.Refund(byteCount)
		return false, nil
	}
	return err == nil, err
}

// listChunkDifferences returns the merged byte ranges of a chunk that the copy transfers or erases.
func (s *Service) listChunkDifferences(request control.CompareRequest) ([]control.Extent, error) {
	blocks, err := s.compareDigests(request)
	if err != nil {
		return nil, err
	}
	var runs, written []control.Extent
	for _, block := range blocks {
		runs = appendExtent(runs, block)
	}
	if request.Source.Mode != object.CopyWrittenRanges {
		return runs, nil
	}
	for _, run := range runs {
		err := visitRanges(s.config.Store.ListWrittenRanges, request.Source.Object, request.Source.Epoch, run.Range, func(part object.Range) error {
			written = append(written, control.Extent{Range: part})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return written, nil
}

// appendData adds the bytes of byteRange to reply, up to the length of the
// source and without its damaged blocks.
func (s *Service) appendData(reply *control.CompareReply, source control.CopySource, byteRange object.Range) error {
	start := len(reply.Data)
	count, _, err := s.config.Store.Read(source.Object, newCopyAccess(source.Epoch), byteRange.Offset, reply.Data[start:start+int(byteRange.Length)])
	if !errors.Is(err, objectstore.ErrDamaged) {
		if err == nil && count > 0 {
			reply.Data = reply.Data[:start+count]
			reply.Extents = appendExtent(reply.Extents, control.Extent{Range: object.Range{Offset: byteRange.Offset, Length: uint64(count)}})
		}
		return err
	}
	end := getEnd(byteRange)
	if roundDownToBlock(byteRange.Offset) == roundDownToBlock(end-1) {
		reply.DamagedBlockCount++
		return nil
	}
	for offset := byteRange.Offset; offset < end; offset = roundUpToBlock(offset + 1) {
		block := object.Range{Offset: offset, Length: min(roundUpToBlock(offset+1), end) - offset}
		if err := s.appendData(reply, source, block); err != nil {
			return err
		}
	}
	return nil
}

func sumDataLengths(extents []control.Extent) (total uint64) {
	for _, extent := range extents {
		if !extent.IsHole {
			total += extent.Length
		}
	}
	return total
}
