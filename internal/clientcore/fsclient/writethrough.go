package fsclient

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// A mount finds the stores to a mapping by a comparison with the page's earlier content. If that lacked another host's write which had
// returned, a store of the earlier value would be invisible, and the write would undo it. So beside such a mount, overwrites are not buffered.

const (
	// writeThroughDuration bounds the use of a layout with nfs4.FlexFilesWriteThrough, because the other host may have closed the file.
	writeThroughDuration = time.Second
	cycleCheckInterval   = time.Millisecond
)

// PublishOverwrites follows a write. If that was such an overwrite, it returns once the other hosts' kernels have it, or once isBlockingOthers
// reports that they may be waiting for the caller. Only a client with a KernelCache calls it itself. The next sync or close reports a failure.
func (f *File) PublishOverwrites(ctx context.Context, isBlockingOthers func() bool) {
	s := f.state
	count := s.writes.overwriteCount.Load()
	if count == s.writes.publishedCount.Load() || f.saveWrites(ctx) != nil {
		return
	}
	s.releaseWriteThroughLayout()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for contexttime.Sleep(ctx, cycleCheckInterval) {
			if isBlockingOthers() {
				return
			}
		}
	}()
	_ = s.awaitPushes(ctx) // After an error, the next sync or close waits again.
	s.writes.publishedCount.Store(count)
}

// releaseWriteThroughLayout returns an idle layout after writeThroughDuration. The mutex must not be held.
func (s *fileState) releaseWriteThroughLayout() {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if held := s.layouts.write; held != nil && !held.writeThroughEnd.IsZero() && time.Now().After(held.writeThroughEnd) && s.writes.log.GetRecordCount() == 0 && !s.defersRecall() {
		s.beginRelease(drainTimeout)
	}
}
