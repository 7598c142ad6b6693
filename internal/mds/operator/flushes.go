package operator

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
)

// maxListedFlushCount limits admin.Status.InterruptedFlushes.
const maxListedFlushCount = 1000

func (b *Backend) addInterruptedFlushes(status *admin.Status) {
	pending, lost := b.Layouts.FlushRecords.ListFiles()
	status.InterruptedFlushCount = len(pending)
	status.LostFlushCount = len(lost)
	files := slices.Concat(lost, pending)
	for index, file := range files[:min(len(files), maxListedFlushCount)] {
		status.InterruptedFlushes = append(status.InterruptedFlushes, admin.InterruptedFlush{File: file, Path: string(b.findPath(file)), IsLost: index < len(lost)})
	}
}

func (b *Backend) writeLinuxMetrics(writer monitoring.Writer, status admin.Status) {
	writer.WriteGauge("interrupted_flushes", "Files that wait for the write-back of a Linux host.", float64(status.InterruptedFlushCount))
	writer.WriteGauge("lost_flushes", "Files that may be incomplete, because a Linux host could not repeat a flush.", float64(status.LostFlushCount))
	writer.WriteGauge("relayed_hosts", "Linux hosts that read and write through the metadata server.", float64(len(status.RelayedHosts)))
	counters := b.Layouts.GetCounters()
	writer.WriteCounter("mds_read_bytes_total", "File data that clients read through the metadata server.", counters.BytesRead)
	writer.WriteCounter("mds_written_bytes_total", "File data that clients wrote through the metadata server.", counters.BytesWritten)
}
