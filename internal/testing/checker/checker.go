// Package checker runs a recorded load through faults, and checks the record against
// each promise in docs/guarantees.md. It uses only the interfaces that users have.
package checker

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/faults"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	progressInterval       = 10 * time.Second
	clientsPerFaultyWorker = 25
)

// Config describes one run. The fields that load.Config also has mean the same.
type Config struct {
	// Cluster, if not nil, is a local cluster that nothing else uses. The run injects faults into it.
	Cluster *localcluster.Cluster
	// LosesDisks lets those faults wipe disks and roll them back.
	LosesDisks bool
	// CertificatePath, if not empty, makes every client use TLS. The default is that of Cluster.
	CertificatePath string
	// MDSAddresses and Operator are needed if Cluster is nil.
	MDSAddresses      []string
	Operator          *admin.Client
	HasExternalFaults bool
	// HasClientFaults lets clients crash and cut themselves off although Cluster is nil.
	HasClientFaults bool
	// LeasePeriod and RecallTimeout are taken from Cluster if that is not nil. Zero means the server's default.
	LeasePeriod, RecallTimeout time.Duration
	Mounts                     []load.Mount

	Prefix      string
	ClientCount int
	// FaultyWorkerCount defaults to 2, plus one for each clientsPerFaultyWorker clients.
	FaultyWorkerCount int
	Seed              uint64
	// Duration is the time in which test cases and faults start.
	Duration time.Duration
	// AuditDelay is an idle time before the final audit, in which the data servers defragment.
	AuditDelay time.Duration
	Timeout    time.Duration
	// Progress receives the faults, totals and violations as they occur.
	Progress io.Writer
	// ClientLog, if not nil, receives the log of the clients.
	ClientLog  io.Writer
	WrapClient func(load.Client) load.Client
	// ExpectedViolation is for a planted bug that breaks several promises in an unknown order.
	// A violation whose text does not contain it is only logged, and the run continues.
	ExpectedViolation string
}

// CheckParameters returns an error that names an invalid parameter. It ignores the cluster.
func (c Config) CheckParameters() error {
	switch {
	case c.ClientCount < 1:
		return fmt.Errorf("client count %d, expected at least 1", c.ClientCount)
	case c.Duration <= 0 || c.Timeout <= 0:
		return fmt.Errorf("duration %v and timeout %v, expected positive durations", c.Duration, c.Timeout)
	case strings.Contains(c.Prefix, "/") || strings.Trim(c.Prefix, ".") == "":
		return fmt.Errorf("name prefix %q, expected the name of a directory without a slash", c.Prefix)
	}
	return nil
}

// Run runs the load until config.Duration has passed or a promise is broken, and then
// audits the files. It fails only if ctx ends; Report.Check gives the verdict.
func Run(ctx context.Context, config Config) (*Report, error) {
	if config.Cluster != nil {
		config.MDSAddresses, config.Operator = config.Cluster.MDSAddresses(), config.Cluster.Admin()
		config.CertificatePath = cmp.Or(config.CertificatePath, config.Cluster.CertificatePath())
		config.LeasePeriod = config.Cluster.Config().LeasePeriod
		config.RecallTimeout = config.Cluster.Config().RecallTimeout
	}
	clientLogger := slog.New(slog.DiscardHandler)
	if config.ClientLog != nil {
		clientLogger = slog.New(slog.NewTextHandler(config.ClientLog, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	progress := log.New(config.Progress, "", log.Ltime|log.Lmicroseconds|log.LUTC)
	// runCtx ends at the first violation, which leaves the cluster close to the state that caused it.
	runCtx, abort := context.WithCancel(ctx)
	defer abort()
	recorder := load.NewRecorder(func(violation model.Violation) {
		progress.Printf("violation of %s in %s: %s", violation.Check, violation.Subject, violation.Description)
		abort()
	})
	recorder.SelectViolation = func(violation model.Violation) bool {
		isExpected := strings.Contains(violation.String(), config.ExpectedViolation)
		if !isExpected {
			progress.Printf("skip the unexpected violation %v", violation)
		}
		return isExpected
	}
	clients := load.New(load.Config{
		CertificatePath: config.CertificatePath,
		MDSAddresses:    config.MDSAddresses, Operator: config.Operator, Prefix: config.Prefix, ClientCount: config.ClientCount, Seed: config.Seed,
		Timeout: config.Timeout, HasExternalFaults: config.HasExternalFaults, Mounts: config.Mounts,
		Recorder: recorder, Logger: clientLogger, WrapClient: config.WrapClient,
		FaultyWorkerCount: cmp.Or(config.FaultyWorkerCount, 2+config.ClientCount/clientsPerFaultyWorker),
		LeasePeriod:       cmp.Or(config.LeasePeriod, clientstate.DefaultLeasePeriod),
		RecallTimeout:     cmp.Or(config.RecallTimeout, recovery.DefaultTiming.RecallTimeout),
	})
	if config.HasClientFaults {
		clients.EnableClientFaults()
	}
	driver := faults.New(faults.Config{
		Cluster: config.Cluster, Load: clients, Recorder: recorder, Seed: config.Seed, LosesDisks: config.LosesDisks, Timeout: config.Timeout, Printf: progress.Printf,
	})
	recordDriverError := func(err error) {
		if err != nil && runCtx.Err() == nil {
			recorder.AddViolations("cluster", model.NewViolation(model.CheckLiveness, "%v", err))
		}
	}

	start := time.Now()
	startCtx, cancel := context.WithTimeout(runCtx, config.Duration)
	defer cancel()
	faultsEnded := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() { printProgress(startCtx, progress, recorder) })
	group.Go(func() { clients.Run(runCtx, faultsEnded) })
	if config.Cluster != nil {
		recordDriverError(driver.Run(runCtx, startCtx.Done()))
	}
	<-startCtx.Done()
	close(faultsEnded)
	group.Wait()
	elapsed := time.Since(start)

	select {
	case <-runCtx.Done():
	case <-time.After(config.AuditDelay):
	}
	if runCtx.Err() == nil {
		progress.Print("read every retained file from every mirror")
		if config.HasExternalFaults || clients.WaitUntilVerified(runCtx) {
			clients.AuditFiles(runCtx)
		}
	}
	if config.Cluster != nil {
		recordDriverError(driver.CheckEventLogs())
	}
	clients.Close(runCtx)
	if runCtx.Err() == nil && config.Cluster != nil {
		recordDriverError(driver.CheckHealth(runCtx))
	}
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("the check is incomplete: %w", err)
	}
	return newReport(config.Seed, clients.GetClientCount(), elapsed, recorder.GetTotals(), driver.GetResult()), nil
}

func printProgress(ctx context.Context, progress *log.Logger, recorder *load.Recorder) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
			totals := recorder.GetTotals()
			progress.Printf("%d calls, %d saved writes, longest call %v", totals.CallCount, totals.SavedWriteCount, totals.LongestCall.Round(time.Millisecond))
		}
	}
}
