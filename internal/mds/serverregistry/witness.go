package serverregistry

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

const (
	// minWitnessCount is the smallest set whose reads and writes both tolerate an absent server.
	minWitnessCount = 3
	// maxWitnessCount bounds the connections that an election opens.
	maxWitnessCount = 8
	// witnessRefreshInterval bounds the time for which a witness has a damaged record.
	witnessRefreshInterval = time.Minute
)

// RunWitnessSelection keeps reachable data servers as the witnesses of the members until the term ends.
func (r *Registry) RunWitnessSelection() {
	var current []metastore.Witness
	refresh := time.NewTicker(witnessRefreshInterval)
	defer refresh.Stop()
	for r.ctx.Err() == nil {
		changed := r.Changed()
		var retry <-chan time.Time
		if selected := selectWitnesses(r.ListViews()); len(selected) > 0 && !slices.Equal(selected, current) {
			// A failure means unreachable servers, which their monitors log.
			if r.config.Leader.SetWitnesses(r.ctx, selected) == nil {
				current = selected
			} else {
				retry = time.After(probeInterval)
			}
		}
		select {
		case <-changed:
		case <-retry:
		case <-refresh.C:
			_ = r.config.Leader.RefreshWitnesses(r.ctx) // It fails only for unreachable servers.
		case <-r.ctx.Done():
		}
	}
}

// selectWitnesses spreads the witnesses over the failure domains. It selects a server that is down
// only to reach minWitnessCount, and none at all before every server has been contacted.
func selectWitnesses(views []*View) []metastore.Witness {
	var up, down []*View
	for _, view := range views {
		switch view.State {
		case recovery.ServerConnecting:
			return nil
		case recovery.ServerUp:
			up = append(up, view)
		case recovery.ServerDown:
			down = append(down, view)
		case recovery.ServerDead:
		}
	}
	sortAcrossDomains(up)
	count := min(max(len(up), minWitnessCount), len(up)+len(down), maxWitnessCount)
	var witnesses []metastore.Witness
	for _, view := range slices.Concat(up, down)[:count] {
		witnesses = append(witnesses, metastore.Witness{ID: uint64(view.Store), Address: view.ControlAddress, FailureDomain: view.FailureDomain})
	}
	slices.SortFunc(witnesses, func(a, b metastore.Witness) int { return cmp.Compare(a.ID, b.ID) })
	return witnesses
}

// sortAcrossDomains puts the first view of each failure domain first, then the second of each, and so on.
func sortAcrossDomains(views []*View) {
	rankByView := map[*View]int{}
	countByDomain := map[string]int{}
	for _, view := range views {
		rankByView[view] = countByDomain[view.FailureDomain]
		countByDomain[view.FailureDomain]++
	}
	slices.SortStableFunc(views, func(a, b *View) int { return cmp.Compare(rankByView[a], rankByView[b]) })
}
