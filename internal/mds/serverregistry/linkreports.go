package serverregistry

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// minReportingHostCount keeps one host's fault from affecting the others. That host avoids the server by itself.
	minReportingHostCount = 2
	// A report counts from the age at which a host that was cut off has sent its other reports too.
	minLinkReportAge = time.Second
	maxLinkReportAge = time.Minute
)

// linkReports holds the latest time at which each client host could not reach each server. It is safe for concurrent use.
type linkReports struct {
	mutex       sync.Mutex
	timesByHost map[netip.Addr]map[object.StoreID]time.Time
}

// ReportUnreachable records that a client on host got no answer from store.
func (r *Registry) ReportUnreachable(host netip.Addr, store object.StoreID) {
	if r.findServer(store) != nil && host.IsValid() {
		r.linkReports.addReport(time.Now(), host, store)
	}
}

func (l *linkReports) addReport(now time.Time, host netip.Addr, store object.StoreID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timesByHost == nil {
		l.timesByHost = map[netip.Addr]map[object.StoreID]time.Time{}
	}
	if l.timesByHost[host] == nil {
		l.timesByHost[host] = map[object.StoreID]time.Time{}
	}
	// Frequent repetitions must not keep a report below minLinkReportAge.
	if now.Sub(l.timesByHost[host][store]) > 5*minLinkReportAge {
		l.timesByHost[host][store] = now
	}
}

// collectReports returns one time for each server and reporting host. It omits
// the hosts that have failed in two failure domains, which is evidence against their own link.
func (l *linkReports) collectReports(now time.Time, sharesDomain func(a, b object.StoreID) bool) map[object.StoreID][]time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timesByStore := map[object.StoreID][]time.Time{}
	for host, timeByStore := range l.timesByHost {
		// A host's reports expire together, so that the last of several does not count by itself.
		if now.Sub(slices.MaxFunc(slices.Collect(maps.Values(timeByStore)), time.Time.Compare)) > maxLinkReportAge {
			delete(l.timesByHost, host)
			continue
		}
		stores := slices.Collect(maps.Keys(timeByStore))
		if slices.ContainsFunc(stores[1:], func(store object.StoreID) bool { return !sharesDomain(store, stores[0]) }) {
			continue
		}
		for store, reportTime := range timeByStore {
			if age := now.Sub(reportTime); age >= minLinkReportAge && age <= maxLinkReportAge {
				timesByStore[store] = append(timesByStore[store], reportTime)
			}
		}
	}
	return timesByStore
}
