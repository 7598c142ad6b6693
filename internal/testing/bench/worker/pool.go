package worker

import (
	"context"
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
)

const (
	serviceName = "Worker"
	// maxClientCount keeps a worker below 20,000 descriptors with up to 180 data servers.
	maxClientCount = 100
)

// Pool controls the worker processes of one run.
type Pool struct{ processes []*process }

type process struct {
	command *exec.Cmd
	calls   *rpc.Client
}

// Start divides the clients of config among new processes, each of which runs
// commandLine and calls Serve. It returns once all files are open.
func Start(ctx context.Context, commandLine []string, config workload.Config) (_ *Pool, err error) {
	pool := &Pool{}
	defer func() {
		if err != nil {
			pool.Close()
		}
	}()
	processCount := (config.ClientCount + maxClientCount - 1) / maxClientCount
	// Many runtimes that each expect the whole machine spend their time on idle threads.
	coreCount := runtime.GOMAXPROCS(0)
	threadCount := min(coreCount, max(2, coreCount*3/4/processCount))
	if processCount > coreCount {
		threadCount = 1
	}
	for index := range processCount {
		started, err := startProcess(commandLine, threadCount)
		if err != nil {
			return nil, fmt.Errorf("start worker %d: %w", index, err)
		}
		pool.processes = append(pool.processes, started)
		config.FirstClientIndex, config.EndClientIndex = index*config.ClientCount/processCount, (index+1)*config.ClientCount/processCount
		if err := started.callMethod(ctx, "Configure", config, &Empty{}); err != nil {
			return nil, err
		}
	}
	if err := pool.processes[0].callMethod(ctx, "WriteReferenceFiles", Empty{}, &Empty{}); err != nil {
		return nil, err
	}
	_, err = callAll[Empty](ctx, pool, "Prepare", Empty{})
	return pool, err
}

func startProcess(commandLine []string, threadCount int) (*process, error) {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", threadCount))
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &process{command: command, calls: rpc.NewClient(pipePair{output, input})}, nil
}

func (p *process) callMethod(ctx context.Context, method string, argument, reply any) error {
	select {
	case call := <-p.calls.Go(serviceName+"."+method, argument, reply, nil).Done:
		if call.Error != nil {
			return fmt.Errorf("worker process %d: %s: %w", p.command.Process.Pid, method, call.Error)
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func callAll[Reply any](ctx context.Context, pool *Pool, method string, argument any) ([]Reply, error) {
	replies := make([]Reply, len(pool.processes))
	calls, ctx := errgroup.WithContext(ctx)
	for index, called := range pool.processes {
		calls.Go(func() error { return called.callMethod(ctx, method, argument, &replies[index]) })
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}

// Run calls workload.Load.Run in every worker.
func (p *Pool) Run(ctx context.Context, start time.Time) error {
	_, err := callAll[Empty](ctx, p, "Run", start)
	return err
}

// GetProgress returns the progress of all workers together.
func (p *Pool) GetProgress(ctx context.Context) (total workload.Progress, err error) {
	replies, err := callAll[workload.Progress](ctx, p, "GetProgress", Empty{})
	for _, progress := range replies {
		total.Merge(progress)
	}
	return total, err
}

// Finish calls workload.Load.Finish in every worker, and merges the results.
func (p *Pool) Finish(ctx context.Context) (workload.Result, error) {
	replies, err := callAll[workload.Result](ctx, p, "Finish", Empty{})
	total := workload.Result{Files: history.Files{}}
	for _, result := range replies {
		total.Findings.Merge(result.Findings)
		total.Latencies.Merge(result.Latencies)
		total.Files.Merge(result.Files)
	}
	return total, err
}

// Close ends all workers.
func (p *Pool) Close() {
	// A worker holds nothing that needs saving, and its failures reach the caller through its calls.
	for _, ended := range p.processes {
		_ = ended.calls.Close()
		_ = ended.command.Process.Kill()
	}
	for _, ended := range p.processes {
		_ = ended.command.Wait()
	}
}
