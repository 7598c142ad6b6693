package ds

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	stateFormatVersion = 3
	// firstStateFormatVersion lacks the runs.
	firstStateFormatVersion = 2
)

// serviceState is what a DS persists besides its objects.
type serviceState struct {
	clusterID   uint64 // zero until the first admission
	history     control.HistoryPosition
	scrubCursor objectstore.ScrubCursor
	// bootSequence is the sequence number of the first run since the last admission, while
	// isUnadmitted. Cleaning advances the store's own number, which could hide a rollback.
	bootSequence uint64
	isUnadmitted bool
	runs         control.RunList
}

// CodeXDR implements xdr.Value.
func (v *serviceState) CodeXDR(c *xdr.Codec) {
	version := uint32(stateFormatVersion)
	if xdr.Uint32(c, &version); version < firstStateFormatVersion || version > stateFormatVersion {
		c.Fail(fmt.Errorf("format version %d, but this program supports version %d", version, stateFormatVersion))
	}
	xdr.Uint64(c, &v.clusterID)
	v.history.CodeXDR(c)
	xdr.Uint64(c, &v.scrubCursor.Object.File)
	xdr.Uint64(c, &v.scrubCursor.Object.Serial)
	xdr.Uint64(c, &v.scrubCursor.Offset)
	xdr.Uint64(c, &v.bootSequence)
	xdr.Bool(c, &v.isUnadmitted)
	if version > firstStateFormatVersion {
		v.runs.CodeXDR(c)
	}
}

// applyAdmission adopts the cluster and the history of request, or refuses it without a change.
func (v *serviceState) applyAdmission(request control.AdmitRequest) error {
	switch history := request.History; {
	case request.ClusterID == 0 || (v.clusterID != 0 && request.ClusterID != v.clusterID):
		return fmt.Errorf("cluster ID %#x, store's cluster ID %#x: %w", request.ClusterID, v.clusterID, control.ErrWrongCluster)
	case v.clusterID == 0 || history.Term > v.history.Term:
		v.clusterID, v.history = request.ClusterID, history
	case history.Term < v.history.Term || history.Nonce != v.history.Nonce:
		return fmt.Errorf("history %+v, store's history %+v: %w", history, v.history, control.ErrDeposed)
	default:
		v.advanceHistory(history)
	}
	v.isUnadmitted = false
	return nil
}

// advanceHistory ignores a position of another term or history, and an older one.
func (v *serviceState) advanceHistory(history control.HistoryPosition) {
	if history.Term == v.history.Term && history.Nonce == v.history.Nonce {
		v.history.Index = max(v.history.Index, history.Index)
	}
}

// stateKeeper holds the current and the durable serviceState. Only saveState
// waits for the disk. Lock order: saveMutex, then mutex.
type stateKeeper struct {
	store *objectstore.Store
	// saveMutex orders saves, so an older state never replaces a newer one.
	saveMutex sync.Mutex
	durable   atomic.Pointer[serviceState]

	mutex   sync.Mutex
	current serviceState
}

func loadState(store *objectstore.Store, boot object.BootID) (*stateKeeper, error) {
	var state serviceState
	if encoded := store.GetServiceState(); len(encoded) > 0 {
		if err := xdr.Unmarshal(encoded, &state); err != nil {
			return nil, fmt.Errorf("decode service state: %w", err)
		}
	}
	if !state.isUnadmitted || store.GetBootSequence() < state.bootSequence {
		state.bootSequence, state.isUnadmitted = store.GetBootSequence(), true
	}
	state.runs.AppendRun(control.Run{Boot: boot, BootSequence: state.bootSequence})
	keeper := &stateKeeper{store: store, current: state}
	return keeper, keeper.saveState()
}

func (k *stateKeeper) getDurableState() serviceState { return *k.durable.Load() }

func (k *stateKeeper) getCurrentState() serviceState {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.current
}

// changeState changes the current state. The next saveState makes the change durable.
func (k *stateKeeper) changeState(change func(*serviceState)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	change(&k.current)
}

func (k *stateKeeper) saveState() error {
	k.saveMutex.Lock()
	defer k.saveMutex.Unlock()
	state := k.getCurrentState()
	if err := k.store.SetServiceState(xdr.Marshal(&state)); err != nil {
		return fmt.Errorf("save service state: %w", err)
	}
	k.durable.Store(&state)
	return nil
}
