// Package lru provides a map with a limit on the total size of its values. It leaves the eviction to
// its user, for whom that is a step of a protocol.
package lru

// Map orders its keys by their last use. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	nodeByKey map[K]*node[K, V]
	// sentinel closes a circular list. sentinel.newer is the least recently used node.
	sentinel      node[K, V]
	size, maxSize int
}

type node[K comparable, V any] struct {
	key          K
	value        V
	size         int
	older, newer *node[K, V]
}

// NewMap returns an empty map.
func NewMap[K comparable, V any](maxSize int) *Map[K, V] {
	m := &Map[K, V]{maxSize: maxSize}
	m.Clear()
	return m
}

// Clear removes all keys.
func (m *Map[K, V]) Clear() {
	m.nodeByKey = make(map[K]*node[K, V])
	m.sentinel.older = &m.sentinel
	m.sentinel.newer = &m.sentinel
	m.size = 0
}

// Get returns the value of key, and counts as a use.
func (m *Map[K, V]) Get(key K) (value V, found bool) {
	n := m.nodeByKey[key]
	if n == nil {
		return value, false
	}
	n.unlink()
	m.linkAsNewest(n)
	return n.value, true
}

// Peek returns the value of key, or the zero value. It does not count as a use.
func (m *Map[K, V]) Peek(key K) (value V) {
	if n := m.nodeByKey[key]; n != nil {
		value = n.value
	}
	return value
}

// Put sets the value and the size of key, and counts as a use.
func (m *Map[K, V]) Put(key K, value V, size int) {
	n := m.nodeByKey[key]
	if n == nil {
		n = &node[K, V]{key: key}
		m.nodeByKey[key] = n
	} else {
		n.unlink()
	}
	m.size += size - n.size
	n.value = value
	n.size = size
	m.linkAsNewest(n)
}

// Remove removes key and returns its value.
func (m *Map[K, V]) Remove(key K) (value V, found bool) {
	n := m.nodeByKey[key]
	if n == nil {
		return value, false
	}
	n.unlink()
	delete(m.nodeByKey, key)
	m.size -= n.size
	return n.value, true
}

// FindExcess returns the least recently used key if the total size exceeds the limit.
func (m *Map[K, V]) FindExcess() (key K, found bool) {
	return m.sentinel.newer.key, m.size > m.maxSize
}

// All iterates from the least recently used key. yield may remove the key that it receives.
func (m *Map[K, V]) All(yield func(K, V) bool) {
	for n := m.sentinel.newer; n != &m.sentinel; n = n.newer {
		if !yield(n.key, n.value) {
			return
		}
	}
}

func (m *Map[K, V]) linkAsNewest(n *node[K, V]) {
	n.older = m.sentinel.older
	n.newer = &m.sentinel
	n.older.newer = n
	n.newer.older = n
}

func (n *node[K, V]) unlink() {
	n.older.newer = n.newer
	n.newer.older = n.older
}
