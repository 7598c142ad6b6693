package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
)

// The mix, as fractions of the rate of saved writes.
const (
	smallFileShare = 0.02
	overwriteShare = 0.10
	readShare      = 0.05
)

const (
	temporarySuffix = ".tmp"
	// File sizes follow a Pareto distribution with this shape, cut off at sizeSpread times its minimum.
	sizeShape  = 1.2
	sizeSpread = 64

	referenceDirectory  = "reference"
	referenceFileCount  = 4
	referenceBlockSize  = 16 << 10
	referenceBlockCount = 64
)

// operation runs one operation and records its latency from scheduledAt.
type operation func(ctx context.Context, scheduledAt time.Time) error

// stream is a sequence of operations that never overlap, such as the writes to one file.
type stream struct {
	// share is the stream's fraction of its client's rate of saved writes.
	share    float64
	arrivals *rand.Rand
	name     string
	run      operation
	// longestOperation spares most operations the lock of the Load.
	longestOperation time.Duration
	// mutex serializes the stream in a closed loop.
	mutex sync.Mutex
}

// output writes files one after another: under a temporary name, then closed and
// renamed. Each finished file displaces an older one of its client, which is deleted.
type output struct {
	load   *Load
	client *member
	random *rand.Rand
	name   string
	// isSmall means that each file gets one write, and that none stays open.
	isSmall bool

	current         *File
	createCount     int
	finalBlockCount int
}

func (o *output) createFile(ctx context.Context) (err error) {
	o.createCount++
	if o.finalBlockCount = 1; !o.isSmall {
		maximum := o.load.config.getMaxBlockCount()
		o.finalBlockCount = int(math.Ceil(min(maximum, maximum/sizeSpread*math.Pow(1-o.random.Float64(), -1/sizeShape))))
	}
	o.current, err = o.client.CreateFile(ctx, fmt.Sprintf("%s-%d%s", o.name, o.createCount, temporarySuffix), o.load.config.WriteSize)
	return err
}

// openFirstFile starts at a random point of a file's life, so that the first files do not finish together.
func (o *output) openFirstFile(ctx context.Context) error {
	if err := o.createFile(ctx); err != nil {
		return err
	}
	o.finalBlockCount = 2 + o.random.IntN(o.finalBlockCount)
	return o.load.saveBlock(ctx, o.client.Client, o.current, 0)
}

func (o *output) writeBlock(ctx context.Context, scheduledAt time.Time) error {
	if o.current == nil {
		if err := o.createFile(ctx); err != nil {
			return fmt.Errorf("create: %w", err)
		}
	}
	file, index := o.current, o.current.GetBlockCount()
	if index > 0 && o.random.Float64() < overwriteShare {
		index = o.random.IntN(index)
	}
	if err := o.load.saveBlock(ctx, o.client.Client, file, index); err != nil {
		return fmt.Errorf("write block %d of %s: %w", index, file.Name, err)
	}
	o.load.recordWrite(o.client, file, scheduledAt)
	if file.GetBlockCount() < o.finalBlockCount {
		return nil
	}
	if err := o.replaceFile(ctx); err != nil {
		return fmt.Errorf("finish %s: %w", file.Name, err)
	}
	o.load.recordLatency(&o.load.latencies.Creates, scheduledAt)
	return nil
}

func (o *output) replaceFile(ctx context.Context) error {
	file := o.current
	if err := file.Close(ctx); err != nil {
		return fmt.Errorf("close: %w", err)
	}
	finalName := strings.TrimSuffix(file.Name, temporarySuffix)
	if err := o.client.files.renameFile(ctx, file.Name, finalName); err != nil {
		return fmt.Errorf("rename: %w", err)
	}
	file.Name, o.current = finalName, nil
	previous := o.client.retainFile(file)
	if isSampled := o.random.IntN(sampleInterval) == 0; previous != nil && (!isSampled || !o.load.startSample(ctx, o.client.Client, previous)) {
		if err := o.load.deleteFile(ctx, o.client.Client, previous); err != nil {
			return fmt.Errorf("delete %s: %w", previous.Name, err)
		}
	}
	if o.isSmall {
		return nil
	}
	return o.createFile(ctx)
}

// saveBlock is File.SaveBlock with the accounting for Config.WatchedAddress.
func (l *Load) saveBlock(ctx context.Context, writer *Client, file *File, index int) error {
	countedSize := file.getSize()
	if err := file.SaveBlock(ctx, index); err != nil || l.config.WatchedAddress == "" {
		return err
	}
	if !file.isWatched {
		countedSize = 0
		writer.Recorder.VisitFile(file.ID, func(observed *history.File) { file.isWatched = observed.HasLayoutOn(l.config.WatchedAddress) })
	}
	if file.isWatched {
		l.update(func() { l.progress.WatchedByteCount += int64(file.getSize() - countedSize) })
	}
	return nil
}

func (l *Load) deleteFile(ctx context.Context, owner *Client, file *File) error {
	if err := owner.files.removeFile(ctx, file.Name); err != nil {
		return err
	}
	l.update(func() {
		l.latencies.DeleteCount++
		if file.isWatched {
			l.progress.WatchedByteCount -= int64(file.getSize())
		}
	})
	return nil
}

func getReferenceName(index int) string { return fmt.Sprintf("genome-%d", index) }

// referenceReader reads random blocks of the files that all clients share.
type referenceReader struct {
	load   *Load
	random *rand.Rand
	files  [referenceFileCount]openFile
}

func (r *referenceReader) openFiles(ctx context.Context, reader *Client) (err error) {
	for index := 0; index < referenceFileCount && err == nil; index++ {
		r.files[index], err = reader.files.openForReading(ctx, r.load.getReferencePath(index))
	}
	return err
}

func (l *Load) getReferencePath(index int) string {
	return "/" + l.config.Prefix + "/" + referenceDirectory + "/" + getReferenceName(index)
}

func (r *referenceReader) readBlock(ctx context.Context, scheduledAt time.Time) error {
	// The minimum of two draws favors the first files.
	fileIndex := min(r.random.IntN(referenceFileCount), r.random.IntN(referenceFileCount))
	path, blockIndex := r.load.getReferencePath(fileIndex), r.random.IntN(referenceBlockCount)
	buffer := bufferpool.Allocate(2 * referenceBlockSize)[:2*referenceBlockSize]
	expected, actual := buffer[:referenceBlockSize], buffer[referenceBlockSize:]
	count, err := r.files[fileIndex].ReadAtContext(ctx, actual, int64(blockIndex)*referenceBlockSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read block %d of %s: %w", blockIndex, path, err)
	}
	r.load.recordLatency(&r.load.latencies.Reads, scheduledAt)
	// A reference file is only appended to, so block i has version i+1.
	newContent(r.load.config.Seed, path, referenceBlockSize).fillBlock(expected, blockIndex, uint32(blockIndex)+1)
	if wrongCount := countDifferences(expected, actual[:count]); wrongCount > 0 {
		r.load.update(func() { r.load.findings.addWrongBytes(path, wrongCount) })
	}
	bufferpool.Release(buffer)
	return nil
}
