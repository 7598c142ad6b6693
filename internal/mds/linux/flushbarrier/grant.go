package flushbarrier

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// A recall waits up to idleTimeout for an idle writer, and then up to maxRecallDeferral for the end of a flush.
	idleTimeout = 10 * time.Second
	// maxRecallDeferral is the longest time for which a flush delays a recall.
	maxRecallDeferral = 30 * time.Second
	// maxStatisticsCount is the number of mirrors that Linux describes in one LAYOUTRETURN.
	maxStatisticsCount = 4
)

// Grant is a write layout of a Linux host.
type Grant struct {
	Epoch     object.Epoch
	Locations []recovery.Location
	Time      time.Time
	Policy    object.FlushPolicy
	// IsForFlush means that the host asked with pages to write, not in an OPEN.
	IsForFlush bool
	// IsRepeated means that the host has got the grant twice. The second reply
	// replaces the first, which cancels the writes under it as a recall does.
	IsRepeated bool
	// NeedsReservation means that the mirrors store no growth that the file's quota has not admitted.
	NeedsReservation bool
	// HasFilledQuota means that the file has grown to its quota's limit under the grant.
	HasFilledQuota bool
	// InheritedSizeLimit is the part of the file's reservation that covers the uncommitted writes of earlier grants.
	InheritedSizeLimit uint64
	// SettledSize is a size below which the mirrors have no pending hole.
	SettledSize uint64
	// failureTime is when a mirror was first seen to have failed a write.
	failureTime time.Time
	// deferralStart is when a recall was first needed.
	deferralStart time.Time
}

// NeedsServerWrites reports whether the host's further writes should go to the metadata server, because only it can give their error.
func (g *Grant) NeedsServerWrites() bool { return g.HasFilledQuota || g.Policy == object.FailAllWrites }

// IsRecallDue reports whether a needed recall should be sent now. It waits for an
// idle writer, because an interrupted flush delays the file for much longer.
func (g *Grant) IsRecallDue(now time.Time, mirrors Mirrors) bool {
	if g.deferralStart.IsZero() {
		g.deferralStart = now
	}
	if g.failureTime.IsZero() && mirrors.hasFailedWrite() {
		g.failureTime = now
	}
	// A recall cancels the requests whose replies the host has not read yet.
	hasReceivedFailure := !g.failureTime.IsZero() && now.Sub(g.failureTime) >= idlePeriod
	switch deferral := now.Sub(g.deferralStart); {
	case deferral >= maxRecallDeferral || hasReceivedFailure:
		return true
	case deferral >= idleTimeout:
		return !mirrors.HasUnfinishedFlush()
	}
	isFlushStarting := g.IsForFlush && mirrors.countWrites() == 0
	return mirrors.isIdle() && !isFlushStarting && now.Sub(g.Time) >= idlePeriod
}

// NeedsRunningHost reports whether a recall that is due could cancel the reply to a failed write, and can still be deferred.
func (g *Grant) NeedsRunningHost(now time.Time, mirrors Mirrors) bool {
	return (g.Policy == object.FailAllWrites || mirrors.hasFailedWrite()) && now.Sub(g.deferralStart) < maxRecallDeferral
}

// HasReportedFailure reports whether the grant's LAYOUTRETURN shows that the program gets an error for its writes.
// Linux counts bytes as not delivered only if it has received a stable reply with a count of 0.
func (g *Grant) HasReportedFailure(report *nfs4.FlexFilesReturn) bool {
	return g.Policy == object.FailAllWrites && report.HasUndeliveredWrites()
}

// WasInterrupted reports whether the ff_iostats4 in the grant's LAYOUTRETURN show an interrupted flush.
// Linux counts bytes as requested when it sends a WRITE, and as completed once they are stable.
func (g *Grant) WasInterrupted(report *nfs4.FlexFilesReturn, wasRecalled bool) bool {
	if g.HasReportedFailure(report) {
		return false // A mark would exempt the program from its quota.
	}
	var requestedBytes, readCount uint64
	writtenMirrorCount := 0
	for _, mirror := range report.IOStatistics {
		readCount += mirror.Update.Read.OperationsRequested
		write := mirror.Update.Write
		if write.BytesRequested == 0 {
			continue
		}
		if write.BytesCompleted < write.BytesRequested || writtenMirrorCount > 0 && write.BytesRequested != requestedBytes {
			return true
		}
		requestedBytes = write.BytesRequested
		writtenMirrorCount++
	}
	if writtenMirrorCount > 0 {
		return writtenMirrorCount < len(g.Locations) && len(report.IOStatistics) < maxStatisticsCount
	}
	// A WRITE that is canceled before it is sent is not counted. But Linux answers the recall
	// of an unused layout with NFS4ERR_NOMATCHING_LAYOUT, so this one was in use.
	return g.IsForFlush || wasRecalled && readCount == 0
}
