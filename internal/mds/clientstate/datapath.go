package clientstate

// DataPath is the route of a client's reads and writes. Its values are stored in the client's record.
//
// A client with FlushesPageCache can return from close with unsaved pages if a flush under a layout
// is interrupted, unless its mounts have the option sync. No request reveals that option, so such a
// client gets layouts only if its export rule declares linux-sync. The rule alone does not give the
// path, because Linux enables pNFS once for each mount, and a mount can outlive the rule.
type DataPath uint32

const (
	// PathDirect means that the client gets layouts. It has no FlushesPageCache, or its rule declares linux-sync.
	PathDirect DataPath = iota
	// PathRelayed means that no mount of the client uses pNFS. It sends all I/O to the metadata
	// server and repeats each WRITE until it succeeds, so none of its flushes can be interrupted.
	PathRelayed
	// PathWithdrawn means that a mount of the client uses pNFS, but its rule does not declare linux-sync. The
	// client keeps its layouts and write intents until it closes those files, and is refused further ones.
	// Its flushes still ask for a layout first, so they can be interrupted.
	PathWithdrawn
	// PathLacksSync is PathWithdrawn for a client whose writes have contradicted linux-sync. No rule ends it. A host
	// becomes a new client when it has unmounted the cluster, has restarted or has lost its lease.
	PathLacksSync
)

// IsWithdrawn reports whether a mount of the client uses pNFS, but gets no further layouts.
func (d DataPath) IsWithdrawn() bool { return d == PathWithdrawn || d == PathLacksSync }

// SelectDataPath returns the path of a new client. isDeclared is the option linux-sync of its export rule.
func (p Profile) SelectDataPath(isDeclared bool) DataPath {
	if p.Has(FlushesPageCache) && !isDeclared {
		return PathRelayed
	}
	return PathDirect
}

// PathEvent is what a request reveals about the mounts of its client.
type PathEvent int

const (
	// EventRequest is any request, which reveals nothing.
	EventRequest PathEvent = iota
	// EventMount is a query of the layout types. The mount enables pNFS if the answer names one.
	EventMount
	// EventLayoutGet proves that a mount uses pNFS, which a new record of an expired client does not tell.
	EventLayoutGet
)

// ApplyEvent returns the path of a client with FlushesPageCache after event. isDeclared is
// the option linux-sync of its current export rule.
func (d DataPath) ApplyEvent(event PathEvent, isDeclared bool) DataPath {
	usesPNFS := d != PathRelayed || event == EventLayoutGet || event == EventMount && isDeclared
	switch {
	case d == PathLacksSync:
		return d
	case !usesPNFS:
		return PathRelayed
	case isDeclared:
		return PathDirect
	}
	return PathWithdrawn
}
