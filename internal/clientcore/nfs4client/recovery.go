package nfs4client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// Recovery sends requests on a session that is not yet open to others.
type Recovery struct {
	session *Session
	table   *slotTable
	// isComplete means that the server has executed RECLAIM_COMPLETE.
	isComplete bool
}

// TaskGroup is a list of tasks with one credential.
type TaskGroup struct {
	Credential *rpc.Credential
	Tasks      []Task
}

// RunTasks returns once all tasks are done, in any order, or the session is lost.
func (r *Recovery) RunTasks(ctx context.Context, groups []TaskGroup) error {
	var workers errgroup.Group
	workers.SetLimit(maxRecoveryBatchesInFlight)
	for _, group := range groups {
		for tasks := range slices.Chunk(group.Tasks, r.table.tasksPerBatch) {
			workers.Go(func() error { return r.runBatch(ctx, group.Credential, tasks) })
		}
	}
	return workers.Wait()
}

func (r *Recovery) runBatch(ctx context.Context, credential *rpc.Credential, tasks []Task) error {
	for len(tasks) > 0 {
		current := &batch{tasks: tasks}
		_, err := r.session.sendOn(ctx, r.table, &Request{Credential: credential, Build: current.build, Apply: current.apply})
		if IsAbandoned(err) || current.reachedCount == 0 {
			return err
		}
		tasks = slices.Concat(tasks[current.reachedCount:], current.delayed)
		if len(current.delayed) > 0 {
			if err := sleepWithJitter(ctx, taskRetryDelay); err != nil {
				return err
			}
		}
	}
	return nil
}

// RunLastReclaims is RunTasks for the tasks that no other reclaim or error report follows. If they
// fit one compound, RECLAIM_COMPLETE joins it. The server reaches that only if all of them succeed.
func (r *Recovery) RunLastReclaims(ctx context.Context, groups []TaskGroup) error {
	if len(groups) != 1 || len(groups[0].Tasks) >= r.table.tasksPerBatch {
		return r.RunTasks(ctx, groups)
	}
	credential := groups[0].Credential
	reclaims := &batch{tasks: groups[0].Tasks}
	if err := r.completeReclaim(ctx, credential, reclaims); IsAbandoned(err) || reclaims.reachedCount == 0 {
		return err
	}
	return r.runBatch(ctx, credential, slices.Concat(reclaims.tasks[reclaims.reachedCount:], reclaims.delayed))
}

// completeReclaim sends reclaims, which may be empty, and RECLAIM_COMPLETE. A nil credential is that of the session.
func (r *Recovery) completeReclaim(ctx context.Context, credential *rpc.Credential, reclaims *batch) error {
	var root nfs4.GetAttrResult
	_, err := r.session.sendOn(ctx, r.table, &Request{Credential: credential, Apply: reclaims.apply, Build: func(compound *Compound) {
		reclaims.build(compound)
		compound.Add(&nfs4.PutRootFHArgs{}, nil)
		compound.Add(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrLeaseTime, nfs4.AttrFileHandle)}, &root)
		compound.Add(&nfs4.ReclaimCompleteArgs{}, nil)
	}})
	// The reclaims use no name, so these are errors of PUTROOTFH.
	if errors.Is(err, nfs4.ErrNoEnt) || errors.Is(err, nfs4.ErrNotDir) {
		if r.session.identity.reclaimedClientID == 0 {
			return errNoRoot
		}
		// A running client needs its session to save and close its files.
		root.Attributes.LeaseTime = uint32(time.Duration(r.session.leasePeriod.Load()) / time.Second)
		_, err = r.session.sendOn(ctx, r.table, &Request{Build: func(compound *Compound) { compound.Add(&nfs4.ReclaimCompleteArgs{}, nil) }})
	}
	if err != nil && !errors.Is(err, nfs4.ErrCompleteAlready) {
		return err
	}
	r.isComplete = true
	r.session.identity.reclaimedClientID = r.table.clientID
	r.table.root = root.Attributes.FileHandle
	r.session.leasePeriod.Store(int64(time.Duration(max(root.Attributes.LeaseTime, 1)) * time.Second))
	return nil
}
