package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// CheckEventLogs checks the repair order in the event log of every data server.
func (d *Driver) CheckEventLogs() (err error) {
	for _, node := range d.Cluster.NodesOfKind(localcluster.KindDS) {
		err = errors.Join(err, d.checkEventLog(node))
	}
	return err
}

func (d *Driver) checkEventLog(node localcluster.Node) error {
	events, err := eventlog.ReadEvents(node.Directory)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(node.Directory)
	if err != nil {
		return err
	}
	isRotated := slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return entry.Name() != eventlog.FileName && strings.HasPrefix(entry.Name(), "events")
	})
	d.Recorder.AddViolations(node.Name, model.CheckRepairEvents(events, !isRotated)...)
	return nil
}

func (d *Driver) readAllEvents() (events []eventlog.Event, err error) {
	for _, node := range d.Cluster.NodesOfKind(localcluster.KindDS) {
		nodeEvents, err := eventlog.ReadEvents(node.Directory)
		if err != nil {
			return nil, err
		}
		events = append(events, nodeEvents...)
	}
	return events, nil
}

func (d *Driver) checkExpectations(expectations ...model.RepairExpectation) {
	events, err := d.readAllEvents()
	if err != nil {
		d.Recorder.AddViolations("cluster", model.NewViolation(model.CheckError, "read the event logs: %v", err))
		return
	}
	d.Recorder.AddViolations("cluster", model.CheckRepairExpectations(events, expectations)...)
	d.updateResult(func(result *Result) { result.RepairExpectationCount += len(expectations) })
}

// runStagedRestart restarts the MDS under the test cases of a load.StagedRestart, and returns the repairs that must follow.
func (d *Driver) runStagedRestart(ctx context.Context) ([]model.RepairExpectation, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	restartTime := time.Now().Add(time.Second)
	members, err := (&sequence{d, rand.New(rand.NewPCG(d.Seed, 0))}).drawMembers(ctx)
	if err != nil {
		return nil, err
	}
	staged := d.Load.StartStagedRestart(ctx, members[0].NFSAddress, d.checkExpectations)
	enterStage := func(stage load.RestartStage) func() error {
		return func() error {
			staged.EnterStage(stage)
			return nil
		}
	}
	if err = runInOrder(
		newSleep(ctx, time.Until(restartTime)),
		enterStage(load.StagePrepared),
		func() error { return d.killAfterQuorumLoss(ctx, members, enterStage(load.StageNotDurable)) },
		enterStage(load.StageRestarting),
		func() error { return d.startNodes(members...) },
		func() error { return d.waitUntilReady(ctx) },
		enterStage(load.StageRestarted),
	); err != nil {
		cancel()
	}
	return staged.Finish(), err
}

// checkCleanRestart restarts the MDS before any other fault. Only then is it known
// that a file which was reclaimed without an error has no reason to be repaired.
func (d *Driver) checkCleanRestart(ctx context.Context) error {
	requiredRepairs, err := d.runStagedRestart(ctx)
	if err != nil {
		return err
	}
	if !d.Load.WaitUntilVerified(ctx) {
		return errors.New("the cluster did not settle after the first restart")
	}
	events, err := d.readAllEvents()
	if err != nil {
		return err
	}
	cleanFiles := d.Load.TakeCleanFiles()
	violations, copiedByteCount := model.CheckCleanFiles(events, cleanFiles)
	d.Recorder.AddViolations("cluster", violations...)
	d.updateResult(func(result *Result) {
		result.CleanFileCount, result.CleanFileBytesCopied = len(cleanFiles), copiedByteCount
	})
	d.checkExpectations(requiredRepairs...)
	return nil
}
