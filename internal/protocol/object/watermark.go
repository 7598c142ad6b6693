package object

import "sync/atomic"

// Watermark is an Epoch that never decreases. It is safe for concurrent use.
type Watermark struct{ epoch atomic.Uint64 }

// Load returns the highest epoch that Raise has received.
func (w *Watermark) Load() Epoch { return Epoch(w.epoch.Load()) }

// Raise has no effect unless epoch exceeds the current value.
func (w *Watermark) Raise(epoch Epoch) {
	for {
		previous := w.epoch.Load()
		if uint64(epoch) <= previous || w.epoch.CompareAndSwap(previous, uint64(epoch)) {
			return
		}
	}
}
