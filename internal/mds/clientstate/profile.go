package clientstate

import (
	"fmt"
	"strings"
	"time"
)

// Profile describes how one client implementation behaves where RFC 8881 leaves a choice, or where
// the implementation departs from it. The server selects it at EXCHANGE_ID, so that a request
// handler asks for a Trait and never for the identity of the client.
type Profile uint32

// Trait is one behavior of a client implementation.
type Trait uint32

const (
	// UsesWriteBack means that the client runs package writeback. It keeps every write until its
	// LAYOUTCOMMIT succeeds, repeats it under a later layout, and understands grant epochs and size limits.
	UsesWriteBack Trait = 1 << iota
	// ChecksPermissions means that the client's host has checked the mode with all groups of the
	// caller, so a group list that AUTH_SYS has truncated cannot grant too much.
	ChecksPermissions
	// FlushesPageCache means that the client writes dirty pages in flushes that it does not repeat
	// reliably, and treats data as saved without a LAYOUTCOMMIT. Package flushbarrier orders those flushes.
	FlushesPageCache
	// UsesKernelLayoutDriver means that the client uses layouts as the flex files driver of Linux does: it
	// may use one after its return, hides a data server's errors from programs, and reports faults late.
	UsesKernelLayoutDriver
	// CachesAttributes means that the client keeps the attributes of any reply, without a cache lease.
	CachesAttributes
	// CachesNames means that the client uses a cached name, without a cache lease, until it gets NFS4ERR_STALE.
	CachesNames
	// RetriesIndefinitely means that the client repeats an unanswered request on its old session after any time.
	RetriesIndefinitely
	// RecoversLazily means that the client notices a restart or an expiry only at its next request or
	// renewal. It then restores the opens and locks that it had before its unanswered requests.
	RecoversLazily
	// HasWeakCreateVerifier means that two hosts can send the same verifier in an exclusive create.
	HasWeakCreateVerifier
	// HonorsPreserveUnlinked means that the client unlinks an open file with REMOVE, and does not
	// rename it, if its OPEN returned OPEN4_RESULT_PRESERVE_UNLINKED.
	HonorsPreserveUnlinked
	// TreatsStaleAsRemoved means that the client reports a directory as empty or missing after NFS4ERR_STALE.
	TreatsStaleAsRemoved
)

const (
	// StandardProfile is that of an unknown implementation, from which the server expects only RFC 8881.
	StandardProfile Profile = 0
	// NativeProfile is that of the Go client and the FUSE mount, which state no implementation name.
	NativeProfile = Profile(UsesWriteBack | ChecksPermissions | TreatsStaleAsRemoved)
	// LinuxProfile is that of the NFS client in every release of Linux.
	LinuxProfile = Profile(FlushesPageCache | UsesKernelLayoutDriver | CachesAttributes | CachesNames |
		RetriesIndefinitely | RecoversLazily | HasWeakCreateVerifier)
	// linux6Profile is that of Linux 6.0 and later.
	linux6Profile = LinuxProfile | Profile(HonorsPreserveUnlinked)
)

// SelectProfile returns the profile of the client that states ownerID and implementationName in its
// EXCHANGE_ID. implementationName may be empty: it is optional, and a client's record does not store it.
func SelectProfile(ownerID, implementationName string) Profile {
	switch {
	case strings.HasPrefix(ownerID, "Linux NFSv4"):
		var majorVersion int
		if _, err := fmt.Sscanf(implementationName, "Linux %d.", &majorVersion); err == nil && majorVersion >= 6 {
			return linux6Profile
		}
		return LinuxProfile
	case implementationName == "":
		return NativeProfile
	}
	return StandardProfile
}

// Has reports whether clients of this profile have trait.
func (p Profile) Has(trait Trait) bool { return Trait(p)&trait != 0 }

// GetFaultMemory returns how long a client's failure on a data server influences its layouts.
func (p Profile) GetFaultMemory() time.Duration {
	if p.Has(UsesKernelLayoutDriver) {
		return 5 * time.Minute // That driver takes over a minute to report a server that drops its packets.
	}
	return time.Minute
}
