package scale

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// workersPerClient is the number of operations that each client has in progress.
const workersPerClient = 8

// MetadataConfig describes a benchmark on a populated tree.
type MetadataConfig struct {
	FileCount, ClientCount int
	// Duration is the length of each phase.
	Duration time.Duration
	// WarmUpDuration is the length of the unmeasured lookups that fill the caches first.
	WarmUpDuration time.Duration
	Seed           uint64
}

// MetadataReport holds closed-loop rates, and figures of the MDS process.
type MetadataReport struct {
	FileCount        int     `json:"file_count"`
	LookupsPerSecond float64 `json:"lookups_per_second"`
	CreatesPerSecond float64 `json:"creates_per_second"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	// PeakMemoryBytes is the largest resident size since the process started.
	PeakMemoryBytes uint64 `json:"mds_peak_memory_bytes"`
	DiskBytes       uint64 `json:"mds_disk_bytes"`
	// RestartStallMS is the time from a SIGKILL under load until every client has completed a new lookup.
	RestartStallMS float64 `json:"restart_stall_ms"`
}

// metadataWorker performs one operation at a time.
type metadataWorker struct {
	*client.Client
	index, workerCount, fileCount int
	random                        *rand.Rand
	// block is what the worker last saved, in the file with the index savedIndex, which is -1 at first.
	block      []byte
	savedIndex int
}

// RunMetadata measures lookups, creates and commits, and then kills and restarts the MDS.
func RunMetadata(ctx context.Context, cluster *localcluster.Cluster, config MetadataConfig) (report MetadataReport, err error) {
	if err := checkFileCount(config.FileCount); err != nil {
		return report, err
	}
	if maxCount := config.FileCount / workersPerClient; config.ClientCount < 1 || config.ClientCount > maxCount || config.Duration <= 0 {
		return report, fmt.Errorf("client count %d and duration %v, expected 1 to %d clients and a positive duration", config.ClientCount, config.Duration, maxCount)
	}
	clients, err := connectClients(ctx, cluster.MDSAddresses(), config.ClientCount, client.Options{})
	defer clients.close(ctx)
	if err != nil {
		return report, err
	}
	workers := make([]*metadataWorker, len(clients)*workersPerClient)
	for index := range workers {
		random := rand.New(rand.NewPCG(config.Seed, uint64(index)))
		workers[index] = &metadataWorker{
			Client: clients[index%len(clients)], index: index, workerCount: len(workers), fileCount: config.FileCount,
			random: random, block: generateData(random.Uint64(), object.BlockSize), savedIndex: -1,
		}
	}
	report.FileCount = config.FileCount
	if _, err := measureRate(ctx, workers, config.WarmUpDuration, (*metadataWorker).lookUpFile); err != nil {
		return report, err
	}
	for _, phase := range []struct {
		rate    *float64
		operate func(*metadataWorker, context.Context) error
	}{
		{&report.LookupsPerSecond, (*metadataWorker).lookUpFile},
		{&report.CreatesPerSecond, (*metadataWorker).createFile},
		{&report.CommitsPerSecond, (*metadataWorker).commitBlock},
	} {
		if *phase.rate, err = measureRate(ctx, workers, config.Duration, phase.operate); err != nil {
			return report, err
		}
	}
	if err := measureRestart(ctx, cluster, clients, workers, &report); err != nil {
		return report, err
	}
	return report, runInParallel(ctx, len(workers), len(workers), func(ctx context.Context, index int) error {
		return workers[index].checkSavedBlock(ctx)
	})
}

func measureRate(ctx context.Context, workers []*metadataWorker, duration time.Duration, operate func(*metadataWorker, context.Context) error) (float64, error) {
	var count atomic.Int64
	start := time.Now()
	err := runInParallel(ctx, len(workers), len(workers), func(ctx context.Context, index int) (err error) {
		for ; err == nil && time.Since(start) < duration; count.Add(1) {
			err = operate(workers[index], ctx)
		}
		return err
	})
	return float64(count.Load()) / time.Since(start).Seconds(), err
}

// drawIndex returns an index below count. Popularity follows Zipf's law with
// exponent 1, and the popular indexes are scattered over the whole range.
func (w *metadataWorker) drawIndex(count int) int {
	const largePrime = 2654435761
	rank := uint64(math.Pow(float64(count+1), w.random.Float64()))
	return int(rank * largePrime % uint64(count))
}

func (w *metadataWorker) lookUpFile(ctx context.Context) error {
	index := w.drawIndex(w.fileCount)
	attributes, err := w.Resolve(ctx, getFilePath(index))
	if expected := getFileSize(index); err == nil && attributes.Size != expected {
		return fmt.Errorf("%s has size %d, expected %d", getFilePath(index), attributes.Size, expected)
	}
	return err
}

func (w *metadataWorker) createFile(ctx context.Context) error {
	path := fmt.Sprintf("%s/output-%016x", getRunPath(w.drawIndex(w.fileCount/FilesPerRun)), rand.Uint64())
	file, err := w.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	return file.CloseContext(ctx)
}

// commitBlock saves a new block in one of the files that only this worker writes.
func (w *metadataWorker) commitBlock(ctx context.Context) error {
	for offset := 0; offset < len(w.block); offset += 8 {
		binary.LittleEndian.PutUint64(w.block[offset:], w.random.Uint64())
	}
	shareLength := w.fileCount / w.workerCount
	w.savedIndex = w.index*shareLength + w.drawIndex(shareLength)
	return saveFirstBlock(ctx, w.Client, w.savedIndex, w.block)
}

func (w *metadataWorker) checkSavedBlock(ctx context.Context) error {
	if w.savedIndex < 0 {
		return nil
	}
	file, err := w.Open(ctx, getFilePath(w.savedIndex))
	if err != nil {
		return err
	}
	actual := make([]byte, len(w.block))
	if _, err = file.ReadAtContext(ctx, actual, 0); err == nil && !bytes.Equal(actual, w.block) {
		err = fmt.Errorf("%s does not start with its last saved block", file.Name())
	}
	return errors.Join(err, file.CloseContext(ctx))
}

// measureRestart records the memory and the disk usage of the MDS, and restarts it during commits.
func measureRestart(ctx context.Context, cluster *localcluster.Cluster, clients clientGroup, workers []*metadataWorker, report *MetadataReport) error {
	const loadDuration = time.Second
	node, err := cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	status, err := cluster.GetNodeStatus(node.Name)
	if err != nil {
		return err
	}
	if report.PeakMemoryBytes, err = readPeakMemory(status.PID); err != nil {
		return err
	}
	if report.DiskBytes, err = sumFileSizes(node.Directory); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loadResult := make(chan error, 1)
	go func() {
		_, err := measureRate(ctx, workers, loadDuration, (*metadataWorker).commitBlock)
		loadResult <- err
	}()
	time.Sleep(loadDuration / 2)
	killTime := time.Now()
	if err := errors.Join(cluster.KillNode(node.Name), cluster.StartNode(node.Name)); err != nil {
		return err
	}
	err = runInParallel(ctx, len(clients), len(clients), func(ctx context.Context, index int) error {
		_, err := clients[index].Resolve(ctx, getFilePath(index))
		return err
	})
	report.RestartStallMS = histogram.ToMilliseconds(time.Since(killTime))
	return errors.Join(err, <-loadResult)
}

func readPeakMemory(pid int) (uint64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	var kibibytes uint64
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	if _, err := fmt.Sscan(value, &kibibytes); err != nil {
		return 0, fmt.Errorf("parse VmHWM of process %d: %w", pid, err)
	}
	return kibibytes << 10, nil
}

// sumFileSizes ignores the files that are deleted during its walk.
func sumFileSizes(directory string) (total uint64, err error) {
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil {
			total += uint64(info.Size())
		}
		return nil
	})
	return total, err
}
