package serverregistry

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// RecordReceipt stores a sequence number that the run boot of store gave to a
// client, so that the store's next admission detects a disk without that client's
// writes. It returns false if another run is admitted already and may lack them.
// The number is durable with the next batch that the caller submits.
func (r *Registry) RecordReceipt(store object.StoreID, boot object.BootID, sequence uint64) (isConfirmed bool) {
	s := r.findServer(store)
	if s == nil || sequence == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := &s.record
	switch {
	case s.loadReceiptSequence() != nil:
		return false
	case boot != record.Boot:
		return record.hasSurvived(boot, sequence)
	case sequence > record.Sequence:
		record.Sequence = sequence
		r.config.Leader.SetCounter(s.receiptSequence, int64(sequence))
	}
	return true
}

// GetSequence returns a sequence number that the run boot of store is known to have reached.
func (r *Registry) GetSequence(store object.StoreID, boot object.BootID) uint64 {
	if s := r.findServer(store); s != nil {
		if record, _ := s.getRecord(); record.Boot == boot {
			return record.Sequence
		}
	}
	return 0
}

// maxEarlierRunCount bounds the restarts of a server between a write and the reply to its commit that cause no error.
const maxEarlierRunCount = 16

// earlierRun says that the writes of the run Boot up to Sequence have survived every later restart.
type earlierRun struct {
	Boot     object.BootID
	Sequence uint64
}

// earlierRuns has the runs before serverRecord.PreviousBoot, the latest first. Unused entries have no Boot.
type earlierRuns [maxEarlierRunCount]earlierRun

// CodeXDR implements xdr.Value.
func (runs *earlierRuns) CodeXDR(c *xdr.Codec) {
	for index := range runs {
		if xdr.Uint64(c, &runs[index].Boot); runs[index].Boot == 0 {
			return
		}
		xdr.Uint64(c, &runs[index].Sequence)
	}
}

// hasSurvived reports whether the current run has the write that the finished run boot acknowledged with sequence.
func (r *serverRecord) hasSurvived(boot object.BootID, sequence uint64) bool {
	coversWrite := func(run earlierRun) bool { return run.Boot == boot && sequence <= run.Sequence }
	return coversWrite(earlierRun{r.PreviousBoot, r.BootSequence}) || slices.ContainsFunc(r.EarlierRuns[:], coversWrite)
}

// beginRun follows the rollback check of a new run. RecordReceipt now confirms the previous run's writes up
// to bootSequence, so Sequence must cover them at once: the disk can be rolled back before the first probe.
func (r *serverRecord) beginRun(boot object.BootID, bootSequence uint64) {
	if r.PreviousBoot != 0 {
		copy(r.EarlierRuns[1:], r.EarlierRuns[:])
		r.EarlierRuns[0] = earlierRun{r.PreviousBoot, r.BootSequence}
	}
	for index := range r.EarlierRuns {
		r.EarlierRuns[index].Sequence = min(r.EarlierRuns[index].Sequence, bootSequence)
	}
	r.PreviousBoot = r.Boot
	if r.HasUnrecordedFlushes {
		r.UnconfirmedBoot, r.HasUnrecordedFlushes = r.Boot, false
	}
	r.Boot = boot
	r.BootSequence = bootSequence
	r.Sequence = bootSequence
}

func makeReceiptKey(store object.StoreID) []byte {
	return records.MakeKey(records.PrefixReceipt, uint64(store))
}

// loadReceiptSequence adds the receipts of earlier terms to the record, once. It needs s.mutex.
func (s *server) loadReceiptSequence() (err error) {
	if s.receiptSequence != nil {
		return nil
	}
	s.receiptSequence, err = s.registry.config.Leader.LoadCounter(makeReceiptKey(s.record.Store))
	if err == nil {
		s.record.Sequence = max(s.record.Sequence, uint64(s.receiptSequence.GetValue()))
	}
	return err
}

// updateRecordWithReceipts is updateRecord for the rollback check, which needs all receipts
// and can lower the sequence number. The receipts are lowered last, so that no crash
// loses both them and the record of the rollback.
func (s *server) updateRecordWithReceipts(change func(*serverRecord)) (err error) {
	s.updateRecord(func(record *serverRecord) {
		if err = s.loadReceiptSequence(); err == nil {
			change(record)
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sequence := int64(s.record.Sequence); err == nil && s.receiptSequence.GetValue() > sequence {
		s.registry.config.Leader.SetCounter(s.receiptSequence, sequence)
		s.submitRecord()
	}
	return err
}
