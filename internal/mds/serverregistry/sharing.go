package serverregistry

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// sharingTimeout limits MeasureSharing, which the repair of its file waits for.
const sharingTimeout = 10 * time.Second

// MeasureSharing returns a lower bound of the bytes of a clone that each possible target already has. It omits the servers that fail.
func (r *Registry) MeasureSharing(query recovery.SharingQuery) map[object.StoreID]uint64 {
	ctx, cancel := context.WithTimeout(r.ctx, sharingTimeout)
	defer cancel()
	targets := slices.DeleteFunc(r.ListViews(), func(view *View) bool { return view.connection == nil || !r.canTakeMirror(view, query.Placement) })
	source := r.GetView(query.Source.Store).connection
	if source == nil || len(targets) == 0 {
		return nil
	}
	samples, err := source.SampleBlocks(ctx, control.SampleRequest{Header: source.header, Object: query.Source.Object})
	if err != nil || len(samples) == 0 {
		return nil
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	bytesByStore := map[object.StoreID]uint64{}
	for _, view := range targets {
		calls.Go(func() {
			missing, err := view.connection.FindMissingBlocks(ctx, control.MissingBlocksRequest{Header: view.connection.header, Origin: query.Origin, Samples: samples})
			if sharedBytes := estimateSharedBytes(query.DataBytes, len(samples), len(missing)); err == nil && sharedBytes > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				bytesByStore[view.Store] = sharedBytes
			}
		})
	}
	calls.Wait()
	return bytesByStore
}

// estimateSharedBytes allows three standard deviations for a sample that is not the whole object, because a copy that does not fit fills its target.
func estimateSharedBytes(dataBytes uint64, sampleCount, missingCount int) uint64 {
	maxMissingCount := float64(missingCount)
	if uint64(sampleCount)*object.BlockSize < dataBytes {
		maxMissingCount += 3 * math.Sqrt(maxMissingCount+1)
	}
	return uint64(float64(dataBytes) * max(0, 1-maxMissingCount/float64(sampleCount)))
}
