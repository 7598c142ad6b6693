package nfsserver

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/cachelease"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A kernel cannot take a smaller size during its own extension of the file, which can wait for a page beyond that size.
// A truncate therefore starts only once each mount with the file open holds its changes back, or has lost its lease.
// Every timeout here gives NFS4ERR_DELAY, so that the truncate starts again instead of overtaking a write.

// announcedTruncates holds a channel for each file with an announcement, which its end closes. A file has one at a
// time, so that no two truncates hold mounts for each other, and the mounts' own changes run between them.
type announcedTruncates struct {
	endByFile sync.Map
	// waitingByFile holds the announcement of a file while it waits for its clients.
	waitingByFile sync.Map
	runningTruncates
}

type announcement struct {
	version coherence.FileVersion
	clients []clientstate.Key
}

func (a *announcedTruncates) lockFile(ctx context.Context, file object.FileID) error {
	ctx, cancel := context.WithTimeout(ctx, coherence.PushTimeout)
	defer cancel()
	for ctx.Err() == nil {
		end, isLocked := a.endByFile.LoadOrStore(file, make(chan struct{}))
		if !isLocked {
			return nil
		}
		select {
		case <-end.(chan struct{}):
		case <-ctx.Done():
		}
	}
	return nfs4.ErrDelay
}

func (a *announcedTruncates) unlockFile(file object.FileID) {
	end, _ := a.endByFile.LoadAndDelete(file)
	close(end.(chan struct{}))
}

// findAnnouncement returns nil unless the compound has announced a truncate of file.
func (c *compound) findAnnouncement(file object.FileID) *announcement {
	if index := slices.IndexFunc(c.revealed.announcements, func(a announcement) bool { return a.version.File == file }); index >= 0 {
		return &c.revealed.announcements[index]
	}
	return nil
}

// announceTruncate precedes a change of the size. endChange follows that change, and endAnnouncements the compound, whatever the result.
func (c *compound) announceTruncate(ctx context.Context, file object.FileID) (endChange func(), _ error) {
	clients, endChange := c.announcedTruncates.beginTruncate(c.client, file, func() []clientstate.Key { return c.listPushReceivers(c.client, file) })
	return endChange, c.sendAnnouncement(ctx, file, clients)
}

func (c *compound) sendAnnouncement(ctx context.Context, file object.FileID, clients []clientstate.Key) error {
	if len(clients) == 0 || c.findAnnouncement(file) != nil {
		return nil
	}
	if err := c.announcedTruncates.lockFile(ctx, file); err != nil {
		return err
	}
	version := coherence.FileVersion{File: file, Kind: coherence.PushAnnouncement, TruncateID: c.leader.AllocateID()}
	c.revealed.announcements = append(c.revealed.announcements, announcement{version, clients})
	c.announcedTruncates.waitingByFile.Store(file, announcement{version, slices.Clone(clients)})
	defer c.announcedTruncates.waitingByFile.Delete(file)
	return repeatUntilApplied(ctx, func() cachelease.Outcome { return c.pusher.PushVersion(clients, version).AwaitOutcome() })
}

// isBlockingTruncate reports whether an announced truncate of file is waiting for the client, whose save holds the inode's lock.
// If the client's callbacks fail, the truncate waits only for the end of its lease.
func (c *compound) isBlockingTruncate(file object.FileID) bool {
	value, _ := c.announcedTruncates.waitingByFile.Load(file)
	waiting, _ := value.(announcement)
	askClient := func(version coherence.FileVersion) cachelease.Outcome {
		return c.pusher.PushVersion([]clientstate.Key{c.client}, version).AwaitOutcome()
	}
	return slices.Contains(waiting.clients, c.client) &&
		askClient(coherence.FileVersion{File: file, Kind: coherence.PushLockQuery}) == cachelease.Applied && askClient(waiting.version) == cachelease.Pending
}

// endAnnouncements releases the mounts that got no version of a truncate, because it has failed or they have closed the file.
func (c *compound) endAnnouncements() {
	for _, ended := range c.revealed.announcements {
		file := ended.version.File
		c.pusher.PushVersion(ended.clients, coherence.FileVersion{File: file, TruncateID: ended.version.TruncateID, StartOffset: math.MaxInt64}).AwaitOutcome()
		c.announcedTruncates.unlockFile(file)
	}
}
