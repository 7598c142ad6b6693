package serverregistry

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// RecordReceipt submits a sequence number that the run boot of store gave to a
// client, so that the store's next admission detects a disk without that client's
// writes. It returns false if another run is admitted already and may lack them.
func (r *Registry) RecordReceipt(store object.StoreID, boot object.BootID, sequence uint64) (isConfirmed bool) {
	s := r.findServer(store)
	if s == nil || sequence == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := &s.record
	switch {
	case boot != record.Boot:
		return boot == record.PreviousBoot && sequence <= record.BootSequence
	case sequence > record.Sequence:
		record.Sequence = sequence
		s.submitRecord()
	}
	return true
}
