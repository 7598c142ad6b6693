package serverregistry

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// ExpireReadHandles makes each data server refuse all earlier read handles, from its next probe on.
func (r *Registry) ExpireReadHandles() { r.raiseWatermark(r.AllocateEpoch()) }

func (r *Registry) raiseWatermark(epoch object.Epoch) {
	for {
		previous := r.watermark.Load()
		if uint64(epoch) <= previous || r.watermark.CompareAndSwap(previous, uint64(epoch)) {
			return
		}
	}
}
