package cachelease

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// The memory of a watched subject and of each of its watchers.
const (
	subjectBytes = 128
	watcherBytes = 4
)

// watchIndex holds the watchers of each subject, in ascending order.
type watchIndex struct {
	*lru.Map[coherence.Subject, []holderID]
}

func newWatchIndex(maxBytes int) watchIndex {
	return watchIndex{lru.NewMap[coherence.Subject, []holderID](maxBytes)}
}

func (w watchIndex) addWatcher(subject coherence.Subject, id holderID) (isNewSubject bool) {
	watchers, exists := w.Get(subject)
	if index, found := slices.BinarySearch(watchers, id); !found {
		watchers = slices.Insert(watchers, index, id)
		w.Put(subject, watchers, subjectBytes+cap(watchers)*watcherBytes)
	}
	return !exists
}
