// Package operator implements the operator API on the state of one leadership term.
package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/accounting"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/audit"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/exporttable"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layout"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/repair"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/snapshot"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/trash"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Backend implements admin.Backend. Like an NFS reply, every result waits until
// the state that it reveals is durable.
type Backend struct {
	MemberID         uint64
	NFSAddress       string
	CheckMirrorCount func(uint32) error
	Members          MemberChanges
	Store            *metastore.Store
	GetLatencies     func() map[string]latency.Snapshot
	Leader           *metastore.Leader
	Registry         *serverregistry.Registry
	Sessions         *session.Manager
	Namespace        *namespace.Namespace
	Files            *filestate.Table
	Repairs          *repair.Scheduler
	Layouts          *layout.Manager
	Usage            *accounting.Sampler
	Exports          *exporttable.Table
	Policies         *serverregistry.PolicyReplicator
	Key              clusterkey.Key
	Opens            *openstate.Table
	Trash            *trash.Collector
	Snapshots        *snapshot.Manager
	AuditLog         *audit.Log
	// DiscardClientCaches returns once no client reuses an earlier open.
	DiscardClientCaches func()
	// EncodeHistory is nil if this member records no history.
	EncodeHistory func() (json.RawMessage, error)
	// AwaitInvalidations returns once every mount sees the earlier changes of the namespace.
	AwaitInvalidations func()
	// RemoveClosedFile is that of the NFS server.
	RemoveClosedFile func(filePath string, expected namespace.FileVersion, defaultRetention time.Duration) error
	// IsMetadataFull receives the result of the reports in diskByMember.
	IsMetadataFull *atomic.Bool

	diskMutex    sync.Mutex
	diskByMember map[uint64]admin.MemberDisk
}

var _ admin.Backend = (*Backend)(nil)

// finishCall waits for durability and gives err its cause in the operator API.
func (b *Backend) finishCall(ctx context.Context, err error) error {
	if durabilityErr := b.Leader.WaitDurable(ctx); durabilityErr != nil {
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, durabilityErr)
	}
	for _, cause := range []error{syscall.ENOENT, syscall.ESTALE, syscall.ENOTDIR, serverregistry.ErrUnknownServer, session.ErrUnknownClient} {
		if errors.Is(err, cause) {
			return fmt.Errorf("%w: %w", admin.ErrNotFound, err)
		}
	}
	return err
}

// finishChange is finishCall for a change of files or directories, which a rollback must not undo unnoticed.
func (b *Backend) finishChange(ctx context.Context, err error) error {
	if err != nil {
		return b.finishCall(ctx, err)
	}
	if err := b.Registry.AwaitAcknowledgeable(ctx); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	return nil
}

// Announce implements admin.Backend.
func (b *Backend) Announce(_ context.Context, identity control.Identity) error {
	if err := b.Registry.Announce(identity); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	return nil
}

var policyByState = map[admin.ServerState]serverregistry.Policy{
	admin.ServerActive: serverregistry.PolicyActive, admin.ServerDraining: serverregistry.PolicyDraining, admin.ServerDead: serverregistry.PolicyDead,
	admin.ServerMaintenance: serverregistry.PolicyMaintenance,
}

// SetServerState implements admin.Backend.
func (b *Backend) SetServerState(ctx context.Context, serverName string, state admin.ServerState) error {
	if err := state.Validate(); err != nil {
		return err
	}
	err := b.Registry.SetPolicy(serverName, policyByState[state])
	if errors.Is(err, serverregistry.ErrServerOnline) {
		return fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	b.Registry.AwaitWitnessSelection(ctx)
	return b.finishCall(ctx, err)
}

// AcceptUnsavedWrites implements admin.Backend.
func (b *Backend) AcceptUnsavedWrites(ctx context.Context, path string) error {
	return b.finishCall(ctx, b.updateFileAt(path, func(entry *filestate.Entry) error {
		if !entry.File.AcceptRevokedWrites() {
			return fmt.Errorf("%w: no mirror of %q is withheld for unsaved writes", admin.ErrBadRequest, path)
		}
		return nil
	}))
}

// EvictClient implements admin.Backend.
func (b *Backend) EvictClient(ctx context.Context, clientName string) error {
	return b.finishCall(ctx, b.Sessions.EvictClient(clientName))
}

// updateFileAt runs update on the locked entry of the regular file at path.
func (b *Backend) updateFileAt(path string, update func(*filestate.Entry) error) error {
	inode, err := b.Namespace.ResolvePath(path)
	if err != nil {
		return fmt.Errorf("%q: %w", path, err)
	}
	if inode.Type != namespace.TypeRegular {
		return fmt.Errorf("%w: %q is not a regular file", admin.ErrBadRequest, path)
	}
	return b.updateContent(inode.ID, update)
}

// updateContent runs update on the locked entry of the regular file id. For one in a snapshot, that is the entry of its content.
func (b *Backend) updateContent(id object.FileID, update func(*filestate.Entry) error) error {
	content, err := b.Namespace.ResolveContent(id)
	if err != nil {
		return err
	}
	return b.Layouts.UpdateFile(content, update)
}

// MoveMirror implements admin.Backend.
func (b *Backend) MoveMirror(ctx context.Context, path, serverName string) error {
	return b.finishCall(ctx, b.updateFileAt(path, func(entry *filestate.Entry) error {
		for _, mirror := range entry.File.Mirrors {
			if b.Registry.GetView(mirror.Store).Name != serverName {
				continue
			}
			if !entry.File.Relocate(mirror.Store) {
				return fmt.Errorf("%w: no other data server can take the mirror of %q", admin.ErrBadRequest, path)
			}
			return nil
		}
		return fmt.Errorf("%w: %q has no mirror on data server %q", admin.ErrNotFound, path, serverName)
	}))
}
