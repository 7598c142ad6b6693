package fsclient

import (
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// LockType is the type of an advisory byte-range lock.
type LockType int

// Read locks conflict only with write locks.
const (
	ReadLock LockType = iota
	WriteLock
)

// Lock describes a byte-range lock with the semantics of fcntl(2).
type Lock struct {
	// Owner is any number. Locks of different owners conflict, also within one
	// client. A lock replaces its owner's other locks in the range.
	Owner uint64
	Type  LockType
	// A Length of 0 extends to the end of the file, however it grows.
	Offset, Length uint64
}

func (t LockType) toWire() nfs4.LockType {
	if t == WriteLock {
		return nfs4.LockWrite
	}
	return nfs4.LockRead
}

func (t LockType) toBlockingWire() nfs4.LockType {
	if t == WriteLock {
		return nfs4.LockWriteBlocking
	}
	return nfs4.LockReadBlocking
}

// toRangeLock extends a lock that reaches the highest offset to the end of any file.
func (l Lock) toRangeLock() rangelock.Lock {
	byteRange := rangelock.Range{First: l.Offset, Last: math.MaxUint64}
	if l.Length != 0 && l.Length < math.MaxUint64-l.Offset {
		byteRange.Last = l.Offset + l.Length - 1
	}
	return rangelock.Lock{Range: byteRange, IsExclusive: l.Type == WriteLock}
}

// newLock is the inverse of toRangeLock.
func newLock(ownerID uint64, held rangelock.Lock) Lock {
	return Lock{Owner: ownerID, Type: getLockType(held), Offset: held.First, Length: held.GetLength()}
}

func getLockType(held rangelock.Lock) LockType {
	if held.IsExclusive {
		return WriteLock
	}
	return ReadLock
}
