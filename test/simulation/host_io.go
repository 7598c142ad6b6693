package simulation

import (
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var errUnreachable = errors.New("connection refused")

type sentRecord struct {
	sequence  writeback.Sequence
	ids       []writeID
	receipts  []receipt
	isWritten bool
	cancel    func()
}

func (h *host) startWrites() {
	for started, found := h.writes.StartWrite(); found; started, found = h.writes.StartWrite() {
		h.writeToMirrors(started)
	}
}

// writeToMirrors sends one FILE_SYNC write to every mirror.
func (h *host) writeToMirrors(started writeback.Write) {
	held := h.writeLayout
	ids := make([]writeID, len(started.Data))
	for index, value := range started.Data {
		block := started.Offset + uint64(index)
		ids[index] = h.oracle.addWrite(&held.Grant, block)
		h.recordTransmission(ids[index], h.process.contentByValue[value], block)
	}
	h.trace("host %d: sends writes %v to block %d with epoch %d", h.index, ids, started.Offset, held.Epoch)
	sent := &sentRecord{sequence: started.Sequence, ids: ids}
	held.sent = append(held.sent, sent)
	serve := func(s *store, location recovery.Location) error {
		if !s.isRunning {
			return errUnreachable
		}
		for _, id := range ids {
			if err := s.writeBlock(location, id); err != nil {
				return err
			}
		}
		s.sync()
		if !sent.isWritten {
			sent.receipts = append(sent.receipts, receipt{location, s.current.sequence})
		}
		return nil
	}
	sent.cancel = h.callStores(held.Mirrors, serve, func(errs []error) {
		result := h.classifyWrite(held.Mirrors, errs)
		if h.writes.FinishWrite(started.Sequence, result); result != writeback.Written {
			h.trace("host %d: writes %v fail: %v", h.index, ids, errs)
			h.beginRelease()
		} else {
			sent.isWritten = true
			h.extendWrittenPrefix(held)
		}
		h.advance()
	})
}

func (h *host) extendWrittenPrefix(held *writeLayout) {
	for len(held.sent) > 0 && held.sent[0].isWritten {
		// An incomplete append is written again, and only that attempt is saved.
		h.written = slices.DeleteFunc(h.written, func(sent *sentRecord) bool { return sent.sequence == held.sent[0].sequence })
		h.written = append(h.written, held.sent[0])
		held.sent = held.sent[1:]
	}
}

// listWritten returns the unsaved records of the written prefix, through last.
func (h *host) listWritten(last writeback.Sequence) []*sentRecord {
	h.written = slices.DeleteFunc(h.written, func(sent *sentRecord) bool { return sent.sequence <= h.writes.GetRemoved() })
	return slices.DeleteFunc(slices.Clone(h.written), func(sent *sentRecord) bool { return sent.sequence > last })
}

// classifyWrite also retains the error reports.
func (h *host) classifyWrite(mirrors []recovery.Location, errs []error) writeback.Result {
	var successCount, refusalCount int
	for index, err := range errs {
		switch {
		case err == nil:
			successCount++
		case errors.Is(err, errCanceled):
			h.count("canceled writes")
		case errors.Is(err, errWrongBoot), errors.Is(err, fencing.ErrStale):
			refusalCount++
		case errors.Is(err, fencing.ErrFenced):
			refusalCount++
			h.recordFailure(mirrors[index].Store)
		default:
			h.recordFailure(mirrors[index].Store)
		}
	}
	switch len(errs) {
	case successCount:
		return writeback.Written
	case refusalCount:
		return writeback.Refused
	}
	return writeback.Unknown
}

func (h *host) requestReadLayout() {
	var locations []recovery.Location
	var epoch object.Epoch
	h.call(func(m *metadataServer, respond func(error)) {
		m.getReadLayout(h.index, h.key, &locations, func(err error) {
			epoch = m.AllocateEpoch()
			respond(err)
		})
	}, func(err error) {
		if err == nil {
			h.hasStateID = true
		}
		if err == nil && !h.isReleasing {
			h.readLayout = locations
			h.readEpoch = epoch
		}
		h.continueWork()
	})
}

// readFile gets the size and reads the whole file from one mirror of the read layout.
func (h *host) readFile() {
	read := fileRead{beginTime: h.now}
	locations := h.readLayout
	epoch := h.readEpoch
	isCanceled := func() bool { return len(h.readLayout) == 0 || &h.readLayout[0] != &locations[0] }
	serve := func(s *store, location recovery.Location) error {
		stored, err := s.admitHandle(location, fencing.Read, epoch)
		if err == nil && s.truncates.MayBeTruncated(location.Object, epoch, min(read.size, stored.Length)) && stored.MinimumEpoch > epoch {
			return fencing.ErrStale
		}
		for block := uint64(0); err == nil && block < read.size; block++ {
			_, err = s.readBlock(stored, block)
		}
		if err == nil {
			read.store = s
			read.blocks = stored.blocks
		}
		return err
	}
	h.call(func(m *metadataServer, respond func(error)) {
		read.size = m.state.size
		respond(m.checkAttributeAccess(h.index))
	}, func(err error) {
		if err != nil || isCanceled() {
			h.advance()
			return
		}
		h.callStores([]recovery.Location{pickValue(h.world, locations...)}, serve, func(errs []error) {
			if errs[0] == nil && !isCanceled() {
				h.count("checked file reads")
				h.checkFileRead(&read)
			}
			if errors.Is(errs[0], fencing.ErrStale) && !isCanceled() {
				h.count("reads refused after a truncate")
				h.beginRelease()
			}
			h.advance()
		})
		h.advance()
	})
}
