package nfsserver

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/cachelease"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A Linux host with a layout tells only the data servers of a write or an fdatasync. They acknowledge it once
// this server has recorded their sequence number, so that record waits for the push. It does not name the file.

const reclaimPollInterval = 10 * time.Millisecond

// noClient excludes no client from a list of the others.
const noClient clientstate.Key = 0

// recordFollowedFile follows an OPEN of the current file. It adds one that a mount and a Linux writer may share to followedFiles.
func (c *compound) recordFollowedFile(open *nfs4.OpenArgs) {
	file := c.current.file
	var isFollowed bool
	if open.ShareAccess&nfs4.ShareAccessPush != 0 {
		// Linux can go on writing before it notices a restart.
		isFollowed = open.Claim == nfs4.ClaimPrevious || c.mayHaveLinuxWriter(file)
	} else if c.profile.Has(clientstate.FlushesPageCache) && open.ShareAccess&nfs4.ShareAccessWrite != 0 {
		isFollowed = len(c.listPushReceivers(c.client, file)) > 0
	}
	if isFollowed {
		// A new value keeps a concurrent PushLinuxFlushes from removing the file.
		c.followedFiles.Store(file, new(byte))
	}
}

func (s *Server) mayHaveLinuxWriter(file object.FileID) bool {
	isLinux := func(writer clientstate.Key) bool {
		return s.sessions.GetProfile(writer).Has(clientstate.FlushesPageCache)
	}
	return slices.ContainsFunc(s.opens.ListOtherWriters(noClient, file), isLinux) || s.layouts.HasUnfinishedWrites(file)
}

// PushLinuxFlushes precedes the acknowledgment of the flushes on one store. mayBeFlushed selects the files that Linux can write there.
func (s *Server) PushLinuxFlushes(ctx context.Context, mayBeFlushed func(object.FileID) bool) {
	// Any flush can belong to a file that a mount has yet to reclaim.
	for s.hasInheritedPushLease() {
		if !contexttime.Sleep(ctx, reclaimPollInterval) {
			return
		}
	}
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for key, value := range s.followedFiles.Range {
		file := key.(object.FileID)
		clients := s.listPushReceivers(noClient, file)
		if len(clients) == 0 || !s.mayHaveLinuxWriter(file) {
			s.followedFiles.CompareAndDelete(key, value)
		} else if mayBeFlushed(file) {
			pushes.Go(func() { s.pushUnknownVersion(ctx, clients, file) })
		}
	}
}

func (s *Server) pushUnknownVersion(ctx context.Context, clients []clientstate.Key, file object.FileID) {
	next := coherence.FileVersion{File: file, EndOffset: math.MaxInt64}
	push := func() cachelease.Outcome {
		defer func() { next.Kind, next.Change = coherence.PushGrantConfirmation, math.MaxUint64 }()
		return s.pusher.PushVersion(clients, next).AwaitOutcome()
	}
	for repeatUntilApplied(ctx, push) != nil && ctx.Err() == nil {
		s.logger.Debug("a flush is waiting for a push", "file", file)
	}
}
