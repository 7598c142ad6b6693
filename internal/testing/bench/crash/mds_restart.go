package crash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	// Each kind of report comes from 2 clients, and one more for each clientsPerReporter clients of the load.
	minimumReporterCount = 2
	clientsPerReporter   = 100
	reporterFileCount    = 4
	deadFileCount        = 20
	// moveAllowance is the time that the mirror moves get after the recall timeout.
	moveAllowance = 2 * time.Second
)

// MDSRestartMeasurements are the figures of NameMDSRestart.
type MDSRestartMeasurements struct {
	// KilledAtSeconds counts from the start of the load.
	KilledAtSeconds float64 `json:"killed_at_seconds"`
	GracePeriodMS   float64 `json:"grace_period_ms"`
	// ReclaimMS is the time from the start of the new term to the last RECLAIM_COMPLETE, according to the MDS.
	ReclaimMS           float64 `json:"reclaim_ms"`
	DeadClientFileCount int     `json:"dead_client_file_count"`
	RetainedReportCount int     `json:"retained_report_count"`
	StaleReportCount    int     `json:"stale_report_count"`
	// DisconnectedClientWaitMS is the time from the kill until every disconnected client had saved and closed its files.
	DisconnectedClientWaitMS float64 `json:"disconnected_client_wait_ms"`
	// DeadClientFileWaitMS is the time from the kill until another client had saved a write to a file of the dead client.
	DeadClientFileWaitMS float64 `json:"dead_client_file_wait_ms"`
}

// mdsRestart kills the active MDS member and starts it again at once. At that
// moment one client is dead, some retain error reports, and some retain reports
// that name a mirror which has been moved since. Every file of these clients has
// a write that failed on one mirror.
type mdsRestart struct {
	Environment
	gracePeriod, leasePeriod, recallTimeout time.Duration

	// writers has all clients of the fault.
	writers                   []*faultyWriter
	dead, successor           *faultyWriter
	reporters, staleReporters []*faultyWriter

	faults   history.Faults
	findings workload.Findings
	measured MDSRestartMeasurements
}

func newMDSRestart(environment Environment) Fault {
	config := environment.Cluster.Config()
	return &mdsRestart{
		Environment:   environment,
		gracePeriod:   cmp.Or(config.GracePeriod, clientstate.DefaultGracePeriod),
		recallTimeout: cmp.Or(config.RecallTimeout, recovery.DefaultTiming.RecallTimeout),
		faults:        history.Faults{Injections: map[object.FileID]history.Injection{}},
	}
}

func (f *mdsRestart) Prepare(ctx context.Context, config *workload.Config) (time.Duration, error) {
	f.leasePeriod = cmp.Or(f.Cluster.Config().LeasePeriod, min(clientstate.DefaultLeasePeriod, f.gracePeriod))
	if f.leasePeriod <= f.getLeadTime() {
		return 0, fmt.Errorf("fault %s disconnects live clients for %v, which needs a longer lease period and grace period than %v",
			NameMDSRestart, f.getLeadTime(), f.leasePeriod)
	}
	err := checkSpareServer(NameMDSRestart, f.Cluster.Config())
	connect := func(name string, fileCount int) (writer *faultyWriter) {
		if err == nil {
			if writer, err = connectWriter(ctx, config.Target, name, fileCount); err == nil {
				f.writers = append(f.writers, writer)
			}
		}
		return writer
	}
	f.dead, f.successor = connect("dead", deadFileCount), connect("successor", 0)
	for index := range minimumReporterCount + config.ClientCount/clientsPerReporter {
		f.reporters = append(f.reporters, connect(fmt.Sprintf("reporter-%d", index), reporterFileCount))
		f.staleReporters = append(f.staleReporters, connect(fmt.Sprintf("stale-reporter-%d", index), reporterFileCount))
	}
	return f.getLeadTime(), err
}

func (f *mdsRestart) getLeadTime() time.Duration { return f.recallTimeout + moveAllowance }

