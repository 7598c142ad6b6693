package admin

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/usergroups"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const getUsagePath = "/v1/get-usage"

// bytesPerOperation is the amount of data that ranks like one operation.
const bytesPerOperation = 64 << 10

// Usage is the load of about one second by client and by user, each with the busiest first.
type Usage struct {
	// Clients includes the idle ones.
	Clients []ClientUsage `json:"clients"`
	Users   []UserUsage   `json:"users"`
	// Unattributed is the load whose client is unknown, such as the reads of mirrorfs verify.
	Unattributed Load `json:"unattributed"`
	// MissingServerCount is the number of online data servers whose load is not included.
	MissingServerCount int `json:"missing_server_count"`
	// Locks lists some of the LockCount locks, first those of the files with the most waiters.
	Locks     []Lock `json:"locks"`
	LockCount int    `json:"lock_count"`
}

// Load describes requests as the servers saw them, so a write counts once for each mirror.
type Load struct {
	OperationsPerSecond   float64  `json:"operations_per_second"`
	ReadBytesPerSecond    float64  `json:"read_bytes_per_second"`
	WrittenBytesPerSecond float64  `json:"written_bytes_per_second"`
	Metadata              Requests `json:"metadata"`
	Data                  Requests `json:"data"`
}

// ComputeWeight returns the value by which loads are ranked.
func ComputeWeight(operationsPerSecond, bytesPerSecond float64) float64 {
	return operationsPerSecond + bytesPerSecond/bytesPerOperation
}

// GetBytesPerSecond sums reads and writes.
func (l Load) GetBytesPerSecond() float64 { return l.ReadBytesPerSecond + l.WrittenBytesPerSecond }

// GetWeight returns the ComputeWeight of l.
func (l Load) GetWeight() float64 { return ComputeWeight(l.OperationsPerSecond, l.GetBytesPerSecond()) }

// Requests is the part of a Load on one kind of server.
type Requests struct {
	OperationsPerSecond float64 `json:"operations_per_second"`
	MeanLatencyMS       float64 `json:"mean_latency_ms"`
	MaxLatencyMS        float64 `json:"max_latency_ms"`
}

// User is a user ID with its name, if the caller's host has one.
type User struct {
	UID  uint32 `json:"uid"`
	Name string `json:"name,omitempty"`
}

// ClientUsage describes one client.
type ClientUsage struct {
	Name string `json:"name"`
	// Address is empty if the client has ended.
	Address string `json:"address"`
	// BusiestUser is nil if the client is idle.
	BusiestUser *User `json:"busiest_user"`
	LockCount   int   `json:"lock_count"`
	Load
}

// UserUsage describes one user on all clients.
type UserUsage struct {
	User
	ClientCount   int    `json:"client_count"`
	BusiestClient string `json:"busiest_client"`
	Load
}

// Lock is a byte-range lock.
type Lock struct {
	File object.FileID `json:"file_id"`
	// Path is empty if the file has no name.
	Path        string `json:"path"`
	Client      string `json:"client"`
	User        User   `json:"user"`
	IsExclusive bool   `json:"exclusive"`
	Offset      uint64 `json:"offset"`
	// Length is 0 if the lock extends to the end of the file.
	Length      uint64 `json:"length"`
	WaiterCount int    `json:"waiter_count"`
}

// GetUsage implements Backend, and adds the names of the users.
func (c *Client) GetUsage(ctx context.Context) (Usage, error) {
	var usage Usage
	err := c.call(ctx, getUsagePath, request{}, &usage)
	usage.addUserNames()
	return usage, err
}

// NewUserNamer returns a function that sets the name that a user has on this host. It looks each one up once.
func NewUserNamer() func(*User) {
	nameByUID := map[uint32]string{}
	return func(target *User) {
		if _, found := nameByUID[target.UID]; !found {
			nameByUID[target.UID] = usergroups.LookUpName(target.UID)
		}
		target.Name = nameByUID[target.UID]
	}
}

func (u *Usage) addUserNames() {
	addName := NewUserNamer()
	for index := range u.Users {
		addName(&u.Users[index].User)
	}
	for index := range u.Locks {
		addName(&u.Locks[index].User)
	}
	for _, client := range u.Clients {
		if client.BusiestUser != nil {
			addName(client.BusiestUser)
		}
	}
}
