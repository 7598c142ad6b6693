// Package workload generates the nightly load of a group of clients, measures
// its latencies, and checks every saved byte afterwards.
package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

const (
	// parallelClientCount is the number of clients that connect, close or check at once.
	parallelClientCount = 32
	// One in sampleInterval files is checked before its deletion, at most maxSampleCount at once.
	sampleInterval = 16
	maxSampleCount = 16
	// retainedFileCount is the number of finished files that each client keeps.
	retainedFileCount = 2
	// maxFileBlockCount limits the size of a file when LiveBytes would permit more.
	maxFileBlockCount = 1024
)

// Config describes the load of all clients, and the clients that one Load runs.
type Config struct {
	Target
	ClientCount, OpenFileCount int
	WriteSize                  int
	// Rate is the number of saved writes per second. Zero selects a closed loop.
	Rate     float64
	Duration time.Duration
	// LiveBytes is the approximate limit of the total size of all files.
	LiveBytes uint64
	// Timeout limits each phase apart from the load, and the operations in progress at its end.
	Timeout time.Duration
	// WatchedAddress is the NFS address of a data server whose files are measured
	// apart from the others. It may be empty, and requires IsRecorded otherwise.
	WatchedAddress string
	// This Load runs the clients with an index in [FirstClientIndex, EndClientIndex).
	FirstClientIndex, EndClientIndex int
}

// getMaxBlockCount returns the size limit of a file. With the size distribution,
// an open file averages a seventh of that limit.
func (c Config) getMaxBlockCount() float64 {
	return min(maxFileBlockCount, max(1, 7*float64(c.LiveBytes)/float64(c.OpenFileCount)/float64(c.WriteSize)))
}

// Result is the outcome of a Load.
type Result struct {
	Findings  Findings
	Latencies Latencies
	Files     history.Files
}

// Load runs a group of clients. Call Prepare, Run, Finish and Close in this
// order; only GetProgress may run concurrently with them.
type Load struct {
	measurements
	config   Config
	operator *admin.Client
	checker  *Checker
	start    time.Time
	// members has one entry for each client, and one for the writer of the reference files.
	members     []*member
	samples     sync.WaitGroup
	sampleSlots chan struct{}
}

// member is one client of a Load.
type member struct {
	*Client
	random  *rand.Rand
	streams []*stream
	outputs []*output
	// longestWrite is guarded by the mutex of the Load.
	longestWrite time.Duration
	// references has the reference files, if this client wrote them.
	references []*File
	// finishedMutex guards finished, which is ordered from oldest to newest.
	finishedMutex sync.Mutex
	finished      []*File
}

// retainFile adds a finished file, and returns the file that must be deleted for it, or nil.
func (m *member) retainFile(file *File) (displaced *File) {
	m.finishedMutex.Lock()
	defer m.finishedMutex.Unlock()
	if m.finished = append(m.finished, file); len(m.finished) > retainedFileCount {
		displaced, m.finished = m.finished[0], m.finished[1:]
	}
	return displaced
}

func (m *member) listFiles() []*File {
	files := slices.Concat(m.references, m.finished)
	for _, output := range m.outputs {
		if output.current != nil {
			files = append(files, output.current)
		}
	}
	return files
}

func (m *member) deriveRandom() *rand.Rand {
	return rand.New(rand.NewPCG(m.random.Uint64(), m.random.Uint64()))
}

func (m *member) addStream(name string, share float64, run operation) {
	m.streams = append(m.streams, &stream{name: m.GetPath(name), share: share, run: run, arrivals: m.deriveRandom()})
}

// NewLoad returns a Load that has no connections yet.
func NewLoad(config Config) (*Load, error) {
	operator, err := config.NewAdminClient(config.Timeout)
	if err != nil {
		return nil, err
	}
	checker, err := NewChecker(operator, config.CertificatePath)
	if err != nil {
		return nil, err
	}
	return &Load{config: config, operator: operator, checker: checker, sampleSlots: make(chan struct{}, maxSampleCount)}, nil
}

