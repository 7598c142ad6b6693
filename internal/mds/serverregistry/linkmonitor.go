package serverregistry

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	linkCheckInterval = 500 * time.Millisecond
	// A server without a score gets one sample for each bytesPerSample of its traffic, so an idle cluster sends none.
	bytesPerSample = 16 << 20
	// maxRoutineSampleCount limits those samples in one check.
	maxRoutineSampleCount = 2
	sampleTimeout         = time.Second
	// A sample is slow above slowSampleDuration and slowSampleFactor times those of other servers.
	// It takes 84 ms at 100 Mbit/s, and 9 ms at 1 Gbit/s.
	slowSampleDuration = 50 * time.Millisecond
	slowSampleFactor   = 5
	// slowStartRoundTripCount is what a new TCP connection needs for a sample, however fast its link is.
	slowStartRoundTripCount = 8
	// A host with more traffic in one direction has no slow link, and its samples would measure its load.
	busyBytesPerSecond = 25 << 20
)

// samplePayload leaves room for the RPC header in a request of 1 MiB, which is the limit of the control port.
var samplePayload [1023 << 10]byte

// monitoredLink is the link of one server. Only monitorLinks uses it.
type monitoredLink struct {
	linkState
	server *server
	// view is that of the latest check, and outageTime the latest check at or before which the server was down.
	view       *View
	outageTime time.Time
	// The rates are in bytes per second, between the two latest probe replies that checks have seen.
	receiveRate, sendRate float64
	unsampledBytes        uint64
	minRoundTrip          time.Duration
}

// monitorLinks publishes the link faults of all servers until the term ends.
func (r *Registry) monitorLinks() {
	linkByServer := map[*server]*monitoredLink{}
	for contexttime.Sleep(r.ctx, linkCheckInterval) {
		var online []*monitoredLink
		for _, s := range r.servers.Load().list {
			if linkByServer[s] == nil {
				linkByServer[s] = &monitoredLink{server: s, view: &View{}, minRoundTrip: sampleTimeout}
			}
			link := linkByServer[s]
			if link.observeServer(); link.view.State == recovery.ServerUp {
				online = append(online, link)
			}
		}
		r.applyLinkReports(online)
		sampleLinks(online)
		for _, link := range linkByServer {
			link.publishFault()
		}
	}
}

func (l *monitoredLink) observeServer() {
	previous := l.view.Health
	l.view = l.server.view.Load()
	current := l.view.Health
	// A restart can begin and end between two checks.
	if l.view.State == recovery.ServerDown || l.view.State == recovery.ServerDead || l.view.failureTime.After(l.outageTime) {
		// The outage may have caused the score. It may also be one late probe, so the sampling goes on after it.
		if l.score > 0 {
			l.unsampledBytes = bytesPerSample
		}
		l.linkState, l.outageTime = linkState{}, time.Now()
	}
	if sample := l.server.clockSample.Load(); sample != nil {
		l.minRoundTrip = min(l.minRoundTrip, sample.ReceiveTime.Sub(sample.SendTime))
	}
	if current.Uptime < previous.Uptime {
		previous = control.ProbeReply{}
	}
	if elapsed := current.Uptime - previous.Uptime; elapsed > 0 {
		// The counters start at zero in each run.
		getGrowth := func(before, after uint64) uint64 { return after - min(before, after) }
		copiedBytes := getGrowth(previous.BytesCopied, current.BytesCopied)
		writtenBytes, readBytes := getGrowth(previous.BytesWritten, current.BytesWritten), getGrowth(previous.BytesRead, current.BytesRead)
		l.receiveRate, l.sendRate = float64(writtenBytes+copiedBytes)/elapsed.Seconds(), float64(readBytes+copiedBytes)/elapsed.Seconds()
		l.unsampledBytes += writtenBytes + readBytes
	}
}

func (r *Registry) applyLinkReports(online []*monitoredLink) {
	now := time.Now()
	timesByStore := r.linkReports.collectReports(now, func(a, b object.StoreID) bool { return r.GetView(a).SharesDomain(r.GetView(b).Server) })
	for _, link := range online {
		// The reports of an outage can arrive after its end.
		unexplained := slices.DeleteFunc(timesByStore[link.view.Store], func(reportTime time.Time) bool {
			return reportTime.Before(link.blockedUntil) || reportTime.Before(link.outageTime.Add(maxLinkReportAge))
		})
		if len(unexplained) >= minReportingHostCount {
			link.markBlocked(now)
		}
	}
}

func (l *monitoredLink) getHost() string {
	host, _, _ := net.SplitHostPort(l.view.NFSAddress) // Announce has validated it.
	return host
}

func sampleLinks(online []*monitoredLink) {
	// The disks of a host share its link.
	receiveRateByHost, sendRateByHost := map[string]float64{}, map[string]float64{}
	for _, link := range online {
		receiveRateByHost[link.getHost()] += link.receiveRate
		sendRateByHost[link.getHost()] += link.sendRate
	}
	slices.SortFunc(online, func(a, b *monitoredLink) int { return cmp.Compare(b.unsampledBytes, a.unsampledBytes) })
	routineCount := 0
	for _, link := range online {
		switch host := link.getHost(); {
		case max(receiveRateByHost[host], sendRateByHost[host]) > busyBytesPerSecond:
			link.recordSample(false)
		case link.score > 0:
			link.takeSample(online)
		case link.unsampledBytes >= bytesPerSample && routineCount < maxRoutineSampleCount:
			routineCount++
			link.takeSample(online)
		}
	}
}

// takeSample compares a long transfer with two to other failure domains, which excludes the load and the link of this member.
func (l *monitoredLink) takeSample(online []*monitoredLink) {
	l.unsampledBytes = 0
	references := slices.DeleteFunc(slices.Clone(online), func(other *monitoredLink) bool {
		return other == l || other.isSlow || other.view.SharesDomain(l.view.Server)
	})
	duration := l.measureTransfer() - slowStartRoundTripCount*l.minRoundTrip
	isOutlier := func() bool {
		return duration > slowSampleFactor*references[rand.IntN(len(references))].measureTransfer()
	}
	isSlow := duration > slowSampleDuration && len(references) > 0 && isOutlier()
	l.recordSample(isSlow && isOutlier())
}

// measureTransfer returns the duration of one transfer, or sampleTimeout
// after a failure. It uses the control port, where no limit on the memory of client requests delays it.
func (l *monitoredLink) measureTransfer() time.Duration {
	r := l.server.registry
	ctx, cancel := context.WithTimeout(r.ctx, sampleTimeout+2*slowStartRoundTripCount*l.minRoundTrip)
	defer cancel()
	client, err := control.Dial(ctx, l.view.ControlAddress, r.config.TLS)
	if err != nil {
		return sampleTimeout
	}
	defer client.Close()
	r.linkSampleBytes.Add(uint64(len(samplePayload)))
	duration, err := client.MeasureTransfer(ctx, samplePayload[:])
	if err != nil {
		return sampleTimeout
	}
	return duration
}

// GetLinkSampleBytes returns what this term has sent to measure links.
func (r *Registry) GetLinkSampleBytes() uint64 { return r.linkSampleBytes.Load() }

func (l *monitoredLink) publishFault() {
	if fault := l.getFault(time.Now()); fault != l.view.LinkFault {
		l.server.registry.config.Logger.Warn("the link of a data server has changed", "server", l.view.Name, "fault", cmp.Or(fault, "none"))
		l.server.update(func() { l.server.linkFault = fault })
	}
}
