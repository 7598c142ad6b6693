package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/localcluster"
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

// checkCleanRestart restarts the MDS before any other fault. Only then is it known
// that a file which was reclaimed without an error has no reason to be repaired.
func (d *Driver) checkCleanRestart(ctx context.Context) error {
	restart := func() error {
		return d.runWhileKilled(newSleep(ctx, 0), d.Cluster.NodesOfKind(localcluster.KindMDS)...)
	}
	if err := runInOrder(newSleep(ctx, time.Second), restart); err != nil {
		return err
	}
	if !d.Load.WaitUntilSettled(ctx) {
		return errors.New("the cluster did not settle after the first restart")
	}
	var events []eventlog.Event
	for _, node := range d.Cluster.NodesOfKind(localcluster.KindDS) {
		nodeEvents, err := eventlog.ReadEvents(node.Directory)
		if err != nil {
			return err
		}
		events = append(events, nodeEvents...)
	}
	cleanFiles := d.Load.TakeCleanFiles()
	violations, copiedByteCount := model.CheckCleanFiles(events, cleanFiles)
	d.Recorder.AddViolations("cluster", violations...)
	d.updateResult(func(result *Result) {
		result.CleanFileCount, result.CleanFileBytesCopied = len(cleanFiles), copiedByteCount
	})
	return nil
}
