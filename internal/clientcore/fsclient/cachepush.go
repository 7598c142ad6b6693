package fsclient

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// PushHandler updates another cache of an open file, such as the kernel's, after another client's change. It passes
// the version to File.ApplyPush. That client waits until the handler returns, or ctx ends. After an error, the push is repeated.
type PushHandler func(context.Context, coherence.FileVersion) error

// SetPushHandler makes all later opens ask for pushes. It requires Options.CachesDirectories.
func (c *Client) SetPushHandler(handler PushHandler) { c.cache.pushHandler.Store(&handler) }

// receivesPushes accepts a nil receiver.
func (m *metadataCache) receivesPushes() bool { return m != nil && m.pushHandler.Load() != nil }

// handlePushes answers CB_PUSH_VERSIONS.
func (m *metadataCache) handlePushes(versions []coherence.FileVersion) error {
	handler := m.pushHandler.Load()
	if handler == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(m.client.lifetime, coherence.PushTimeout)
	defer cancel()
	// An announcement blocks its file's updates until the next callback, so it must follow those of this one.
	for _, isAnnouncement := range []bool{false, true} {
		var updates errgroup.Group
		for _, version := range versions {
			if version.AnnouncesTruncate == isAnnouncement {
				updates.Go(func() error { return (*handler)(ctx, version) })
			}
		}
		if err := updates.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// ApplyPush makes GetKnownSize and GetRemoteChange at least as new as pushed. Only an unknown version needs a request.
func (f *File) ApplyPush(ctx context.Context, pushed coherence.FileVersion) error {
	s := f.state
	if pushed.Change == 0 {
		_, err := s.client.fetchAttributes(ctx, s.handle)
		return err
	}
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if pushed.Change > s.version.change {
		// A push can be of any age, so it does not replace a revalidation.
		validatedAt := s.validatedAt
		s.applyVersion(fileVersion{pushed.Change, pushed.Size, time.Unix(0, pushed.ModifyTime), time.Unix(0, pushed.ChangeTime)})
		s.validatedAt = validatedAt
	}
	return nil
}

// AwaitValidSize returns once GetKnownSize counts no unsaved write that another client's change may have superseded.
func (f *File) AwaitValidSize(ctx context.Context) error {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.awaitValidLog(ctx)
}

// HasUnsavedWrites reports whether this client has writes to the file that need a grant or a commit. It sends no request.
func (f *File) HasUnsavedWrites() bool {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.writes.log.GetRecordCount() > 0 || f.state.layouts.getFetch(nfs4.IOModeReadWrite).isActive
}
