// Package addresslist holds the addresses of the metadata members that a process knows.
package addresslist

import (
	"slices"
	"sync"
)

// List has the latest addresses that a leader has sent, and the configured ones, which
// may be the only ones that this host can reach. It is safe for concurrent use.
type List struct {
	configured []string

	mutex     sync.Mutex
	addresses []string
	// changed is closed and replaced when addresses changes.
	changed chan struct{}
}

// New returns a List of the configured addresses.
func New(configured []string) *List {
	return &List{configured: configured, addresses: configured, changed: make(chan struct{})}
}

// SetLearned replaces the addresses of its previous call, unless learned is empty.
func (l *List) SetLearned(learned []string) {
	if len(learned) == 0 {
		return
	}
	addresses := Merge(learned, l.configured)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Equal(addresses, l.addresses) {
		close(l.changed)
		l.addresses, l.changed = addresses, make(chan struct{})
	}
}

// WatchAddresses returns the addresses, which are read-only, and a channel that is closed when they change.
func (l *List) WatchAddresses() ([]string, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.addresses, l.changed
}

// Merge returns learned, followed by the other configured addresses.
func Merge(learned, configured []string) []string {
	return slices.Concat(learned, slices.DeleteFunc(slices.Clone(configured), func(address string) bool { return slices.Contains(learned, address) }))
}
