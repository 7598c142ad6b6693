package load

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// jobsKind appends as far as Linux promises it: on one host at a time.
var jobsKind = testCaseKind{name: "jobs", run: runJobsTestCase, retainedCount: 24}

// addJobWorkers adds two workers for each mount with RunsJobs. Their first two actors use
// that mount, and the third uses the Go client or the next mount.
func (l *Load) addJobWorkers() {
	mounts := l.config.Mounts
	for index := range mounts {
		if !mounts[index].RunsJobs {
			continue
		}
		for _, otherHost := range []*Mount{nil, &mounts[(index+1)%len(mounts)]} {
			w := l.newWorker(fmt.Sprintf("%s%d", jobsKind.name, len(l.workers)), jobsKind)
			w.actors[0].mount, w.actors[1].mount, w.actors[2].mount = &mounts[index], &mounts[index], otherHost
			l.workers = append(l.workers, w)
			l.actors = append(l.actors, w.actors...)
		}
	}
}

// runJobsTestCase lets one job append to a log while another host follows it. Then two jobs of the first host append at once.
func runJobsTestCase(ctx context.Context, e *testCase) {
	tracked := e.createLog(ctx)
	if tracked == nil {
		return
	}
	const followerIndex = 2
	runJob := func(a *actor) { e.useFile(ctx, a, tracked, os.O_WRONLY|os.O_APPEND, appendAndSyncRecords) }
	var isFinished atomic.Bool
	e.runActors(func(index int, a *actor) {
		if index == 0 {
			runJob(a)
			isFinished.Store(true)
		}
		for isLast := false; index == followerIndex && !isLast; time.Sleep(logPollInterval) {
			isLast = isFinished.Load()
			e.useFile(ctx, a, tracked, os.O_RDONLY, readLog)
		}
	})
	e.runActors(func(index int, a *actor) {
		if index != followerIndex {
			runJob(a)
		}
	})
	e.checkLog(tracked, e.useFile(ctx, e.actors[followerIndex], tracked, os.O_RDONLY, readLog))
}

func appendAndSyncRecords(ctx context.Context, s *session) error {
	return s.repeatCalls(8, func() error {
		if s.random.IntN(3) == 0 {
			return s.saveWrites(ctx, s.file.SyncContext)
		}
		return s.appendRecord(ctx, s.drawRecordSize())
	})
}
