package accounting

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

const (
	sampleInterval = time.Second
	// A report that spans more than maxReportInterval does not describe the present.
	maxReportInterval = 5 * time.Second
	// reportTimeout keeps a hung data server from delaying a sample.
	reportTimeout = time.Second
)

// Rates describes some requests. Its counts are per second.
type Rates struct {
	Operations, BytesRead, BytesWritten float64
	// BusySeconds sums the durations of the operations.
	BusySeconds float64
	MaxDuration time.Duration
}

func (r *Rates) addCounts(counts usage.Counts, interval time.Duration) {
	seconds := interval.Seconds()
	r.Operations += float64(counts.OperationCount) / seconds
	r.BytesRead += float64(counts.BytesRead) / seconds
	r.BytesWritten += float64(counts.BytesWritten) / seconds
	r.BusySeconds += counts.TotalDuration.Seconds() / seconds
	r.MaxDuration = max(r.MaxDuration, counts.MaxDuration)
}

// Load holds the rates on the metadata server and on all data servers.
type Load struct{ Metadata, Data Rates }

// Sample is the load of about one second. Its callers share it, so it is read-only.
type Sample struct {
	LoadByOwner  map[Owner]*Load
	LoadByClient map[string]*Load
	LoadByUID    map[uint32]*Load
	Unattributed Load
	// MissingServerCount is the number of online data servers whose requests are not included.
	MissingServerCount int
}

// Sampler takes the reports of all servers, but only while someone asks for samples.
type Sampler struct {
	Ledger *Ledger
	// TakeServerReports returns one report for each online data server, the zero Report after a failure.
	TakeServerReports func(context.Context) []usage.Report

	// calls lets concurrent callers share a sample, because each report can be taken only once.
	calls      singleflight.Group
	reportTime time.Time
}

// TakeSample waits for the end of the current interval. Consecutive samples have no gap.
func (s *Sampler) TakeSample() *Sample {
	sample, _, _ := s.calls.Do("", func() (any, error) {
		if time.Since(s.reportTime) > 2*sampleInterval {
			s.takeReports()
		}
		time.Sleep(time.Until(s.reportTime.Add(sampleInterval)))
		metadata, data := s.takeReports()
		return buildSample(s.Ledger.listOwners(), metadata, data), nil
	})
	return sample.(*Sample)
}

func (s *Sampler) takeReports() (metadata usage.Report, data []usage.Report) {
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	s.reportTime = time.Now()
	return s.Ledger.TakeReport(), s.TakeServerReports(ctx)
}

func buildSample(owners map[usage.Account]Owner, metadata usage.Report, data []usage.Report) *Sample {
	sample := &Sample{LoadByOwner: map[Owner]*Load{}, LoadByClient: map[string]*Load{}, LoadByUID: map[uint32]*Load{}}
	listLoads := func(account usage.Account) []*Load {
		owner, found := owners[account]
		if !found {
			return []*Load{&sample.Unattributed}
		}
		return []*Load{ensureLoad(sample.LoadByOwner, owner), ensureLoad(sample.LoadByClient, owner.ClientName), ensureLoad(sample.LoadByUID, owner.UID)}
	}
	for _, entry := range metadata.Entries {
		for _, load := range listLoads(entry.Account) {
			load.Metadata.addCounts(entry.Counts, metadata.Interval)
		}
	}
	for _, report := range data {
		if report.Interval <= 0 || report.Interval > maxReportInterval {
			sample.MissingServerCount++
			continue
		}
		for _, entry := range report.Entries {
			for _, load := range listLoads(entry.Account) {
				load.Data.addCounts(entry.Counts, report.Interval)
			}
		}
	}
	return sample
}

func ensureLoad[Key comparable](loads map[Key]*Load, key Key) *Load {
	load := loads[key]
	if load == nil {
		load = new(Load)
		loads[key] = load
	}
	return load
}
