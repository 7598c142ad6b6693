package crash

import (
	"context"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// DataServerKillMeasurements are the figures of NameDataServerKill.
type DataServerKillMeasurements struct {
	ServerName string `json:"server_name"`
	// KilledAtSeconds counts from the start of the load.
	KilledAtSeconds float64 `json:"killed_at_seconds"`
	// LostMirrorBytes is the size of the files that had a mirror on the server.
	LostMirrorBytes int64 `json:"lost_mirror_bytes"`
	// FullRedundancyMS is the time from the kill until no repair was pending.
	FullRedundancyMS float64 `json:"full_redundancy_ms"`
	// These are the p99 of writes to files without a mirror on the server: in the
	// seconds before the kill, in those from the kill to full redundancy, and in all from the kill.
	OtherFilesP99BeforeMS float64 `json:"other_files_p99_before_ms"`
	OtherFilesP99RepairMS float64 `json:"other_files_p99_during_repair_ms"`
	OtherFilesP99AfterMS  float64 `json:"other_files_p99_after_ms"`
}

// dataServerKill kills one data server and declares it dead.
type dataServerKill struct {
	Environment
	server localcluster.Node
	// killedAt and redundantAt count from the start of the load.
	killedAt, redundantAt time.Duration
	lostMirrorBytes       int64
	loss                  history.Interval
}

func newDataServerKill(environment Environment) Fault {
	return &dataServerKill{Environment: environment}
}

func (f *dataServerKill) Prepare(_ context.Context, config *workload.Config) (time.Duration, error) {
	servers := f.Cluster.NodesOfKind(localcluster.KindDS)
	f.server = servers[config.Seed%uint64(len(servers))]
	config.WatchedAddress = f.server.NFSAddress
	return 0, checkSpareServer(NameDataServerKill, f.Cluster.Config())
}

func (f *dataServerKill) Inject(ctx context.Context, load Load) error {
	if err := workload.SleepUntil(ctx, load.getPeak()); err != nil {
		return err
	}
	progress, err := load.GetProgress(ctx)
	if err != nil {
		return err
	}
	f.lostMirrorBytes, f.killedAt = progress.WatchedByteCount, time.Since(load.Start)
	f.loss.Start = time.Now().UnixNano()
	if err := f.Cluster.KillNode(f.server.Name); err != nil {
		return err
	}
	if err := f.Operator.SetServerState(ctx, f.server.Name, admin.ServerDead); err != nil {
		return err
	}
	f.loss.End = time.Now().UnixNano()
	f.Printf("Killed %s with SIGKILL and declared it dead.", f.server.Name)
	_, err = f.Operator.WaitForStatus(ctx, func(status admin.Status) error {
		if status.PendingRepairCount > 0 {
			return fmt.Errorf("%d repairs are pending after the loss of %s", status.PendingRepairCount, f.server.Name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	f.redundantAt = time.Since(load.Start)
	return load.checkRunning(load.Start.Add(f.killedAt))
}

func (f *dataServerKill) Finish(_ context.Context, result *workload.Result, measured *Measurements) (history.Faults, error) {
	writes, killSecond := result.Latencies.UnwatchedWrites, int(f.killedAt/time.Second)
	getP99 := func(from, to int) float64 { return histogram.ToMilliseconds(writes.Sum(from, to).GetQuantile(0.99)) }
	measured.DataServerKill = &DataServerKillMeasurements{
		ServerName: f.server.Name, KilledAtSeconds: f.killedAt.Seconds(), LostMirrorBytes: f.lostMirrorBytes,
		FullRedundancyMS:      histogram.ToMilliseconds(f.redundantAt - f.killedAt),
		OtherFilesP99BeforeMS: getP99(0, killSecond),
		OtherFilesP99RepairMS: getP99(killSecond, int(f.redundantAt/time.Second)+1),
		OtherFilesP99AfterMS:  getP99(killSecond, len(writes)),
	}
	return history.Faults{LostServerAddress: f.server.NFSAddress, ServerLoss: f.loss}, nil
}

func (f *dataServerKill) Close() {}
