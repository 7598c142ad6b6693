package ds

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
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

	repeatedWarningInterval = 30 * time.Second
)

// runAnnouncements calls Config.Announce while no MDS probes the DS.
func (s *server) runAnnouncements(ctx context.Context) {
	if s.config.Announce == nil {
		return
	}
	warningLimit := rate.Sometimes{Interval: repeatedWarningInterval}
	for isRunning := true; isRunning; isRunning = contexttime.Sleep(ctx, announceInterval) {
		if s.isProbed() {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, announceTimeout)
		err := s.config.Announce(callContext, s.getIdentity())
		cancel()
		if err != nil && ctx.Err() == nil {
			warningLimit.Do(func() { s.config.Logger.Warn("announcement to the metadata server failed", "error", err) })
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

// runScrub checks the stored blocks, evenly over Config.ScrubPeriod. The store
// marks damaged blocks, and probes report their objects.
func (s *server) runScrub(ctx context.Context) {
	warningLimit := rate.Sometimes{Interval: repeatedWarningInterval}
	for stepBytes := uint64(scrubStepBytes); contexttime.Sleep(ctx, s.computeScrubDelay(stepBytes)); {
		if !s.admission.isAdmitted() {
			continue
		}
		cursor, bytesRead, err := s.store.Scrub(s.state.getCurrentState().scrubCursor, scrubStepBytes)
		if err != nil {
			warningLimit.Do(func() { s.config.Logger.Warn("scrub failed", "error", err) })
			continue
		}
		s.state.changeState(func(state *serviceState) { state.scrubCursor = cursor })
		stepBytes = max(bytesRead, scrubStepBytes)
	}
}

func (s *server) computeScrubDelay(stepBytes uint64) time.Duration {
	fraction := float64(stepBytes) / float64(max(s.store.GetStatistics().LiveBytes, stepBytes))
	return min(time.Duration(fraction*float64(s.config.ScrubPeriod)), maxScrubDelay)
}

// isProbed reports whether a probe has been accepted within probeTimeout.
func (s *server) isProbed() bool {
	probeTime := s.lastProbeTime.Load()
	return probeTime != nil && time.Since(*probeTime) < probeTimeout
}
