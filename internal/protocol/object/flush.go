package object

import "time"

// FlushPolicy tells a data server which WRITEs of a Linux host to answer with a count of 0.
//
// After an error status, Linux keeps the pages for a later write-back, and close succeeds.
// After a count of 0 it discards them, and close or fsync fails with EIO. A write
// that cannot succeed later must therefore get the count. A layout's policy only rises.
type FlushPolicy uint32

const (
	// FailNoWrite answers every refused write with its error status.
	FailNoWrite FlushPolicy = iota
	// FailWritesWithoutSpace applies when no other server could replace a full one.
	FailWritesWithoutSpace
	// FailAllWrites applies to a file at its quota.
	FailAllWrites
)

// These are synthetic user IDs (RFC 8435 section 2.2).
const (
	// LinuxReaderUser is that of a Linux host's read layout.
	LinuxReaderUser = 19454
	// firstFlushUser is that of FailNoWrite.
	firstFlushUser = 19460
	// ReservationUserFlag is set in that of a write layout whose growth needs an IndirectReserve.
	ReservationUserFlag = 1 << 3
)

// NeedsReservation reports whether user, which ParseFlushUser accepts, has ReservationUserFlag.
func NeedsReservation(user uint32) bool { return user&ReservationUserFlag != 0 }

// GetUser returns the user ID of a Linux host's write layout that starts with policy p.
// The ID needs no signature, because it changes only the replies to its own sender.
func (p FlushPolicy) GetUser() uint32 { return firstFlushUser + uint32(p) }

// ParseFlushUser is the inverse of FlushPolicy.GetUser.
func ParseFlushUser(user uint32) (policy FlushPolicy, isLinuxWriter bool) {
	policy = FlushPolicy(user&^ReservationUserFlag - firstFlushUser)
	return policy, policy <= FailAllWrites
}

// FlushState is what one run of a data server has received from a Linux host under one write layout.
type FlushState struct {
	// WriteCount counts the WRITEs, refused ones included.
	WriteCount uint64
	// IsFlushing means that a request is in progress, or that an unstable write awaits its COMMIT.
	IsFlushing bool
	// AwaitsOnlyRecord means that all writes are durable and leave no hole, and that the requests in progress wait only for the metadata server's record.
	AwaitsOnlyRecord bool
	// HasRefusedRequest means that a WRITE or a COMMIT got an error status.
	HasRefusedRequest bool
	// HasFailedWrite means that a WRITE got a count of 0.
	HasFailedWrite bool
	// IdleDuration is the time since the latest reply, or zero if there was none.
	IdleDuration time.Duration
	// SyncedLength is the object's length without the writes that are not stable yet. It is valid if WriteCount is positive.
	SyncedLength uint64
	// PendingHoleOffset is the result of coverage.RecentHoles.FindPendingHole. It is valid if WriteCount is positive.
	PendingHoleOffset uint64
	// AdmittedLength is the highest end offset of a write that is stored, or may yet be.
	AdmittedLength uint64
	// WrittenRanges contains at least the offsets of the finished WRITEs, refused ones included.
	WrittenRanges RangeSet
	// UnsavedRanges contains only offsets whose latest WRITE was refused or awaits its COMMIT.
	UnsavedRanges RangeSet
}
