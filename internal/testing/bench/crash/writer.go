package crash

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
)

const (
	faultyBlockCount = 4
	pollInterval     = 5 * time.Millisecond
)

// faultyWriter is a client beside the load that loses its connections on purpose.
type faultyWriter struct {
	*workload.Client
	network      *network
	mdsAddresses []string
	files        []*workload.File
	// failedAddresses holds, for each file, the mirror that missed the last write.
	failedAddresses []string
	// writes runs the writes that wait for the MDS.
	writes errgroup.Group
}

// connectWriter starts a client that holds fileCount files open, with some saved blocks each.
func connectWriter(ctx context.Context, target workload.Target, name string, fileCount int) (*faultyWriter, error) {
	w := &faultyWriter{network: newNetwork(target.MDSAddresses), mdsAddresses: target.MDSAddresses}
	var err error
	if w.Client, err = target.Connect(ctx, name, w.network.dialContext); err != nil {
		return nil, err
	}
	for index := range fileCount {
		fileName := fmt.Sprintf("output-%d", index)
		file, err := w.CreateFile(ctx, fileName, object.BlockSize)
		if err == nil {
			err = file.AppendBlocks(ctx, faultyBlockCount)
		}
		if err != nil {
			w.Abort()
			return nil, fmt.Errorf("write %s: %w", w.GetPath(fileName), err)
		}
		w.files = append(w.files, file)
	}
	return w, nil
}

// divergesByAppend reports whether the failed write to a file is an append, and not an overwrite.
func divergesByAppend(fileIndex int) bool { return fileIndex%2 == 0 }

// divergeMirrors disconnects the client from the MDS, and starts one write to
// each file that fails on one mirror. It returns once the client holds a report for each file.
func (w *faultyWriter) divergeMirrors(ctx context.Context) error {
	// Any request renews the lease, which must outlast the partition.
	if _, err := w.GetAttributes(ctx, w.Root()); err != nil {
		return err
	}
	w.network.block(w.mdsAddresses...)
	for index, file := range w.files {
		var address string
		w.Recorder.VisitFile(file.ID, func(observed *history.File) {
			addresses := observed.Layouts[len(observed.Layouts)-1].MirrorAddresses
			address = addresses[index/2%len(addresses)]
		})
		w.failedAddresses = append(w.failedAddresses, address)
		w.network.block(address)
		blockIndex := faultyBlockCount - 1
		if divergesByAppend(index) {
			blockIndex++
		}
		w.writes.Go(func() error { return file.SaveBlock(ctx, blockIndex) })
		err := waitUntil(ctx, func() (hasReport bool, _ error) {
			w.Recorder.VisitFile(file.ID, func(observed *history.File) { hasReport = len(observed.Reports) > 0 })
			return hasReport, nil
		})
		if err != nil {
			return fmt.Errorf("wait for the error report of %s: %w", w.GetPath(file.Name), err)
		}
		w.network.unblock(address)
	}
	return nil
}

// finishWrites waits until the interrupted writes are saved, and closes the files.
func (w *faultyWriter) finishWrites(ctx context.Context) (findings workload.Findings) {
	if err := w.writes.Wait(); err != nil {
		findings.AddError("interrupted write in %s: %v", w.GetPath(""), err)
	}
	for _, file := range w.files {
		if err := file.Close(ctx); err != nil {
			findings.AddError("close %s: %v", w.GetPath(file.Name), err)
		}
	}
	return findings
}

// waitUntil polls isDone until it returns true or an error.
func waitUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if err := workload.SleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return err
		}
	}
}
