package nfsserver

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// getPushLeaseStart returns the time that precedes the end of the push lease of client by coherence.PushLeaseDuration.
func (s *Server) getPushLeaseStart(client clientstate.Key) time.Time {
	return s.cacheLeases.GetRenewalTime(client).Add(s.sessions.GetPushLeaseExtension(client))
}

// extendPushLease executes EXTEND_PUSH_LEASE.
func (c *compound) extendPushLease(args *nfs4.ExtendPushLeaseArgs) error {
	if args.Extension < 0 || args.Extension > coherence.MaxPushLeaseExtension {
		return nfs4.ErrInval
	}
	if c.hasRequest {
		c.sessions.SetPushLeaseExtension(&c.request, args.Extension)
	}
	return nil
}

// retainPushReceiver precedes the release of the opens of client. An evicted mount does not know of that, and uses its push lease to the end.
func (s *Server) retainPushReceiver(client clientstate.Key) {
	remaining := time.Until(s.getPushLeaseStart(client).Add(coherence.PushLeaseDuration))
	if remaining <= 0 {
		return
	}
	if files := s.opens.CollectPushedFiles(client); len(files) > 0 {
		s.filesByReleasedReceiver.Store(client, files)
		time.AfterFunc(remaining, func() { s.filesByReleasedReceiver.Delete(client) })
	}
}

// listPushReceivers returns the clients other than excluded whose kernels can cache file. A push to a released one fails, and so waits for its lease.
func (s *Server) listPushReceivers(excluded clientstate.Key, file object.FileID) []clientstate.Key {
	receivers := s.opens.ListOtherPushReceivers(excluded, file)
	for key, files := range s.filesByReleasedReceiver.Range {
		if _, isOpen := files.(map[object.FileID]struct{})[file]; isOpen && !slices.Contains(receivers, key.(clientstate.Key)) {
			receivers = append(receivers, key.(clientstate.Key))
		}
	}
	return receivers
}