func (f *mdsRestart) Inject(ctx context.Context, load Load) error {
	if err := workload.SleepUntil(ctx, load.getPeak().Add(-f.getLeadTime())); err != nil {
		return err
	}
	partitionedAt := time.Now()
	var clients errgroup.Group
	for _, writer := range f.writers {
		if writer != f.successor {
			clients.Go(func() error { return writer.divergeMirrors(ctx) })
		}
	}
	if err := clients.Wait(); err != nil {
		return err
	}
	f.dead.Abort()
	_ = f.dead.writes.Wait() // These writes fail with their client.
	f.Printf("One client died, and %d clients lost the metadata server; each holds error reports.", len(f.reporters)+len(f.staleReporters))
	movedAt := time.Now()
	if err := f.moveFailedMirrors(ctx); err != nil {
		return errors.Join(err, f.checkPartition(time.Since(partitionedAt)))
	}
	leader, err := f.Cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	if err := workload.SleepUntil(ctx, load.getPeak()); err != nil {
		return err
	}

	killedAt := time.Now()
	if err := f.Cluster.KillNode(leader.Name); err != nil {
		return err
	}
	exitedAt := time.Now()
	partitionDuration := exitedAt.Sub(partitionedAt).Round(time.Millisecond)
	if err := f.checkPartition(partitionDuration); err != nil {
		return err
	}
	if err := f.Cluster.StartNode(leader.Name); err != nil {
		return err
	}
	reconnectedAt := time.Now()
	for _, writer := range f.writers {
		writer.network.unblock(writer.mdsAddresses...)
	}
	f.Printf("Killed %s with SIGKILL %v after the partition, and started it again. The grace period is %v.",
		leader.Name, partitionDuration, f.gracePeriod)

	f.faults.Crash = &history.Interval{Start: killedAt.UnixNano(), End: exitedAt.UnixNano()}
	f.measured = MDSRestartMeasurements{
		KilledAtSeconds:     killedAt.Sub(load.Start).Seconds(),
		GracePeriodMS:       histogram.ToMilliseconds(f.gracePeriod),
		DeadClientFileCount: f.expectRepairs(history.CauseMissingReclaim, killedAt.Add(f.gracePeriod), killedAt.Add(f.gracePeriod), f.dead),
		RetainedReportCount: f.expectRepairs(history.CauseRetainedReport, reconnectedAt, reconnectedAt, f.reporters...),
		StaleReportCount:    f.expectRepairs(history.CauseStaleReport, reconnectedAt, movedAt.Add(f.recallTimeout), f.staleReporters...),
	}
	if err := load.checkRunning(killedAt); err != nil {
		return err
	}
	f.awaitWriters(ctx, killedAt)
	return nil
}

// checkPartition fails if the leases of the partitioned clients may have expired, which permits repairs before the restart.
func (f *mdsRestart) checkPartition(duration time.Duration) error {
	if duration > f.leasePeriod {
		return fmt.Errorf("the partition of %v before the restart outlasted the lease period of %v, so the order of repairs cannot be checked: "+
			"reduce the load or increase the grace period", duration, f.leasePeriod)
	}
	return nil
}

// moveFailedMirrors makes the reports of the stale reporters name a changed mirror set.
func (f *mdsRestart) moveFailedMirrors(ctx context.Context) error {
	nameByAddress := map[string]string{}
	for _, node := range f.Cluster.NodesOfKind(localcluster.KindDS) {
		nameByAddress[node.NFSAddress] = node.Name
	}
	moves, ctx := errgroup.WithContext(ctx)
	for _, writer := range f.staleReporters {
		for index, file := range writer.files {
			moves.Go(func() error {
				path, serverName := writer.GetPath(file.Name), nameByAddress[writer.failedAddresses[index]]
				if err := f.moveMirror(ctx, path, serverName); err != nil {
					return fmt.Errorf("move the mirror of %s off %s: %w", path, serverName, err)
				}
				return nil
			})
		}
	}
	return moves.Wait()
}

