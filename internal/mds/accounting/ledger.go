// Package accounting measures the load of each client and user of one leadership term.
package accounting

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

const (
	// SweepInterval separates the calls of Ledger.RemoveFormerClients.
	SweepInterval = 10 * time.Second
	// Further users are usage.Unattributed.
	maxAccountCount       = 1 << 17
	maxClientAccountCount = 1 << 10
)

// Clients is the part of the session manager that a Ledger uses.
type Clients interface {
	HasClient(clientstate.Key) bool
	GetOwnerID(clientstate.Key) string
	GetClientName(clientstate.Key) string
}

// Owner is the meaning of a usage.Account.
type Owner struct {
	ClientName string
	UID        uint32
}

// Ledger counts the operations of the metadata server, and knows the Owner of each account that has
// had one. That covers the requests to data servers, because they follow an OPEN or its reclaim.
// It is safe for concurrent use.
type Ledger struct {
	usage.Table
	clients      Clients
	clientByKey  sync.Map // clientstate.Key to *Client
	accountCount atomic.Int64
}

// Client holds the accounts of one client.
type Client struct {
	ledger        *Ledger
	name, ownerID string
	// accountByUID is replaced under mutex, never modified.
	accountByUID atomic.Pointer[map[uint32]usage.Account]
	mutex        sync.Mutex
	// isFormer means that a sweep has found the client without a lease.
	isFormer bool
}

// NewLedger returns an empty Ledger.
func NewLedger(clients Clients) *Ledger { return &Ledger{clients: clients} }

// GetClient returns the accounts of the client with key.
func (l *Ledger) GetClient(key clientstate.Key) *Client {
	value, found := l.clientByKey.Load(key)
	if !found {
		added := &Client{ledger: l, name: l.clients.GetClientName(key), ownerID: l.clients.GetOwnerID(key)}
		added.accountByUID.Store(&map[uint32]usage.Account{})
		value, _ = l.clientByKey.LoadOrStore(key, added)
	}
	return value.(*Client)
}

// HasSeveralUsers reports whether GetAccount was called with different user IDs.
func (c *Client) HasSeveralUsers() bool { return len(*c.accountByUID.Load()) > 1 }

// GetAccount returns the account of a user, and remembers its Owner.
func (c *Client) GetAccount(uid uint32) usage.Account {
	if account, found := (*c.accountByUID.Load())[uid]; found {
		return account
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	accounts := *c.accountByUID.Load()
	hasRoom := len(accounts) < maxClientAccountCount && c.ledger.accountCount.Load() < maxAccountCount
	if _, found := accounts[uid]; !found && hasRoom && !c.isFormer {
		accounts = maps.Clone(accounts)
		accounts[uid] = usage.ComputeAccount(c.ownerID, uid)
		c.accountByUID.Store(&accounts)
		c.ledger.accountCount.Add(1)
	}
	return accounts[uid]
}

// RemoveFormerClients forgets the clients that had no lease at the previous call either.
// The delay keeps the name of a short-lived client for the sample that has its requests.
func (l *Ledger) RemoveFormerClients() {
	for key, value := range l.clientByKey.Range {
		if l.clients.HasClient(key.(clientstate.Key)) {
			continue
		}
		c := value.(*Client)
		c.mutex.Lock()
		if c.isFormer {
			l.clientByKey.Delete(key)
			l.accountCount.Add(-int64(len(*c.accountByUID.Load())))
		}
		c.isFormer = true
		c.mutex.Unlock()
	}
}

// listOwners omits an account whose hash two owners share, so that neither gets the load of the other.
func (l *Ledger) listOwners() map[usage.Account]Owner {
	owners := make(map[usage.Account]Owner, l.accountCount.Load())
	var ambiguous []usage.Account
	for _, value := range l.clientByKey.Range {
		c := value.(*Client)
		for uid, account := range *c.accountByUID.Load() {
			owner := Owner{ClientName: c.name, UID: uid}
			if other, found := owners[account]; found && other != owner {
				ambiguous = append(ambiguous, account)
			}
			owners[account] = owner
		}
	}
	for _, account := range ambiguous {
		delete(owners, account)
	}
	return owners
}
