package flushbarrier

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// WasRecalledWhileConnecting reports whether the interrupted flush of a recalled grant had neither sent a WRITE nor failed to connect.
// Linux then queues its first page for one mirror only, and loses that page if it cannot connect to a mirror of the next layout.
func (g *Grant) WasRecalledWhileConnecting(report *nfs4.FlexFilesReturn) bool {
	hasWritten := slices.ContainsFunc(report.IOStatistics, func(mirror nfs4.IOStatistics) bool { return mirror.Update.Write.BytesRequested > 0 })
	return len(g.Locations) > 1 && !hasWritten && len(report.IOErrors) == 0
}
