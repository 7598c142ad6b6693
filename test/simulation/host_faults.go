package simulation

import (
	"slices"
	"time"
)

// Workload selects the clients of a schedule and the faults that they meet.
type Workload int

const (
	// WorkloadBlocks has model clients, half of them like Linux, that write single blocks under all faults.
	WorkloadBlocks Workload = iota
	// WorkloadContention has hosts and no fault, so any evidence is false.
	WorkloadContention
	// WorkloadHostFaults adds faults of the hosts and of the metadata server.
	WorkloadHostFaults
	// WorkloadAllFaults adds faults of the data servers.
	WorkloadAllFaults
)

// productionLeasePeriod outlasts every fault, so a writer is revoked long before its lease expires.
const productionLeasePeriod = 90 * time.Second

var hostFaults = []func(*world){
	(*world).crashMetadataServer, (*world).killClient, (*world).pauseClient,
	(*world).partitionWriterFromMDS, (*world).partitionWriterFromMDS, (*world).pauseWriter, (*world).crashWriter, (*world).killWritingProcess,
}

// configureHosts draws the settings of a schedule with hosts.
func (w *world) configureHosts() {
	w.changes.contentByWrite = map[writeID]content{}
	w.leaseDuration = pickValue(w, leasePeriod, productionLeasePeriod)
	w.appendPercent = pickValue(w, 30, 80, 100)
	if w.Workload == WorkloadContention {
		w.longDelayPercent = 0
	}
	w.maxDiskLatency = pickValue(w, time.Millisecond, 3*drainTimeout)
}

func (w *world) listFaults() []func(*world) {
	return [...][]func(*world){
		WorkloadBlocks:     slices.Clone(faults),
		WorkloadHostFaults: slices.Clone(hostFaults),
		WorkloadAllFaults:  slices.Concat(faults, hostFaults),
	}[w.Workload]
}

// pickWriter prefers the host that has the write grant.
func (w *world) pickWriter() *host {
	for _, c := range w.clients {
		if w.log.durable.record.IsHeldBy(c.key) {
			return c.host
		}
	}
	return pickValue(w, w.clients[:]...).host
}

func (w *world) partitionWriterFromMDS() {
	w.pickWriter().partitionFromMDS(w.drawDuration(2 * leasePeriod))
}

func (w *world) pauseWriter() { w.pickWriter().pause(w.drawDuration(2 * leasePeriod)) }

func (w *world) crashWriter() { w.pickWriter().die() }

func (w *world) killWritingProcess() {
	killed := w.pickWriter()
	if retryHost := w.clients[(killed.index+1)%2].host; !killed.isIdle {
		killed.killProcess(retryHost)
	}
}

// loseSourceOfTail keeps a writer's last writes from one mirror and interrupts the writer.
// During the repair, the metadata server may restart, and then another mirror fails.
func (w *world) loseSourceOfTail() {
	pickValue(w, w.restartStore, w.pauseStore, w.partitionStoreFromMDS, w.partitionStoreFromClient)()
	w.schedule(w.drawDuration(drainTimeout), pickValue(w, w.crashWriter, w.partitionWriterFromMDS, w.pauseWriter))
	w.schedule(w.drawDuration(2*leasePeriod), func() {
		if !w.isFaulty {
			return
		}
		if w.drawChance(50) {
			w.crashMetadataServer()
		}
		pickValue(w, w.wipeStore, w.wipeStore, w.restartStore, w.rollBackStore, w.corruptBlock)()
	})
}
