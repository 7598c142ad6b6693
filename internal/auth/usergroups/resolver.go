// Package usergroups finds a user's groups in this host's user database.
package usergroups

import (
	"context"
	"fmt"
	"os/exec"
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

	mutex       sync.Mutex
	expiresAt   time.Time
	resultByUID map[uint32]func() ([]uint32, error)
}

// GetGroups returns the groups of uid. The caller must not modify them.
func (r *Resolver) GetGroups(uid uint32) ([]uint32, error) {
	r.mutex.Lock()
	if now := time.Now(); now.After(r.expiresAt) {
		r.expiresAt = now.Add(cacheLifetime)
		r.resultByUID = map[uint32]func() ([]uint32, error){}
	}
	getResult := r.resultByUID[uid]
	if getResult == nil {
		getResult = sync.OnceValues(func() ([]uint32, error) { return r.Lookup(uid) })
		r.resultByUID[uid] = getResult
	}
	r.mutex.Unlock()
	return getResult()
}

// LookUpGroups runs id(1), because os/user in a static binary does not consult LDAP or SSSD.
func LookUpGroups(uid uint32) ([]uint32, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, "id", "-G", strconv.FormatUint(uint64(uid), 10)).Output()
	if err != nil {
		return nil, fmt.Errorf("id -G %d: %w", uid, err)
	}
	var groups []uint32
	for field := range strings.FieldsSeq(string(output)) {
		group, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("output of id -G %d: %w", uid, err)
		}
		groups = append(groups, uint32(group))
	}
	return groups, nil
}
