// Package writeback retains the writes to one file until they are saved, and
// decides which of them may be repeated when a write grant ends too early. It
// performs no I/O, reads no clock and takes no lock.
//
// A write is pending, then in flight, then written (stable on every mirror of its
// grant). It leaves the log when its layout commit is acknowledged. The caller
// drives one grant as follows:
//
//	BeginGrant                          LAYOUTGET has succeeded
//	Write, Append                       only while CanAccept
//	StartWrite, FinishWrite             around each WRITE to all mirrors
//	StartChain                          optionally after each StartWrite
//	GetAnnouncement, ApplyAnnouncement  before an append of several records
//	GetCommittable, ApplyCommit         around each LAYOUTCOMMIT
//	Drain or Stop                       at a recall, or when the layout is lost
//	NeedsNextGrant, EndGrant            around LAYOUTRETURN, once IsDrained
//
// Invariant: an accepted write never overwrites a write or truncate that began
// later on another client. It is accepted under a grant, and sent only under that
// grant or consecutive ones, which all precede the other client's change. An append
// may move past that change instead, whole. journal/write-back.md has the argument.
package writeback
