package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/crash"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/worker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	// startDelay lets every worker start its streams before the first operation is due.
	startDelay       = 250 * time.Millisecond
	progressInterval = 2 * time.Second
)

// run is the state of one Run.
type run struct {
	Config
	operator *admin.Client
	workers  *worker.Pool
	// fault is nil for crash.NameNone.
	fault       crash.Fault
	outputMutex sync.Mutex
}

// Run runs the benchmark. An error means that the run is incomplete; Report.Check
// gives the verdict on a complete one.
func Run(ctx context.Context, config Config) (*Report, error) {
	for _, check := range []func() error{config.CheckParameters, config.checkCluster} {
		if err := check(); err != nil {
			return nil, err
		}
	}
	r := &run{Config: config}
	if cluster := r.Cluster; cluster != nil {
		r.Load.MDSAddresses, r.Load.AdminAddresses, r.Load.KeyPath = cluster.MDSAddresses(), cluster.AdminAddresses(), cluster.KeyPath()
		r.Load.CertificatePath = cmp.Or(r.Load.CertificatePath, cluster.CertificatePath())
	}
	r.Load.IsRecorded = r.IsExclusive || r.HistoryPath != ""
	var err error
	if r.operator, err = r.Load.NewAdminClient(r.Load.Timeout); err != nil {
		return nil, err
	}
	defer r.operator.Close()
	if r.Faults != crash.NameNone {
		r.fault = crash.New(r.Faults, crash.Environment{Cluster: r.Cluster, Operator: r.operator, Printf: r.printProgress})
		defer r.fault.Close()
	}

	before, leadTime, err := r.prepareCluster(ctx)
	if err != nil {
		return nil, err
	}
	r.printProgress("Connecting %d clients and opening %d files.", r.Load.ClientCount, r.Load.OpenFileCount)
	if r.workers, err = worker.Start(ctx, r.WorkerCommandLine, r.Load); err != nil {
		return nil, err
	}
	defer r.workers.Close()
	earliestStart := time.Now().Add(max(startDelay, leadTime-r.Load.Duration/2))
	if r.StartTime.IsZero() {
		r.StartTime = earliestStart
	} else if r.StartTime.Before(earliestStart) {
		return nil, fmt.Errorf("start time %s, but the clients are ready only at %s", r.StartTime.Format(time.RFC3339), earliestStart.Format(time.RFC3339))
	}
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}
	return r.buildReport(ctx, before)
}

func (r *run) printProgress(format string, arguments ...any) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", arguments...)
}

func (r *run) prepareCluster(ctx context.Context) (status admin.Status, leadTime time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.Load.Timeout)
	defer cancel()
	if status, err = r.operator.GetStatus(ctx); err == nil {
		err = r.Load.CreateDirectory(ctx)
	}
	if err == nil && r.fault != nil {
		leadTime, err = r.fault.Prepare(ctx, &r.Load)
	}
	return status, leadTime, err
}

func (r *run) runLoad(ctx context.Context) error {
	load := crash.Load{Start: r.StartTime, End: r.StartTime.Add(r.Load.Duration), GetProgress: r.workers.GetProgress}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.workers.Run(ctx, load.Start) })
	tasks.Go(func() error { return r.followProgress(ctx, load) })
	if r.fault != nil {
		tasks.Go(func() error {
			ctx, cancel := context.WithDeadline(ctx, load.End.Add(r.Load.Timeout))
			defer cancel()
			if err := r.fault.Inject(ctx, load); err != nil {
				return fmt.Errorf("inject %s: %w", r.Faults, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (r *run) followProgress(ctx context.Context, load crash.Load) error {
	var previous workload.Progress
	for elapsed := progressInterval; elapsed <= r.Load.Duration; elapsed += progressInterval {
		if err := workload.SleepUntil(ctx, load.Start.Add(elapsed)); err != nil {
			return err
		}
		progress, err := load.GetProgress(ctx)
		if err != nil {
			return err
		}
		r.printProgress("%5.0f s %9.0f saved writes/s, longest write so far %v", elapsed.Seconds(),
			float64(progress.SavedWriteCount-previous.SavedWriteCount)/progressInterval.Seconds(), progress.LongestWrite.Round(time.Millisecond))
		previous = progress
	}
	if err := workload.SleepUntil(ctx, load.End); err != nil {
		return err
	}
	r.printProgress("Closing the files, and waiting for grace and repairs to end.")
	return nil
}

func (r *run) buildReport(ctx context.Context, before admin.Status) (*Report, error) {
	input := history.Input{Before: before}
	if r.IsExclusive {
		verificationCtx, cancel := context.WithTimeout(ctx, r.Load.Timeout)
		defer cancel()
		if _, err := r.operator.WaitUntilVerified(verificationCtx); err != nil {
			return nil, fmt.Errorf("wait for the cluster to settle: %w", err)
		}
	}
	r.printProgress("Checking every saved byte on every mirror.")
	result, err := r.workers.Finish(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Load.Timeout)
	defer cancel()
	report := newReport(r.Config, len(before.DataServers))
	if r.fault != nil {
		if input.Faults, err = r.fault.Finish(ctx, &result, &report.Measurements); err != nil {
			return nil, err
		}
	}
	report.Findings, report.Latencies = result.Findings, result.Latencies
	report.deriveFigures()
	if r.HistoryPath != "" {
		if err := (history.Archive{Before: before, Files: result.Files}).Save(r.HistoryPath); err != nil {
			return nil, err
		}
	}
	if !r.IsExclusive {
		return report, nil
	}
	if input.After, err = r.operator.WaitUntilVerified(ctx); err != nil {
		return nil, err
	}
	input.Files, input.EventsByServer = result.Files, map[string][]eventlog.Event{}
	for _, node := range r.Cluster.NodesOfKind(localcluster.KindDS) {
		if input.EventsByServer[node.Name], err = eventlog.ReadEvents(node.Directory); err != nil {
			return nil, err
		}
	}
	report.Result = new(history.Check(input))
	return report, nil
}
