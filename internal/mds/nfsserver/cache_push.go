package nfsserver

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// plannedPush is a version that a compound has read. It is sent once the compound is durable, and with it the version.
type plannedPush struct {
	version coherence.FileVersion
	clients []clientstate.Key
	// isAwaited means that the reply confirms the change, and so must follow the push.
	isAwaited bool
}

func newFileVersion(inode *namespace.Inode) coherence.FileVersion {
	return coherence.FileVersion{File: inode.ID, Change: inode.Change, Size: inode.Size, ModifyTime: inode.ModifyTime, ChangeTime: inode.ChangeTime}
}

// savesContent reports whether the success of an operation confirms new data or a new size of the current file.
func (c *compound) savesContent(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.LayoutCommitArgs:
		return args.LastWriteOffset != nil
	case *nfs4.SetAttrArgs:
		return args.Attributes.Mask.Has(nfs4.AttrSize)
	case *nfs4.OpenArgs:
		return args.Attributes.Mask.Has(nfs4.AttrSize)
	case *nfs4.WriteArgs:
		return args.Stability != nfs4.Unstable || !c.profile.Has(clientstate.FlushesPageCache)
	case *nfs4.CommitArgs, *nfs4.AllocateArgs:
		return true
	}
	return false
}

// planPush follows each successful operation.
func (c *compound) planPush(arguments nfs4.Args) {
	var planned plannedPush
	if open, isOpen := arguments.(*nfs4.OpenArgs); isOpen && open.Claim == nfs4.ClaimPrevious && open.ShareAccess&nfs4.ShareAccessPush != 0 {
		planned.clients = []clientstate.Key{c.client}
	} else if c.savesContent(arguments) {
		planned.clients, planned.isAwaited = c.opens.ListOtherPushReceivers(c.client, c.current.file, openstate.ShareBoth), true
	}
	if len(planned.clients) == 0 {
		return
	}
	inode, err := c.view.GetInode(c.current.file)
	// A client that reclaims has missed only the changes of this term, which did not know its open.
	if err == nil && (planned.isAwaited || inode.ChangeTime > c.termStartTime.UnixNano()) {
		planned.version = newFileVersion(&inode)
		c.revealed.pushes = append(c.revealed.pushes, planned)
	}
}

// startPushes returns the channels whose closing must precede the reply.
func (c *compound) startPushes() (ends []<-chan struct{}) {
	for _, planned := range c.revealed.pushes {
		if file := planned.version.File; c.layouts.HasUnfinishedWrites(file) {
			// Only a GETATTR can tell the size, and it may wait for the flush to which this reply belongs.
			planned.version, planned.isAwaited = coherence.FileVersion{File: file}, false
		}
		if started := c.pusher.PushVersion(planned.clients, planned.version); planned.isAwaited {
			ends = append(ends, started...)
		}
	}
	return ends
}

func awaitPushes(ends []<-chan struct{}) {
	for _, end := range ends {
		<-end
	}
}

// announceTruncate lets the other mounts that write a file hold their next writes back. If the truncate fails, call cancel to release them.
func (c *compound) announceTruncate(file object.FileID) (cancel func()) {
	writers := c.opens.ListOtherPushReceivers(c.client, file, openstate.ShareWrite)
	awaitPushes(c.pusher.PushVersion(writers, coherence.FileVersion{File: file, AnnouncesTruncate: true}))
	return func() { c.pusher.PushVersion(writers, coherence.FileVersion{File: file}) }
}

// sendPushes is a cachelease.PushFunc. It withholds each version that a GETATTR of client would not reveal.
func (s *Server) sendPushes(ctx context.Context, client clientstate.Key, versions []coherence.FileVersion) error {
	for index, version := range versions {
		if s.layouts.CheckAttributeAccess(client, version.File) != nil || s.layouts.LimitSize(client, version.File, version.Size) != version.Size {
			versions[index] = coherence.FileVersion{File: version.File}
		}
	}
	return s.sessions.PushVersions(ctx, client, versions)
}
