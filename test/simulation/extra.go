package simulation

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// addExtraMirror stands for a file with many readers. It retries for a few
// seconds, because writers leave the file verified only at times.
func (w *world) addExtraMirror() {
	const attemptCount, attemptInterval = 20, 200 * time.Millisecond
	for index := range time.Duration(attemptCount) {
		w.schedule(index*attemptInterval, func() {
			if w.mds != nil {
				w.mds.updateFile(func(file *recovery.File) { file.AddExtra() })
			}
		})
	}
}

func (w *world) expireExtraMirrors() {
	if w.mds != nil {
		w.mds.updateFile(func(file *recovery.File) { file.LimitExtras(w.random.IntN(2)) })
	}
}

// checkExtras verifies that each complete extra mirror in the durable record has the verified content.
func (w *world) checkExtras() {
	record := w.log.durable.record
	if len(record.Extras) > 0 && (record.IsUnverified || record.HasIntent()) {
		w.fail("extras are withdrawn", "record %v", describeRecord(record))
	}
	var isUsed [maxStoreCount + 1]bool
	for index, mirror := range record.ListObjects() {
		if isUsed[mirror.Store] {
			w.fail("one object on each store", "record %v", describeRecord(record))
		}
		isUsed[mirror.Store] = true
		// A store that has restarted refuses the mirror's filehandles.
		s := w.getStore(mirror.Store)
		if index < len(record.Mirrors) || !mirror.IsComplete() || !s.isRunning || s.boot != mirror.Boot {
			continue
		}
		w.count("checked extra mirrors")
		if stored := w.getDurableObject(&mirror); stored.corrupt == 0 && (stored.Length != record.Length || stored.getStatus().Digest != record.Digest) {
			w.fail("identical", "the extra mirror on store %d holds %v; record %v", s.id, stored.blocks, describeRecord(record))
		}
	}
}

// isCopyToExtra reports whether record lists the target of planned as an extra mirror without data.
func isCopyToExtra(record *recovery.Record, planned recovery.Copy) bool {
	for _, extra := range record.Extras {
		if extra.Serial == planned.Target.Object.Serial {
			return !extra.IsComplete()
		}
	}
	return false
}
