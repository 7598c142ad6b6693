// Package usergroups finds a user's ID, name and groups in this host's user database.
package usergroups

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// cacheLifetime bounds how long a changed membership goes unnoticed.
	cacheLifetime = time.Minute
	lookupTimeout = 5 * time.Second
)

// Resolver caches the results of Lookup, failures included. It is safe for concurrent use.
type Resolver struct {
	// Lookup is LookUpGroups outside tests.
	Lookup func(uid uint32) ([]uint32, error)

	results resultCache[[]uint32]
}

// GetGroups returns the groups of uid. The caller must not modify them.
func (r *Resolver) GetGroups(uid uint32) ([]uint32, error) {
	return r.results.getResult(uid, cacheLifetime, r.Lookup)
}

// resultCache holds the results of a lookup by user ID. It is safe for concurrent use.
type resultCache[Value any] struct {
	mutex       sync.Mutex
	expiresAt   time.Time
	resultByUID map[uint32]func() (Value, error)
}

func (c *resultCache[Value]) getResult(uid uint32, lifetime time.Duration, lookUp func(uid uint32) (Value, error)) (Value, error) {
	c.mutex.Lock()
	if now := time.Now(); now.After(c.expiresAt) {
		c.expiresAt = now.Add(lifetime)
		c.resultByUID = map[uint32]func() (Value, error){}
	}
	getResult := c.resultByUID[uid]
	if getResult == nil {
		getResult = sync.OnceValues(func() (Value, error) { return lookUp(uid) })
		c.resultByUID[uid] = getResult
	}
	c.mutex.Unlock()
	return getResult()
}

// LookUpGroups returns the groups of uid.
func LookUpGroups(uid uint32) ([]uint32, error) {
	output, err := runIDCommand("-G", strconv.FormatUint(uint64(uid), 10))
	if err != nil {
		return nil, fmt.Errorf("id -G %d: %w", uid, err)
	}
	var groups []uint32
	for field := range strings.FieldsSeq(output) {
		group, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("output of id -G %d: %w", uid, err)
		}
		groups = append(groups, uint32(group))
	}
	return groups, nil
}
