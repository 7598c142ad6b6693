package fsclient

import (
	"hash/maphash"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

var nameHashSeed = maphash.MakeSeed()

// isCacheableName excludes the names that the server would refuse or treat specially.
func isCacheableName(name string) bool {
	return name != "" && !isDotName(name) && len(name) <= syscall.NAME_MAX && !strings.ContainsAny(name, "/\x00")
}

// nameSet shows that a name is missing although it was never looked up. That saves the lookup
// with which the kernel precedes each create.
//
// Invariant: if isComplete, hashes covers every name that the directory has while its change
// attribute equals change. Otherwise it covers the names through nextCookie.
type nameSet struct {
	change     uint64
	hashes     map[uint64]struct{}
	nextCookie uint64
	isComplete bool
}

func newNameSet(change uint64) *nameSet {
	return &nameSet{change: change, hashes: make(map[uint64]struct{})}
}

// excludesName takes the directory's current change attribute. s may be nil.
func (s *nameSet) excludesName(name string, change uint64) bool {
	if s == nil || !s.isComplete || s.change != change || name == coherence.SnapshotDirectoryName {
		return false
	}
	_, found := s.hashes[maphash.String(nameHashSeed, name)]
	return !found
}

func (s *nameSet) addName(name string) { s.hashes[maphash.String(nameHashSeed, name)] = struct{}{} }

// addPage takes the entries after cookie, which were listed while the change attribute equaled change.
func (s *nameSet) addPage(change, cookie uint64, page *nfs4.ReadDirResult) {
	if s.change != change || s.nextCookie != cookie || s.isComplete {
		return
	}
	for index := range page.Entries {
		s.addName(page.Entries[index].Name)
		s.nextCookie = page.Entries[index].Cookie
	}
	s.isComplete = page.EOF
}

// applyChange follows the client's own change, if no other one has preceded it. addedName may be empty.
func (s *nameSet) applyChange(info nfs4.ChangeInfo, addedName string) {
	if info.Atomic && s.change == info.Before {
		s.change = info.After
		s.addName(addedName)
	}
}
