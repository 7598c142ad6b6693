package serverregistry

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

const (
	// A slow sample adds slowSampleWeight to the score, and any other subtracts 1. The score therefore
	// rises if over a third of the samples are slow, as with packet loss, and stays near zero under noise.
	slowSampleWeight = 2
	// A link is slow from slowLinkScore until its score is zero again.
	slowLinkScore = 14
	maxLinkScore  = 20

	// Clients avoid a blocked server, so only a new attempt can show its recovery. Each failed one doubles the period.
	minBlockedPeriod = time.Minute
	maxBlockedPeriod = 32 * time.Minute
)

// linkState decides the admin.LinkFault of one server. It performs no I/O. See journal/gray-data-servers.md.
type linkState struct {
	score         int
	isSlow        bool
	blockedUntil  time.Time
	blockedPeriod time.Duration
}

func (l *linkState) recordSample(isSlow bool) {
	if isSlow {
		l.score = min(l.score+slowSampleWeight, maxLinkScore)
	} else {
		l.score = max(l.score-1, 0)
	}
	l.isSlow = l.score >= slowLinkScore || l.isSlow && l.score > 0
}

func (l *linkState) markBlocked(now time.Time) {
	if now.Sub(l.blockedUntil) > maxBlockedPeriod {
		l.blockedPeriod = 0
	}
	l.blockedPeriod = min(max(2*l.blockedPeriod, minBlockedPeriod), maxBlockedPeriod)
	l.blockedUntil = now.Add(l.blockedPeriod)
}

func (l *linkState) getFault(now time.Time) admin.LinkFault {
	switch {
	case now.Before(l.blockedUntil):
		return admin.LinkBlocked
	case l.isSlow:
		return admin.LinkSlow
	}
	return ""
}
