package layoutrecords

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// backchannelSearchTimeout limits the delay of a reclaim while no connection of the host answers a recall.
const backchannelSearchTimeout = 15 * time.Second

// backchannelSearch follows the unanswered recalls on a lost session. With nconnect, only one connection takes
// callbacks. Linux closes any other that gets one, and retransmits its requests. A new request takes the next connection.
type backchannelSearch struct {
	// deadline is zero before the first failure.
	deadline       time.Time
	hasTimedOut    bool
	failedRequests []nfs4.SequenceArgs
}

// allowsRecall reports whether the connection of request may have the backchannel, and the search continues.
func (s *backchannelSearch) allowsRecall(request nfs4.SequenceArgs) bool {
	return !s.hasTimedOut && !slices.ContainsFunc(s.failedRequests, func(failed nfs4.SequenceArgs) bool {
		return failed.SlotID == request.SlotID && failed.SequenceID == request.SequenceID
	})
}

// recordFailure returns recovery.ErrMustWait until the deadline. Linux doubles its backoff,
// so the last one is about as long as the search, and must end within leasePeriod.
func (s *backchannelSearch) recordFailure(request nfs4.SequenceArgs, leasePeriod time.Duration) error {
	if s.deadline.IsZero() {
		s.deadline = time.Now().Add(min(backchannelSearchTimeout, leasePeriod/2))
	}
	if s.hasTimedOut = time.Now().After(s.deadline); s.hasTimedOut {
		return nil
	}
	s.failedRequests = append(s.failedRequests, request)
	return recovery.ErrMustWait
}
