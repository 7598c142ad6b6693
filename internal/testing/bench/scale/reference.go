package scale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// maxReferenceSize limits the copy of the file that the benchmark compares each read with.
const maxReferenceSize = 4 << 30

// ReferenceConfig describes random reads of one file. Instances on several
// machines share the file if they have the same Path and Size.
type ReferenceConfig struct {
	MDSAddresses   []string
	Path           string
	Size, ReadSize uint64
	ClientCount    int
	// The run lasts a whole number of intervals.
	Duration, Interval time.Duration
	// ReportInterval receives each interval when it ends.
	ReportInterval func(ReferenceInterval)
}

// ReferenceInterval is the traffic of one interval.
type ReferenceInterval struct {
	End time.Time `json:"end"`
	// BytesPerSecond counts the bytes that were read and found correct.
	BytesPerSecond float64 `json:"bytes_per_second"`
	// BytesByServer counts the bytes received from each data server address that sent any.
	BytesByServer map[string]uint64 `json:"bytes_by_server"`
	// BusiestShare is the largest fraction of those bytes that one server sent.
	BusiestShare float64 `json:"busiest_share"`
}

// RunReference creates the file if it is absent, and has each client keep one read in progress.
func RunReference(ctx context.Context, config ReferenceConfig) (intervals []ReferenceInterval, err error) {
	switch {
	case config.ReadSize == 0 || config.Size < config.ReadSize || config.Size > maxReferenceSize:
		return nil, fmt.Errorf("read size %d and file size %d, expected 0 < read size <= file size <= %d", config.ReadSize, config.Size, uint64(maxReferenceSize))
	case config.ClientCount < 1:
		return nil, fmt.Errorf("client count %d, expected at least 1", config.ClientCount)
	case config.Interval <= 0 || config.Duration < config.Interval:
		return nil, fmt.Errorf("interval %v and duration %v, expected 0 < interval <= duration", config.Interval, config.Duration)
	}
	meter := &trafficMeter{excludedAddresses: config.MDSAddresses}
	clients, err := connectClients(ctx, config.MDSAddresses, config.ClientCount, client.Options{DialContext: meter.dial})
	defer clients.close(ctx)
	if err != nil {
		return nil, err
	}
	content := generateData(config.Size, int(config.Size))
	if err := publishFile(ctx, clients[0], config.Path, content); err != nil {
		return nil, err
	}

	readCtx, stopReads := context.WithCancel(ctx)
	defer stopReads()
	readResult := make(chan error, 1)
	go func() {
		readResult <- runInParallel(readCtx, len(clients), len(clients), func(ctx context.Context, index int) error {
			return readRandomly(ctx, clients[index], config, content, &meter.checkedBytes)
		})
	}()
	start := time.Now()
	for range config.Duration / config.Interval {
		select {
		case err := <-readResult:
			return nil, err
		case <-time.After(config.Interval):
		}
		interval := meter.takeInterval(start)
		config.ReportInterval(interval)
		intervals, start = append(intervals, interval), interval.End
	}
	stopReads()
	if err := <-readResult; !errors.Is(err, context.Canceled) {
		return nil, err
	}
	return intervals, nil
}

// publishFile makes path appear with its whole content, unless it exists.
func publishFile(ctx context.Context, writer *client.Client, path string, content []byte) error {
	if _, err := writer.Stat(ctx, path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := fmt.Sprintf("%s.%016x", path, rand.Uint64())
	if err := writer.WriteFile(ctx, temporaryPath, content, 0o644); err != nil {
		return err
	}
	if err := writer.Link(ctx, temporaryPath, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return writer.Remove(ctx, temporaryPath)
}

// readRandomly reads until ctx ends or a read fails. Closing the client closes the file.
func readRandomly(ctx context.Context, reader *client.Client, config ReferenceConfig, content []byte, checkedBytes *atomic.Uint64) error {
	file, err := reader.Open(ctx, config.Path)
	if err != nil {
		return err
	}
	for buffer := make([]byte, config.ReadSize); ctx.Err() == nil; checkedBytes.Add(config.ReadSize) {
		offset := rand.Uint64N(config.Size - config.ReadSize + 1)
		if _, err := file.ReadAtContext(ctx, buffer, int64(offset)); err != nil {
			return err
		}
		if !bytes.Equal(buffer, content[offset:][:len(buffer)]) {
			return fmt.Errorf("%s: the %d bytes at offset %d are wrong for a file of size %d", config.Path, len(buffer), offset, config.Size)
		}
	}
	return ctx.Err()
}

// trafficMeter counts the bytes that connections receive from each address.
type trafficMeter struct {
	excludedAddresses []string
	checkedBytes      atomic.Uint64
	// counters maps an address to its *atomic.Uint64.
	counters sync.Map
}

func (m *trafficMeter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil || slices.Contains(m.excludedAddresses, address) {
		return connection, err
	}
	counter, _ := m.counters.LoadOrStore(address, new(atomic.Uint64))
	return meteredConnection{connection, counter.(*atomic.Uint64)}, nil
}

// takeInterval returns the traffic since start, and resets the counters.
func (m *trafficMeter) takeInterval(start time.Time) ReferenceInterval {
	interval := ReferenceInterval{End: time.Now(), BytesByServer: map[string]uint64{}}
	interval.BytesPerSecond = float64(m.checkedBytes.Swap(0)) / interval.End.Sub(start).Seconds()
	var total, highest uint64
	m.counters.Range(func(address, counter any) bool {
		if count := counter.(*atomic.Uint64).Swap(0); count > 0 {
			interval.BytesByServer[address.(string)] = count
			total, highest = total+count, max(highest, count)
		}
		return true
	})
	interval.BusiestShare = float64(highest) / float64(max(1, total))
	return interval
}

type meteredConnection struct {
	net.Conn
	receivedBytes *atomic.Uint64
}

func (c meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(uint64(count))
	return count, err
}
