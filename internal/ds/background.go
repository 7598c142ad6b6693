package ds

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

const (
	announceInterval = 250 * time.Millisecond
	announceTimeout  = 5 * time.Second
	// probeTimeout is the time without a probe after which announcements resume.
	probeTimeout = time.Second

	// stateSaveInterval is also the longest time for which an idle DS does not measure its disk.
	stateSaveInterval = time.Second

	scrubStepBytes = 1 << 20
	// maxScrubDelay makes a small store finish a pass well within the scrub period.
	maxScrubDelay = time.Minute
	// A step that fails maxScrubAttemptCount times is skipped, so that every pass ends.
	maxScrubAttemptCount = 3

	repeatedWarningInterval = 30 * time.Second
)

// runAnnouncements calls Config.Announce while no MDS probes the DS.
func (c Config) runAnnouncements(ctx context.Context, getIdentity func() control.Identity) {
	if c.Announce == nil {
		return
	}
	warningLimit := rate.Sometimes{Interval: repeatedWarningInterval}
	for isRunning := true; isRunning; isRunning = contexttime.Sleep(ctx, announceInterval) {
		identity := getIdentity()
		if identity.IsProbed {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, announceTimeout)
		err := c.Announce(callContext, identity)
		cancel()
		if err != nil && ctx.Err() == nil {
			warningLimit.Do(func() { c.Logger.Warn("announcement to the metadata server failed", "error", err) })
		}
	}
}

// runStateSaves persists the history position and the scrub cursor. It also
// saves an unchanged state, so that a hung disk shows in the sync latency of an idle DS.
func (s *server) runStateSaves(ctx context.Context) {
	warningLimit := rate.Sometimes{Interval: repeatedWarningInterval}
	for contexttime.Sleep(ctx, stateSaveInterval) {
		// Until its admission a DS must not advance its sequence number, which
		// could otherwise catch up with one that a rollback has lost.
		if !s.admission.isAdmitted() {
			continue
		}
		if err := s.state.saveState(); err != nil {
			warningLimit.Do(func() { s.config.Logger.Warn("background save failed", "error", err) })
		}
	}
}

// runScrub checks the stored blocks at an even rate. The store marks damaged blocks, and probes report their objects.
func (s *server) runScrub(ctx context.Context) {
	warningLimit := rate.Sometimes{Interval: repeatedWarningInterval}
	// passBytes is the most that the store has held in this pass, so deletions behind the cursor do not slow the rest.
	var passBytes uint64
	failureCount := 0
	for stepBytes, stepTime := uint64(scrubStepBytes), time.Now(); ; {
		passBytes = max(passBytes, s.store.GetStatistics().LiveBytes)
		if !contexttime.Sleep(ctx, s.computeScrubDelay(stepBytes, passBytes)-time.Since(stepTime)) || ctx.Err() != nil {
			return
		}
		if stepTime = time.Now(); !s.admission.isAdmitted() {
			continue
		}
		cursor, bytesRead, err := s.store.Scrub(s.state.getCurrentState().scrubCursor, scrubStepBytes)
		if err != nil {
			warningLimit.Do(func() { s.config.Logger.Warn("scrub failed", "error", err) })
			if failureCount++; failureCount < maxScrubAttemptCount {
				continue
			}
		}
		s.state.changeState(func(state *serviceState) { state.scrubCursor = cursor })
		stepBytes, failureCount = max(bytesRead, scrubStepBytes), 0
		if cursor == (objectstore.ScrubCursor{}) {
			passBytes = 0
		}
	}
}

// computeScrubDelay spreads passBytes over half of Config.ScrubPeriod,
// because a block that is written during one pass may wait for the end of the next.
func (s *server) computeScrubDelay(stepBytes, passBytes uint64) time.Duration {
	fraction := float64(stepBytes) / float64(max(passBytes, stepBytes))
	return min(time.Duration(fraction*float64(s.config.ScrubPeriod/2)), maxScrubDelay)
}

// isProbed reports whether a probe has been accepted within probeTimeout.
func (s *server) isProbed() bool {
	probeTime := s.lastProbeTime.Load()
	return probeTime != nil && time.Since(*probeTime) < probeTimeout
}