func (f *mdsRestart) moveMirror(ctx context.Context, path, serverName string) error {
	if err := f.Operator.MoveMirror(ctx, path, serverName); err != nil {
		return err
	}
	if err := workload.SleepUntil(ctx, time.Now().Add(f.recallTimeout)); err != nil {
		return err
	}
	return waitUntil(ctx, func() (bool, error) {
		explanation, err := f.Operator.ExplainFile(ctx, path)
		isOnServer := slices.ContainsFunc(explanation.Mirrors, func(mirror admin.Mirror) bool { return mirror.ServerName == serverName })
		return !isOnServer && len(explanation.Evidence) == 0, err
	})
}

// expectRepairs records that the files of writers must be repaired, and returns their number.
func (f *mdsRestart) expectRepairs(cause history.Cause, evidenceAt, revocableAt time.Time, writers ...*faultyWriter) (fileCount int) {
	for _, writer := range writers {
		for index, file := range writer.files {
			f.faults.Injections[file.ID] = history.Injection{
				Cause: cause, EvidenceAt: evidenceAt.UnixNano(), RevocableAt: revocableAt.UnixNano(),
				// A move has already made the mirrors of a stale report identical.
				IsDiverged: cause != history.CauseStaleReport,
				IsAppend:   divergesByAppend(index),
			}
		}
		fileCount += len(writer.files)
	}
	return fileCount
}

// awaitWriters measures how long the disconnected clients wait, and a write to a file of the dead client.
func (f *mdsRestart) awaitWriters(ctx context.Context, killedAt time.Time) {
	var takeover errgroup.Group
	file := f.dead.files[0]
	takeover.Go(func() error {
		if err := file.Reopen(ctx, f.successor.Client); err != nil {
			return err
		}
		// This replaces the unsaved append of the dead client.
		if err := file.AppendBlocks(ctx, 1); err != nil {
			return err
		}
		f.measured.DeadClientFileWaitMS = histogram.ToMilliseconds(time.Since(killedAt))
		return file.Close(ctx)
	})
	writers := slices.Concat(f.reporters, f.staleReporters)
	findings := make(chan workload.Findings, len(writers))
	for _, writer := range writers {
		go func() { findings <- writer.finishWrites(ctx) }()
	}
	for range writers {
		f.findings.Merge(<-findings)
	}
	f.measured.DisconnectedClientWaitMS = histogram.ToMilliseconds(time.Since(killedAt))
	if err := takeover.Wait(); err != nil {
		f.findings.AddError("write %s after the death of its client: %v", f.dead.GetPath(file.Name), err)
	}
}

func (f *mdsRestart) Finish(ctx context.Context, result *workload.Result, measured *Measurements) (history.Faults, error) {
	status, err := f.Operator.GetStatus(ctx)
	if err != nil {
		return history.Faults{}, err
	}
	f.measured.ReclaimMS, measured.MDSRestart = status.ReclaimDurationMS, &f.measured
	for _, file := range f.dead.files {
		if err := file.ResolveUnsavedWrite(ctx, f.successor.Client); err != nil {
			f.findings.AddError("read %s: %v", f.dead.GetPath(file.Name), err)
		}
	}
	checker, err := workload.NewChecker(f.Operator, f.dead.GetCertificatePath())
	if err != nil {
		return history.Faults{}, err
	}
	defer checker.Close()
	for _, writer := range f.writers {
		f.findings.Merge(checker.CheckDirectory(ctx, f.successor.Client, writer.Client, writer.files))
		writer.Recorder.CopyTo(result.Files)
	}
	for _, writer := range f.writers {
		if writer == f.dead {
			continue
		}
		if err := writer.Shutdown(ctx); err != nil {
			f.findings.AddError("shut down the client of %s: %v", writer.GetPath(""), err)
		}
	}
	result.Findings.Merge(f.findings)
	return f.faults, nil
}

func (f *mdsRestart) Close() {
	for _, writer := range f.writers {
		writer.Abort()
	}
}