func (l *Load) connectMember(ctx context.Context, name string) (*member, error) {
	connected, err := l.config.Connect(ctx, name, nil)
	if err != nil {
		return nil, err
	}
	m := &member{Client: connected}
	l.update(func() { l.members = append(l.members, m) })
	return m, nil
}

// WriteReferenceFiles writes the files that all clients read. One Load of a run
// calls it, before any calls Prepare.
func (l *Load) WriteReferenceFiles(ctx context.Context) error {
	m, err := l.connectMember(ctx, referenceDirectory)
	if err != nil {
		return err
	}
	m.references = make([]*File, referenceFileCount)
	var writers errgroup.Group
	for fileIndex := range m.references {
		writers.Go(func() error {
			file, err := m.CreateFile(ctx, getReferenceName(fileIndex), referenceBlockSize)
			for index := 0; index < referenceBlockCount && err == nil; index++ {
				err = l.saveBlock(ctx, m.Client, file, index)
			}
			if m.references[fileIndex] = file; err != nil {
				return fmt.Errorf("write %s: %w", l.getReferencePath(fileIndex), err)
			}
			return file.Close(ctx)
		})
	}
	return writers.Wait()
}

// Prepare connects the clients and opens their files.
func (l *Load) Prepare(ctx context.Context) error {
	clients, ctx := errgroup.WithContext(ctx)
	clients.SetLimit(parallelClientCount)
	startTime := time.Now()
	for index := l.config.FirstClientIndex; index < l.config.EndClientIndex; index++ {
		clients.Go(func() error {
			err := l.prepareClient(ctx, index)
			l.recordClientTime(phaseOpen, time.Since(startTime))
			return err
		})
	}
	return clients.Wait()
}

func (l *Load) prepareClient(ctx context.Context, clientIndex int) error {
	m, err := l.connectMember(ctx, fmt.Sprintf("client-%d", clientIndex))
	if err == nil && l.config.MountExecutable != "" {
		err = l.config.moveToMount(ctx, m.Client)
	}
	if err != nil {
		return err
	}
	m.random = rand.New(rand.NewPCG(l.config.Seed, uint64(clientIndex)))
	fileCount := (l.config.OpenFileCount + l.config.ClientCount - 1 - clientIndex) / l.config.ClientCount
	harmonicSum := 0.0
	for index := range fileCount {
		harmonicSum += 1 / float64(index+1)
	}
	for index := range fileCount {
		large := &output{load: l, client: m, random: m.deriveRandom(), name: fmt.Sprintf("output-%d", index)}
		if err := large.openFirstFile(ctx); err != nil {
			return fmt.Errorf("open %s: %w", m.GetPath(large.name), err)
		}
		m.outputs = append(m.outputs, large)
		// Popularity follows Zipf's law.
		m.addStream(large.name, (1-smallFileShare)/float64(index+1)/harmonicSum, large.writeBlock)
	}
	small := &output{load: l, client: m, random: m.deriveRandom(), name: "small", isSmall: true}
	m.outputs = append(m.outputs, small)
	m.addStream(small.name, smallFileShare, small.writeBlock)
	reader := &referenceReader{load: l, random: m.deriveRandom()}
	m.addStream(referenceDirectory, readShare, reader.readBlock)
	return reader.openFiles(ctx, m.Client)
}

