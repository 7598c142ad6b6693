// Package scale holds the benchmarks of docs/scaling.md that the nightly load does
// not cover: a large namespace, and one file that all clients read.
package scale

import (
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A populated tree is /bulk/PROJECT/RUN/FILE. A file's index determines its path and its size.
const (
	treeName = "bulk"
	// FilesPerRun is the number of files in one directory.
	FilesPerRun    = 1000
	runsPerProject = 200
)

func getProjectName(run int) string { return fmt.Sprintf("project-%04d", run/runsPerProject) }

func getRunName(run int) string { return fmt.Sprintf("run-%06d", run) }

func getRunPath(run int) string {
	return "/" + treeName + "/" + getProjectName(run) + "/" + getRunName(run)
}

func getFileName(index int) string {
	return fmt.Sprintf("sample-%08x_L%03d.fastq.gz", uint32(hashIndex(index)), index%FilesPerRun)
}

func getFilePath(index int) string { return getRunPath(index/FilesPerRun) + "/" + getFileName(index) }

// getFileSize returns a size between one block and 16 GiB, with a uniform logarithm.
func getFileSize(index int) uint64 {
	hash := hashIndex(index)
	lowerBound := uint64(object.BlockSize) << (hash % 22)
	return lowerBound + hash>>8%lowerBound
}

func hashIndex(index int) uint64 {
	var generator rand.PCG
	generator.Seed(uint64(index), 0)
	return generator.Uint64()
}

func generateData(seed uint64, length int) []byte {
	generator := rand.New(rand.NewPCG(seed, 1))
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(generator.Uint32())
	}
	return data
}

// runInParallel calls run for each index below count, from at most workerCount goroutines, until one fails.
func runInParallel(ctx context.Context, count, workerCount int, run func(ctx context.Context, index int) error) error {
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	for index := 0; index < count && workerCtx.Err() == nil; index++ {
		workers.Go(func() error { return run(workerCtx, index) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// parallelConnectCount is the number of clients that connect or close at once.
const parallelConnectCount = 32

// clientGroup holds clients that each have their own session and connections.
type clientGroup []*client.Client

// connectClients returns count clients. The caller closes them, also after an error.
func connectClients(ctx context.Context, addresses []string, count int, options client.Options) (clientGroup, error) {
	clients := make(clientGroup, count)
	return clients, runInParallel(ctx, count, parallelConnectCount, func(ctx context.Context, index int) (err error) {
		clients[index], err = client.Dial(ctx, addresses, options)
		return err
	})
}

func (g clientGroup) close(ctx context.Context) {
	// A session that cannot be ended expires.
	_ = runInParallel(context.WithoutCancel(ctx), len(g), parallelConnectCount, func(_ context.Context, index int) error {
		if g[index] != nil {
			_ = g[index].Shutdown(ctx)
		}
		return nil
	})
}
