package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ExplainFile implements admin.Backend.
func (b *Backend) ExplainFile(ctx context.Context, path string) (explanation admin.Explanation, err error) {
	var holder clientstate.Key
	err = b.updateFileAt(path, func(entry *filestate.Entry) error {
		file := entry.File
		// The scan of a dead or rolled-back server may not have reached the file yet.
		file.ObserveServers()
		inode, err := b.Namespace.GetInode(file.ID)
		explanation = admin.Explanation{File: file.ID, Size: inode.Size, State: b.describeState(entry)}
		holder = file.Intent.Client
		if file.Evidence != 0 {
			explanation.Evidence = strings.Split(file.Evidence.String(), ", ")
		}
		for index, mirror := range file.ListObjects() {
			role := describeRole(&mirror)
			if index >= len(file.Mirrors) {
				role = "extra, " + role
			}
			explanation.Mirrors = append(explanation.Mirrors, admin.Mirror{
				ServerName: b.Registry.GetView(mirror.Store).Name, Object: file.Locate(&mirror).Object, Role: role,
				IsOffline: b.Registry.GetServer(mirror.Store).State != recovery.ServerUp,
			})
		}
		for _, event := range file.History {
			explanation.History = append(explanation.History, admin.HistoryEvent{
				Time: time.Unix(0, event.UnixNanoseconds), Kind: event.Kind.String(), Detail: b.describeEvent(event),
			})
		}
		return err
	})
	if holder != 0 {
		explanation.IntentHolder = b.getClientName(holder)
	}
	return explanation, b.finishCall(ctx, err)
}

func (b *Backend) describeState(entry *filestate.Entry) string {
	isOnline := func(mirror recovery.Mirror) bool {
		return b.Registry.GetServer(mirror.Store).State == recovery.ServerUp
	}
	switch file := entry.File; {
	case file.Evidence != 0 && len(file.Mirrors) > 0 && !slices.ContainsFunc(file.ListObjects(), isOnline):
		return "unavailable"
	case file.Evidence != 0:
		return "repairing"
	case file.HasIntent():
		return "intent"
	case file.IsUnverified:
		return "unverified"
	case b.Layouts.FlushRecords.HasLoss(file.ID):
		return "incomplete"
	case len(entry.Barrier.Marks) > 0:
		return "awaiting flush"
	case len(file.Mirrors) > 0 && file.CountAvailableCopies() == 0:
		return "unavailable"
	case file.CountAvailableCopies() < len(file.Mirrors):
		return "degraded"
	}
	return "clean"
}

func describeRole(mirror *recovery.Mirror) string {
	switch {
	case mirror.Coverage == recovery.CoverageLost:
		return "lost"
	case mirror.Coverage == recovery.CoverageEmpty:
		return "target"
	case mirror.Coverage == recovery.CoverageCandidate:
		return "candidate"
	case mirror.Until != 0:
		return "replaced"
	case mirror.Coverage == recovery.CoveragePartial:
		return "partial"
	}
	return "complete"
}

func (b *Backend) describeEvent(event recovery.Event) string {
	server := b.Registry.GetView(event.Store).Name
	switch event.Kind {
	case recovery.EventEvidence:
		if event.Store == 0 {
			return recovery.Evidence(event.Value).String()
		}
		return fmt.Sprintf("%v on %s", recovery.Evidence(event.Value), server)
	case recovery.EventFence:
		return fmt.Sprintf("%s at epoch %x", server, event.Value)
	case recovery.EventRelease:
		return "the write intent ended"
	case recovery.EventSource:
		return server
	case recovery.EventCopy:
		return fmt.Sprintf("%d bytes to %s", event.Value, server)
	case recovery.EventAccept:
		return "unsaved writes on " + server
	case recovery.EventResume:
		return "a writer continued between two pauses"
	}
	return fmt.Sprintf("all mirrors hold the same %d bytes", event.Value)
}

// GetMirrors implements admin.Backend. It lists the mirrors that hold all saved data.
func (b *Backend) GetMirrors(ctx context.Context, id object.FileID) (set admin.MirrorSet, err error) {
	err = b.updateContent(id, func(entry *filestate.Entry) error {
		file := entry.File
		file.ObserveServers()
		inode, err := b.Namespace.GetInode(file.ID)
		set = admin.MirrorSet{Size: inode.Size, RequiredMirrorCount: file.MirrorCount, IsVerified: file.IsVerified()}
		hasCompleteMirror := slices.ContainsFunc(file.Mirrors, func(mirror recovery.Mirror) bool { return mirror.IsComplete() })
		for index, mirror := range file.ListObjects() {
			// An empty set would describe a file that was never written.
			if !mirror.IsComplete() && hasCompleteMirror {
				continue
			}
			view, location := b.Registry.GetView(mirror.Store), file.Locate(&mirror)
			handle := admin.MirrorHandle{
				ServerName: view.Name, FailureDomain: view.FailureDomain, NFSAddress: view.NFSAddress,
				Object: location.Object, IsExtra: index >= len(file.Mirrors),
			}
			if view.State == recovery.ServerUp && mirror.IsComplete() {
				handle.Handle = b.Layouts.SignHandle(location, b.Registry.AllocateEpoch(), filehandle.AccessRead)
			} else if mirror.IsComplete() && !view.RefusesConnections {
				handle.IsStalled = view.State == recovery.ServerConnecting || view.State == recovery.ServerDown && time.Since(view.DownTime) < admin.MaxStallDuration
			}
			set.Mirrors = append(set.Mirrors, handle)
		}
		return err
	})
	// An empty file in a snapshot lacks no byte, even if it has no content file.
	if errors.Is(err, syscall.EIO) && namespace.IsInSnapshot(id) {
		if inode, inodeErr := b.Namespace.GetInode(id); inodeErr == nil && inode.Size == 0 {
			set, err = admin.MirrorSet{RequiredMirrorCount: inode.MirrorCount, IsVerified: true}, nil
		}
	}
	return set, b.finishCall(ctx, err)
}
