package metastore

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replicatedMemberCount is the size of a cluster that has more than one member.
const replicatedMemberCount = 3

// Config describes one member.
type Config struct {
	// Directory holds the member's files. Open creates it if it is absent.
	Directory string
	// MemberID identifies this member in Peers. With one member, 0 means 1.
	MemberID uint64
	// Peers maps the IDs of all members, this one included, to their Raft addresses. It has three
	// entries, or at most one for a one-member cluster. Only Leader.SetMembers changes the IDs.
	Peers map[uint64]string
	// Listener accepts connections from the other members, and may be nil with one member. The
	// Store closes it, also when Open fails.
	Listener net.Listener
	// ServerTLS and ClientTLS must authenticate both ends. Three members require them.
	ServerTLS, ClientTLS *tls.Config
	// CallWitness reaches the servers that Leader.SetWitnesses has named. If it is nil, as
	// for a tool that serves no client, the store ignores them and trusts its disk.
	CallWitness WitnessCall
	// CountReachableServers probes the addresses of a HandoverOffer. If it is nil, the member accepts no offer.
	CountReachableServers func(ctx context.Context, addresses []string) int
	// LoadTerms returns the records, in order, that each Leader has stored with its first batch. It may be nil.
	LoadTerms func(PrefixScan) ([]TermRecord, error)
	// LogSpace limits the log from Open on. It may be nil.
	LogSpace *LogSpace
	// CacheBytes is the size of the block cache; 0 means 768 MiB.
	CacheBytes int64
	// FileSystem holds Directory; nil means that of the operating system.
	FileSystem vfs.FS
	// Logger may be nil.
	Logger *slog.Logger

	tuning tuning
	// membership is the stored one at Open.
	membership Membership
	// isDirectoryCopy means that at Open, the files were a copy that had never been proved current.
	isDirectoryCopy bool
}

// tuning holds the dependencies and limits that only tests change. A zero field is the default.
type tuning struct {
	dial func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error)
	// segmentBytes is the size of a log segment.
	segmentBytes int
	// retainedSegmentCount is how many segments a three-member log keeps for absent followers.
	retainedSegmentCount int
	// checkpointCost is the cost of the entries that are applied between two Pebble flushes.
	checkpointCost int64
	// stallTimeout is how long a log write may take before the member stops communicating.
	stallTimeout time.Duration
	readCPUTime  func() time.Duration
}

func (c *Config) applyDefaults() {
	if len(c.Peers) == 0 {
		c.MemberID = cmp.Or(c.MemberID, 1)
		c.Peers = map[uint64]string{c.MemberID: ""}
	}
	c.CacheBytes = cmp.Or(c.CacheBytes, 768<<20)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.FileSystem == nil {
		c.FileSystem = vfs.Default
	}
	if c.tuning.dial == nil {
		c.tuning.dial = func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}
	}
	if c.tuning.readCPUTime == nil {
		c.tuning.readCPUTime = readCPUTimePerCore
	}
	c.tuning.segmentBytes = cmp.Or(c.tuning.segmentBytes, 4<<20)
	c.tuning.retainedSegmentCount = cmp.Or(c.tuning.retainedSegmentCount, 64)
	c.tuning.checkpointCost = cmp.Or(c.tuning.checkpointCost, 8<<20)
	c.tuning.stallTimeout = cmp.Or(c.tuning.stallTimeout, 5*time.Second)
}

func (c *Config) validate() error {
	memberIDs := c.getMemberIDs()
	switch {
	case c.Directory == "":
		return fmt.Errorf("directory of member %d is not set", c.MemberID)
	case len(memberIDs) != 1 && len(memberIDs) != replicatedMemberCount:
		return fmt.Errorf("member count is %d, expected 1 or %d", len(memberIDs), replicatedMemberCount)
	case memberIDs[0] == 0 || memberIDs[len(memberIDs)-1] >= 1<<63:
		return fmt.Errorf("member IDs %v must be between 1 and 2^63-1", memberIDs)
	case !slices.Contains(memberIDs, c.MemberID):
		return fmt.Errorf("member ID %d is not one of %v", c.MemberID, memberIDs)
	case c.isReplicated() && (c.Listener == nil || c.ServerTLS == nil || c.ClientTLS == nil):
		return fmt.Errorf("member count %d requires Listener, ServerTLS and ClientTLS", len(memberIDs))
	}
	return nil
}

func (c *Config) isReplicated() bool { return len(c.Peers) > 1 }

func (c *Config) getMemberIDs() []uint64 { return slices.Sorted(maps.Keys(c.Peers)) }

// identity names a member and its cluster's members. Unused elements of MemberIDs are 0.
type identity struct {
	MemberID  uint64
	MemberIDs [replicatedMemberCount]uint64
}

func (c *Config) getIdentity() identity {
	result := identity{MemberID: c.MemberID}
	copy(result.MemberIDs[:], c.getMemberIDs())
	return result
}

func (i identity) String() string {
	memberIDs := slices.DeleteFunc(i.MemberIDs[:], func(id uint64) bool { return id == 0 })
	return fmt.Sprintf("member %d of %v", i.MemberID, memberIDs)
}
