// Package marks sets and ends the marks of package flushbarrier. It gathers the evidence
// for that package's decisions from the hosts, their opens and the mirrors, and stores the results.
//
// Every method that takes an entry needs it locked.
package marks

import (
	"context"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushrecords"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Sessions is what the Tracker needs to know about clients.
type Sessions interface {
	IsInGrace(clientstate.Key) bool
	HasClient(clientstate.Key) bool
	GetProfile(clientstate.Key) clientstate.Profile
	GetDataPath(clientstate.Key) clientstate.DataPath
}

// Opens is what the Tracker needs to know about open files. No entry may be locked during a call.
type Opens interface {
	HasWriteOpen(clientstate.Key, object.FileID) bool
	HasMappableOpen(clientstate.Key, object.FileID) bool
	HasHandedOverLocks(client clientstate.Key, file object.FileID, endTime time.Time) bool
}

// Config holds the dependencies of a Tracker.
type Config struct {
	Files     *filestate.Table
	Namespace *namespace.Namespace
	Sessions  Sessions
	Scheduler interface{ Schedule(*filestate.Entry) }
	Registry  *serverregistry.Registry
	Records   *flushrecords.Table
	Flushes   *flushquery.Querier
	// ProbeClient reports whether a client answers a callback about a file.
	ProbeClient func(clientstate.Key, object.FileID) bool
}

// Tracker holds the marks of one leadership term. It is safe for concurrent use.
type Tracker struct {
	Config
	filestate.Tasks
	ctx context.Context
	// hosts maps a clientstate.Key to its *host.
	hosts sync.Map
	// opens is valid once opensAttached is closed.
	opens         Opens
	opensAttached chan struct{}
}

// NewTracker returns a Tracker that ends no mark before AttachOpens. Its reviews end with ctx.
func NewTracker(ctx context.Context, config Config) *Tracker {
	return &Tracker{Config: config, Tasks: filestate.NewTasks(ctx, config.Files), ctx: ctx, opensAttached: make(chan struct{})}
}

// AttachOpens completes the Tracker.
func (t *Tracker) AttachOpens(opens Opens) {
	t.opens = opens
	close(t.opensAttached)
}
