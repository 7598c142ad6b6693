package client

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// CacheObserver is an adapter that keeps copies of records in the cache of Options.CachesDirectories.
// It learns of each record that leaves the cache before the server gets the acknowledgment. Its
// methods hold the cache's lock, so they must not call the Client.
type CacheObserver interface {
	DropAttributes(fileID uint64)
	DropEntry(directoryID uint64, name string)
}

// SetCacheObserver replaces the observer, which is nil at first.
func (c *Client) SetCacheObserver(observer CacheObserver) {
	if m := c.cache; m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.observer = observer
	}
}

// CacheView shows a CacheObserver which results it may copy. It is valid during one call of InspectCache.
type CacheView struct{ cache *metadataCache }

// InspectCache calls inspect under the cache's lock, so inspect must not call the Client.
func (c *Client) InspectCache(inspect func(CacheView)) {
	if c.cache != nil {
		c.cache.mutex.Lock()
		defer c.cache.mutex.Unlock()
	}
	inspect(CacheView{c.cache})
}

// GetRemainingLease returns the time for which a record stays current, unless the observer learns otherwise.
func (v CacheView) GetRemainingLease() time.Duration {
	if v.cache == nil {
		return 0
	}
	return v.cache.records.GetRemainingLease(time.Now())
}

// HasAttributes reports whether the cache holds exactly these attributes.
func (v CacheView) HasAttributes(attributes *Attributes) bool {
	if v.cache == nil {
		return false
	}
	record := v.cache.getAttributes(object.FileID(attributes.FileID))
	return record != nil && record.Attributes == *attributes
}

// HasEntry reports whether the cache holds an entry by which name refers to fileID.
func (v CacheView) HasEntry(directoryID uint64, name string, fileID uint64) bool {
	if v.cache == nil {
		return false
	}
	entry := v.cache.getEntry(coherence.NewEntrySubject(object.FileID(directoryID), name))
	return entry != nil && *entry == cachedEntry{name, object.FileID(fileID)}
}

// handleRemoval ends all that depends on a record. It requires the mutex.
func (m *metadataCache) handleRemoval(subject coherence.Subject, record any) {
	switch record := record.(type) {
	case *cachedAttributes:
		m.closeIdleOpens(subject.File)
		if m.observer != nil {
			m.observer.DropAttributes(uint64(subject.File))
		}
	case *cachedEntry:
		if m.observer != nil {
			m.observer.DropEntry(uint64(subject.File), record.name)
		}
	}
}
