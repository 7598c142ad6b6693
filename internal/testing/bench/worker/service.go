// Package worker runs the clients of a benchmark in several processes, because
// one process cannot hold a connection from every client to every data server.
// The coordinator calls each worker over its standard input and output.
package worker

import (
	"context"
	"io"
	"log/slog"
	"net/rpc"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/gctuning"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
)

// Empty is the argument or reply of a call that has none.
type Empty struct{}

// service exposes one workload.Load through net/rpc. Configure is the first call.
type service struct {
	ctx     context.Context
	load    *workload.Load
	timeout time.Duration
}

func (s *service) Configure(config workload.Config, _ *Empty) (err error) {
	s.timeout = config.Timeout
	s.load, err = workload.NewLoad(config)
	return err
}

func (s *service) runWithTimeout(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout)
	defer cancel()
	return run(ctx)
}

func (s *service) WriteReferenceFiles(Empty, *Empty) error {
	return s.runWithTimeout(s.load.WriteReferenceFiles)
}

func (s *service) Prepare(Empty, *Empty) error { return s.runWithTimeout(s.load.Prepare) }

func (s *service) Run(start time.Time, _ *Empty) error {
	s.load.Run(s.ctx, start)
	return context.Cause(s.ctx)
}

func (s *service) GetProgress(_ Empty, progress *workload.Progress) error {
	*progress = s.load.GetProgress()
	return nil
}

func (s *service) Finish(_ Empty, result *workload.Result) error {
	return s.runWithTimeout(func(ctx context.Context) error {
		defer s.load.Close()
		*result = s.load.Finish(ctx)
		return nil
	})
}

// pipePair joins two pipes into one connection.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// cancelingReader cancels a context at the end of its input.
type cancelingReader struct {
	io.Reader
	cancel context.CancelFunc
}

func (r cancelingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil {
		r.cancel()
	}
	return count, err
}

// heapHeadroom is the allocation between two garbage collections, in bytes.
const heapHeadroom = 256 << 20

// Serve answers the coordinator until input or ctx ends. The process must exit
// afterwards, because calls may still be in progress.
func Serve(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	gctuning.ConfigureHeap(heapHeadroom, slog.Default())
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &service{ctx: ctx}); err != nil {
		return err
	}
	go server.ServeConn(pipePair{cancelingReader{input, cancel}, output})
	<-ctx.Done()
	return nil
}
