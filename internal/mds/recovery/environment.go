package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ServerState is the reachability of a data server.
type ServerState uint32

const (
	// ServerConnecting means that the first contact of this term is in progress.
	ServerConnecting ServerState = iota
	// ServerUp means that the server is admitted and answers probes.
	ServerUp
	// ServerDown means that the server is unreachable. Idle files wait for it.
	ServerDown
	// ServerDead means that the server is not expected back. Its files are re-mirrored.
	ServerDead
)

func (s ServerState) String() string { return [...]string{"connecting", "up", "down", "dead"}[s] }

// Server is what recovery knows about one data server.
type Server struct {
	State ServerState
	// FailureDomain is empty for a server that shares it with no other.
	FailureDomain string
	// Boot is the run that was admitted last, and PreviousBoot the one that was admitted before it.
	Boot, PreviousBoot object.BootID
	// RollbackEpoch is when the store was last found to have lost durable writes.
	RollbackEpoch object.Epoch
	IsFull        bool
	IsSlow        bool
	IsDraining    bool
	// IsAbandoned means that the server is dead because the operator said so or its disk
	// was replaced. A mere timeout is no reason to fail the I/O that waits for it.
	IsAbandoned bool
	// FreeBytes is zero if it is unknown. Its changes do not count for GetRegistryVersion.
	FreeBytes uint64
}

func (s Server) isWritable() bool { return s.State == ServerUp && !s.IsFull }

// Placement constrains the choice of a server for a new mirror.
type Placement struct {
	// Peers hold the file's other retained mirrors. Their failure domains are excluded.
	Peers []object.StoreID
	// Excluded servers are not chosen.
	Excluded []object.StoreID
	// Length is the file's length. A server with that much free space is preferred.
	Length uint64
	// RequiredBytes is the free space without which a copy cannot finish. It excludes holes.
	RequiredBytes uint64
	File          object.FileID
	// Origin, unless it is zero, selects the same server for all clones of one file, so that they share blocks there too.
	Origin object.FileID
	// ReservedBytes of the chosen server are kept from other files until the repair of File completes or stalls.
	ReservedBytes uint64
	// SharedBytesByStore has the data of a clone that a server already stores for other members of its family.
	SharedBytesByStore map[object.StoreID]uint64
}

// SubtractSharedBytes returns what remains of RequiredBytes or ReservedBytes on store.
func (p Placement) SubtractSharedBytes(byteCount uint64, store object.StoreID) uint64 {
	return byteCount - min(byteCount, addStoreOverhead(p.SharedBytesByStore[store]))
}

// Environment is a File's view of the clock and of the data servers. No method blocks.
type Environment interface {
	Now() time.Time
	// AllocateEpoch returns an epoch above every earlier one, those of earlier terms included.
	AllocateEpoch() object.Epoch
	GetServer(object.StoreID) Server
	// IsRunConfirmed reports whether a store is known to have every write that the finished run boot, or a later one, acknowledged to Linux hosts.
	IsRunConfirmed(store object.StoreID, boot object.BootID) bool
	// GetSavedSequence returns a sequence number of store that covers all its receipts and Linux flushes so far, or zero.
	GetSavedSequence(store object.StoreID) uint64
	// GetClockSample returns nil only if the server has not been up in this term.
	GetClockSample(object.StoreID) *ClockSample
	// GetLeaseEnd returns the end of every object.Lease that covers a read handle for the server. It advances only while the server is up.
	GetLeaseEnd(object.StoreID) time.Time
	// ChooseServer returns a writable server that is not draining, if there is one.
	ChooseServer(Placement) (object.StoreID, bool)
	ListStores() []object.StoreID
	// RequestSpace reports whether deletions can end shortage, so that its writer should wait.
	RequestSpace(Shortage) bool
	// GetRegistryVersion returns a number that grows whenever a Server changes.
	GetRegistryVersion() uint64
}

// Timing holds the durations that recovery uses.
type Timing struct {
	// RecallTimeout is how long a writer has to return a recalled layout.
	RecallTimeout time.Duration
	// MinimumHold is how long a writer keeps a layout that another client waits for.
	MinimumHold time.Duration
	// VerificationDelay postpones verification, which a quick reopen or delete makes unnecessary.
	VerificationDelay time.Duration
	// PauseBudget limits the copying that a waiting writer sits through.
	PauseBudget time.Duration
	// WriteInterval is how long a writer runs between two pauses of one repair.
	WriteInterval time.Duration
	// ReservationTimeout is how long other requests wait for an interrupted writer to ask for its grant.
	ReservationTimeout time.Duration
	// RetryDelay follows a failed fence or copy.
	RetryDelay time.Duration
	// GetPausedDuration returns how long the server's process has been paused in all. It must not block.
	GetPausedDuration func() time.Duration
	// IsInGrace reports whether a client may still reclaim. It must not block.
	IsInGrace func(clientstate.Key) bool
	// IsForwarded reports whether another server relays a client's callbacks. It must not block.
	IsForwarded func(clientstate.Key) bool
	// GetReplyDelayTime returns when the server last withheld a reply from a client, or zero. It must not block.
	GetReplyDelayTime func(clientstate.Key) time.Time
	// GetReceiveTime returns when the latest message of a client arrived, or zero. It must not block.
	GetReceiveTime func(clientstate.Key) time.Time
	// RecordLateHandover records that a client has returned a recalled layout or taken a reserved grant, of any
	// file, after the timeout for that. GetLateHandoverTime returns the latest such time, or zero. Neither may block.
	RecordLateHandover  func(clientstate.Key)
	GetLateHandoverTime func(clientstate.Key) time.Time
}

// DefaultTiming is the Timing of a production cluster.
var DefaultTiming = Timing{
	RecallTimeout:      5 * time.Second,
	MinimumHold:        2 * time.Millisecond,
	VerificationDelay:  200 * time.Millisecond,
	PauseBudget:        400 * time.Millisecond,
	WriteInterval:      time.Second,
	ReservationTimeout: 3 * time.Second,
	RetryDelay:         50 * time.Millisecond,
	GetPausedDuration:  func() time.Duration { return 0 },
	IsInGrace:          func(clientstate.Key) bool { return false },
	IsForwarded:        func(clientstate.Key) bool { return false },
	GetReplyDelayTime:  func(clientstate.Key) time.Time { return time.Time{} },
	GetReceiveTime:     func(clientstate.Key) time.Time { return time.Time{} },

	RecordLateHandover:  func(clientstate.Key) {},
	GetLateHandoverTime: func(clientstate.Key) time.Time { return time.Time{} },
}
