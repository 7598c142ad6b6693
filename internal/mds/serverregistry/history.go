package serverregistry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// positionInterval is about the longest rollback of unacknowledged changes that running data servers do not reveal.
const positionInterval = 10 * time.Millisecond

// clusterRecord is the identity of the cluster.
type clusterRecord struct {
	ClusterID uint64
}

// CodeXDR implements xdr.Value.
func (r *clusterRecord) CodeXDR(c *xdr.Codec) { xdr.Uint64(c, &r.ClusterID) }

type termRecord metastore.TermRecord

// CodeXDR implements xdr.Value.
func (r *termRecord) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &r.Term)
	xdr.Uint64(c, &r.Nonce)
	xdr.Uint64(c, &r.StartIndex)
}

// LoadTerms is metastore.Config.LoadTerms.
func LoadTerms(scan metastore.PrefixScan) (terms []metastore.TermRecord, err error) {
	err = scan(records.MakeKey(records.PrefixTerm), func(key, value []byte) error {
		terms = append(terms, metastore.TermRecord{})
		return records.DecodeValue(key, value, (*termRecord)(&terms[len(terms)-1]))
	})
	return terms, err
}

var restoreKey = records.MakeKey(records.PrefixRestore)

func codeTerm(term *uint64) xdr.Value { return xdr.Func(func(c *xdr.Codec) { xdr.Uint64(c, term) }) }

// history lets data servers vouch for the metadata log. Each of them persists a
// committed position, and a log that lacks that position is outdated.
type history struct {
	leader    *metastore.Leader
	clusterID uint64
	// isNew means that newClusterKey existed at the start of the term.
	isNew bool
	// restoreTerm is the term of the latest restore, or zero. The operator has
	// accepted that the log lacks positions up to that term.
	restoreTerm uint64
	// terms is ordered and ends with the current term.
	terms []termRecord
}

// beginHistory durably records the current term, and the cluster ID of a new cluster.
func beginHistory(ctx context.Context, leader *metastore.Leader) (*history, error) {
	var batch metastore.Batch
	var cluster clusterRecord
	clusterKey := records.MakeKey(records.PrefixCluster)
	isNew, err := records.GetValue(leader, newClusterKey, &cluster)
	if err != nil {
		return nil, err
	}
	if found, err := records.GetValue(leader, clusterKey, &cluster); err != nil {
		return nil, err
	} else if !found {
		cluster.ClusterID, isNew = rand.Uint64()|1, true
		records.SetValue(&batch, newClusterKey, &cluster)
		records.SetValue(&batch, clusterKey, &cluster)
	}
	h := &history{leader: leader, clusterID: cluster.ClusterID, isNew: isNew}
	if _, err := records.GetValue(leader, restoreKey, codeTerm(&h.restoreTerm)); err != nil {
		return nil, err
	}
	err = records.ScanValues(leader, records.MakeKey(records.PrefixTerm), func(_ []byte, record *termRecord) {
		h.terms = append(h.terms, *record)
	})
	if err != nil {
		return nil, err
	}
	current := termRecord{Term: leader.Term(), Nonce: rand.Uint64(), StartIndex: leader.GetFirstIndex() - 1}
	h.terms = append(h.terms, current)
	records.SetValue(&batch, records.MakeKey(records.PrefixTerm, current.Term), &current)
	leader.Submit(&batch)
	return h, leader.WaitDurable(ctx)
}

func (h *history) getPosition() control.HistoryPosition {
	current := h.terms[len(h.terms)-1]
	return control.HistoryPosition{Term: current.Term, Nonce: current.Nonce, Index: h.leader.GetCommittedIndex()}
}

func (h *history) contains(position control.HistoryPosition) bool {
	if position.Term <= h.restoreTerm {
		return true
	}
	for index, term := range h.terms {
		if term.Term == position.Term && term.Nonce == position.Nonce {
			return index == len(h.terms)-1 || position.Index <= h.terms[index+1].StartIndex
		}
	}
	return false
}

// checkPosition returns metastore.ErrOutdated if the log lacks the server's position.
func (h *history) checkPosition(ctx context.Context, identity control.Identity) error {
	if h.contains(identity.History) {
		return nil
	}
	// A deposed leader also sees unknown positions, those of its successor.
	if err := h.leader.WaitDurable(ctx); err != nil {
		return err
	}
	return fmt.Errorf("%w: data server %q has seen log index %d of term %d, which this directory lacks",
		metastore.ErrOutdated, identity.Name, identity.History.Index, identity.History.Term)
}

func (r *Registry) makeProbe(header control.Header) control.ProbeRequest {
	probe := control.ProbeRequest{
		Header: header, History: r.history.getPosition(),
		TombstoneWatermark: r.tombstoneWatermark.Load(), Watermark: r.readWatermark.Load(),
	}
	if r.config.ListMemberAddresses != nil {
		probe.MemberAddresses = r.config.ListMemberAddresses()
	}
	return probe
}

// reportPositions sends each new log position to one data server, in rotation, until one
// has answered. No commit waits for that. See journal/metadata-rollback.md.
func (r *Registry) reportPositions() {
	ticker := time.NewTicker(positionInterval)
	defer ticker.Stop()
	// A late answer can lower reportedIndex, which only causes another report.
	var reportedIndex atomic.Uint64
	for serverIndex := 0; ; {
		select {
		case <-r.ctx.Done():
			return
		case <-ticker.C:
		}
		servers := r.servers.Load().list
		for remainingCount := len(servers); remainingCount > 0 && r.config.Leader.GetCommittedIndex() > reportedIndex.Load(); remainingCount-- {
			serverIndex = (serverIndex + 1) % len(servers)
			if servers[serverIndex].startPositionReport(&reportedIndex) {
				break
			}
		}
	}
}

// startPositionReport returns false if the server is unreachable or has not answered the
// previous report. It stores the index that the server has received in reportedIndex.
func (s *server) startPositionReport(reportedIndex *atomic.Uint64) bool {
	current := s.view.Load().connection
	if current == nil || s.isReportPending.Swap(true) {
		return false
	}
	s.registry.tasks.Go(func() {
		defer s.isReportPending.Store(false)
		probe := s.registry.makeProbe(current.header)
		if _, err := current.Probe(s.registry.ctx, probe); err == nil {
			reportedIndex.Store(probe.History.Index)
		}
	})
	return true
}

// PrecedesRestore reports whether epoch was allocated before the latest restore of the metadata.
func (r *Registry) PrecedesRestore(epoch object.Epoch) bool {
	return uint64(epoch) < metastore.GetFirstID(r.history.restoreTerm)
}
