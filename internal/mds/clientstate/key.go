// Package clientstate defines what the NFS state and the repair rules both know
// of a client: its durable key and its grace period. It performs no I/O.
package clientstate

import "time"

// Key identifies one client incarnation, that is, one pair of owner ID
// and verifier. It is durable: it stays the same across metadata server
// restarts, and it is never reused. The zero Key identifies no client.
type Key uint64

// The periods that apply where a configuration has none.
const (
	DefaultLeasePeriod = 90 * time.Second
	DefaultGracePeriod = 90 * time.Second
)

// Identity is a hash of what a client presents in EXCHANGE_ID. Unlike its Key, it outlasts a revocation. It changes when the client restarts.
type Identity uint64
