package ds

import "sync"

// recentMap retains at least the capacity most recently stored keys, and at
// most twice as many. It reuses its memory and is safe for concurrent use.
type recentMap[K comparable, V any] struct {
	capacity int

	mutex             sync.Mutex
	current, previous map[K]V
}

func newRecentMap[K comparable, V any](capacity int) *recentMap[K, V] {
	return &recentMap[K, V]{capacity: capacity, current: make(map[K]V), previous: make(map[K]V)}
}

func (m *recentMap[K, V]) loadValue(key K) (value V, found bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if value, found = m.current[key]; !found {
		value, found = m.previous[key]
	}
	return value, found
}

func (m *recentMap[K, V]) storeValue(key K, value V) (wasPresent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, wasPresent = m.current[key]; !wasPresent {
		_, wasPresent = m.previous[key]
		if len(m.current) >= m.capacity {
			clear(m.previous)
			m.current, m.previous = m.previous, m.current
		}
	}
	m.current[key] = value
	return wasPresent
}
