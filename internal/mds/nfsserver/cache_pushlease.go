package nfsserver

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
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
		s.storeReleasedLease(client, remaining)
		time.AfterFunc(remaining, func() { s.filesByReleasedReceiver.Delete(client) })
	}
}

// RetainInheritedPushLease makes all saves wait, because the files of client are unknown.
func (k stateKeeper) RetainInheritedPushLease(client clientstate.Key, extension time.Duration) {
	end := k.server.termStartTime.Add(coherence.PushLeaseDuration + extension)
	if remaining := time.Until(end); remaining > 0 {
		k.server.raiseReleasedLeaseEnd(end)
		k.server.storeReleasedLease(client, remaining)
	}
}

func (s *Server) storeReleasedLease(client clientstate.Key, remaining time.Duration) {
	key := records.MakeKey(records.PrefixReleasedReceiver, uint64(client))
	var batch metastore.Batch
	records.SetValue(&batch, key, &releasedLease{remaining})
	s.leader.Submit(&batch)
	time.AfterFunc(remaining, func() { records.Delete(s.leader, key) })
}

// raiseReleasedLeaseEnd is called at the start of the term, or under the mutex of the sessions.
func (s *Server) raiseReleasedLeaseEnd(end time.Time) {
	if previous := s.releasedLeaseEnd.Load(); previous == nil || end.After(*previous) {
		s.releasedLeaseEnd.Store(&end)
	}
}

// releasedLease is the record of retainPushReceiver. The client's own record is gone, so nothing else would make the next leader wait.
type releasedLease struct{ remaining time.Duration }

// CodeXDR implements xdr.Value.
func (v *releasedLease) CodeXDR(c *xdr.Codec) { xdr.Int64(c, &v.remaining) }

// loadReleasedLeases sets releasedLeaseEnd.
func (s *Server) loadReleasedLeases() error {
	return records.ScanValues(s.leader, records.MakeKey(records.PrefixReleasedReceiver), func(key []byte, lease *releasedLease) {
		end, key := s.termStartTime.Add(lease.remaining), slices.Clone(key)
		s.raiseReleasedLeaseEnd(end)
		time.AfterFunc(time.Until(end), func() { records.Delete(s.leader, key) })
	})
}

// hasReleasedPushLease reports whether a released mount of an earlier term may still rely on its lease, for any file.
func (s *Server) hasReleasedPushLease() bool {
	end := s.releasedLeaseEnd.Load()
	return end != nil && time.Now().Before(*end)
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
