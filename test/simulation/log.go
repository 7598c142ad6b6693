package simulation

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxStoreCount limits the stores of a schedule, the destroyed ones included.
const maxStoreCount = 10

// metadata is everything that the metadata server stores. Whatever it points to is immutable.
type metadata struct {
	record       *recovery.Record
	size, change uint64
	servers      [maxStoreCount]serverRecord
	clientKeys   [clientCount]clientstate.Key
	// truncateEpochs holds the epoch of the latest truncate that removed each block.
	truncateEpochs [blockCount]object.Epoch
	// isAppendStart marks the blocks from which a tail beyond the size was removed.
	isAppendStart [blockCount]bool
	// revokedEpoch is the epoch of the latest layout that was revoked.
	revokedEpoch object.Epoch
}

type earlierRun struct {
	boot     object.BootID
	sequence uint64
}

type serverRecord struct {
	boot         object.BootID
	sequence     uint64
	previousBoot object.BootID
	// earlierRuns has the runs before previousBoot, each with the sequence number up to which its writes have survived.
	earlierRuns [4]earlierRun
	// unconfirmedBoot is the latest finished run whose Linux flushes were not recorded.
	unconfirmedBoot object.BootID
	bootSequence    uint64
	rollbackEpoch   object.Epoch
	outageEpoch     object.Epoch
	isDraining      bool
}

// metadataLog models the metastore: submissions are visible at once, and become durable in order.
type metadataLog struct {
	*world
	durable   metadata
	unsynced  []submission
	isSyncing bool
	syncCount int
}

type submission struct {
	state     metadata
	onDurable func()
}

func (l *metadataLog) initialize(w *world, mirrorCount uint32) {
	*l = metadataLog{world: w, durable: metadata{record: &recovery.Record{MirrorCount: mirrorCount}}}
}

// cloneRecord omits the history, on which no decision depends.
func cloneRecord(record recovery.Record) *recovery.Record {
	record.Mirrors, record.History = slices.Clone(record.Mirrors), nil
	record.Extras = slices.Clone(record.Extras)
	return &record
}

// reloadRecord passes record through its stored encoding, which drops all volatile state.
func reloadRecord(record *recovery.Record) recovery.Record {
	var decoded recovery.Record
	if err := xdr.Unmarshal(xdr.Marshal(record), &decoded); err != nil {
		panic(err)
	}
	return decoded
}

// submit appends state to the log, and calls onDurable, which may be nil, once it is durable.
func (l *metadataLog) submit(state metadata, onDurable func()) {
	if len(l.unsynced) == 0 && state == l.durable {
		if onDurable != nil {
			l.mds.schedule(0, onDurable)
		}
		return
	}
	l.unsynced = append(l.unsynced, submission{state, onDurable})
	l.startSync()
}

func (l *metadataLog) startSync() {
	if l.isSyncing || len(l.unsynced) == 0 {
		return
	}
	l.isSyncing = true
	count := len(l.unsynced)
	l.mds.schedule(l.drawDuration(pickValue(l.world, 5*time.Millisecond, 60*time.Millisecond)), func() {
		l.syncCount++
		l.count(CounterLogSyncs)
		if l.syncCount == l.CrashSyncNumber {
			l.crashMetadataServer()
			return
		}
		for _, synced := range l.unsynced[:count] {
			if synced.onDurable != nil {
				l.mds.schedule(0, synced.onDurable)
			}
		}
		l.makeDurable(count)
		l.isSyncing = false
		l.startSync()
	})
}

func (l *metadataLog) makeDurable(count int) {
	if count > 0 {
		l.durable = l.unsynced[count-1].state
		l.unsynced = slices.Delete(l.unsynced, 0, count)
		l.checkDurableState()
	}
}

// crash keeps a random prefix of the unsynced submissions.
func (l *metadataLog) crash() {
	l.makeDurable(l.random.IntN(len(l.unsynced) + 1))
	if len(l.unsynced) > 0 {
		l.count("crashes that lose a log suffix")
	}
	l.unsynced, l.isSyncing = nil, false
}