// Run generates the load from start for Config.Duration, and then closes the files.
// A failed operation ends its stream and is counted in the Result.
func (l *Load) Run(ctx context.Context, start time.Time) {
	// start may come from another process, and then has no monotonic clock reading.
	l.start = time.Now().Add(time.Until(start))
	end := l.start.Add(l.config.Duration)
	var loops sync.WaitGroup
	for _, m := range l.members {
		// Every wait locks the channel of its context, so clients do not share one.
		ctx, cancel := context.WithDeadline(ctx, end.Add(l.config.Timeout))
		defer cancel()
		if l.config.Rate > 0 {
			for _, s := range m.streams {
				loops.Go(func() { l.runOpenLoop(ctx, s, s.share*l.config.Rate/float64(l.config.ClientCount)) })
			}
		} else if len(m.streams) > 0 {
			for range ClosedLoopDepth {
				random := m.deriveRandom()
				loops.Go(func() { l.runClosedLoop(ctx, m.streams, random) })
			}
		}
	}
	loops.Wait()
	l.samples.Wait()
	for _, m := range l.members {
		if len(m.streams) > 0 {
			l.recordClientTime(phaseLoad, m.longestWrite)
		}
	}

	ctx, cancel := context.WithTimeout(ctx, l.config.Timeout)
	defer cancel()
	// The last operations of other processes must not compete with these closes.
	if SleepUntil(ctx, end.Add(time.Second)) != nil {
		return
	}
	l.visitMembers(phaseClose, func(m *member) {
		for _, file := range m.listFiles() {
			if err := file.Close(ctx); err != nil {
				l.addError("close "+m.GetPath(file.Name), err)
			}
		}
	})
}

func (l *Load) visitMembers(phase string, visit func(*member)) {
	startTime := time.Now()
	var visitors errgroup.Group
	visitors.SetLimit(parallelClientCount)
	for _, m := range l.members {
		visitors.Go(func() error {
			visit(m)
			l.recordClientTime(phase, time.Since(startTime))
			return nil
		})
	}
	_ = visitors.Wait() // No visitor returns an error.
}

func (l *Load) recordWrite(writer *member, file *File, scheduledAt time.Time) {
	now := time.Now()
	elapsed, latency := now.Sub(l.start), now.Sub(scheduledAt)
	l.update(func() {
		l.progress.Merge(Progress{SavedWriteCount: 1, LongestWrite: latency})
		writer.longestWrite = max(writer.longestWrite, latency)
		l.latencies.Writes.Record(elapsed, latency)
		if l.config.WatchedAddress != "" && !file.isWatched {
			l.latencies.UnwatchedWrites.Record(elapsed, latency)
		}
	})
}

func (l *Load) recordLatency(latencies *histogram.Histogram, scheduledAt time.Time) {
	latency := time.Since(scheduledAt)
	l.update(func() { latencies.Record(latency) })
}

// startSample checks and then deletes a file in the background. It returns false
// if too many samples are in progress.
func (l *Load) startSample(ctx context.Context, owner *Client, file *File) bool {
	select {
	case l.sampleSlots <- struct{}{}:
	default:
		return false
	}
	l.samples.Go(func() {
		defer func() { <-l.sampleSlots }()
		checkCtx, cancel := context.WithTimeout(ctx, l.config.Timeout)
		defer cancel()
		path := owner.GetPath(file.Name)
		l.addFindings(l.checker.checkSample(checkCtx, path, file))
		if err := l.deleteFile(ctx, owner, file); err != nil {
			l.addError("delete "+path, err)
		}
	})
	return true
}

// GetProgress returns the progress so far.
func (l *Load) GetProgress() (progress Progress) {
	l.update(func() { progress = l.progress })
	return progress
}

// Finish checks every directory and every file, and ends the clients' sessions.
func (l *Load) Finish(ctx context.Context) Result {
	files := history.Files{}
	l.visitMembers(phaseCheck, func(m *member) {
		if err := l.config.leaveMount(ctx, m.Client); err != nil {
			l.addError("unmount "+m.directoryPath, err)
		}
		l.addFindings(l.checker.CheckDirectory(ctx, m.Client, m.Client, m.listFiles()))
		if err := m.Shutdown(ctx); err != nil {
			l.addError("shut down the client of "+m.directoryPath, err)
		}
		if m.Recorder != nil {
			l.update(func() { m.Recorder.CopyTo(files) })
		}
	})
	return Result{Findings: l.findings, Latencies: l.latencies, Files: files}
}

// Close drops all connections.
func (l *Load) Close() {
	for _, m := range l.members {
		m.Abort()
		if m.mount != nil {
			_ = m.mount.stopProcess() // Finish reports this error, unless an earlier one has ended the run.
		}
	}
	l.checker.Close()
	l.operator.Close()
}
