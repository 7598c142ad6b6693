package layout

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	quotaTick = 500 * time.Millisecond
	// A writer is checked in every pass over the active files, and less often by one pass
	// for each headroomPerPass bytes that its quota has left, up to maxQuotaPassCount.
	headroomPerPass   = 32 << 30
	maxQuotaPassCount = 20
	// These bound the work of one tick. A pass takes as many ticks as it needs.
	maxQuotaQueryCount = 512
	maxQuotaScanCount  = 4096
)

// quotaSchedule selects the files whose mirrors are queried in each tick. A file that
// has just grown is queried again, in at most half of a tick's queries, so that it
// need not wait for a pass over many idle files.
type quotaSchedule struct {
	listFiles func() []object.FileID
	isDue     func(file object.FileID, passCount uint64) bool
	passCount uint64
	// remaining is the rest of the current pass.
	remaining []object.FileID
}

// selectFiles returns at most maxQuotaQueryCount distinct files.
func (s *quotaSchedule) selectFiles(grown []object.FileID) (selected []object.FileID) {
	if len(s.remaining) == 0 {
		s.remaining = s.listFiles()
		s.passCount++
	}
	selectIfDue := func(file object.FileID) {
		if s.isDue(file, s.passCount) && !slices.Contains(selected, file) {
			selected = append(selected, file)
		}
	}
	for _, file := range grown[:min(len(grown), maxQuotaQueryCount/2)] {
		selectIfDue(file)
	}
	for scanCount := 0; scanCount < maxQuotaScanCount && len(s.remaining) > 0 && len(selected) < maxQuotaQueryCount; scanCount++ {
		selectIfDue(s.remaining[0])
		s.remaining = s.remaining[1:]
	}
	return selected
}

// RunQuotaChecks charges the growth of the files that Linux hosts write under a byte
// limit, until the term ends. Linux may send its only LAYOUTCOMMIT at close. It also
// recalls the layouts that lack a size limit.
func (m *Manager) RunQuotaChecks() {
	schedule := quotaSchedule{listFiles: m.Files.ListActiveFiles, isDue: m.isQuotaCheckDue}
	var grown []object.FileID
	for contexttime.Sleep(m.ctx, quotaTick) {
		if m.Namespace.HasByteLimit() {
			grown = m.chargeFiles(schedule.selectFiles(grown))
		}
	}
}

// chargeFiles returns the files that have grown. The registry batches the queries by server.
func (m *Manager) chargeFiles(files []object.FileID) (grown []object.FileID) {
	hasGrown := make([]bool, len(files))
	var queries errgroup.Group
	for index, file := range files {
		queries.Go(func() (err error) {
			hasGrown[index], err = m.chargeGrowth(file)
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		m.Logger.Debug("quota check failed and will be repeated", "error", err)
	}
	for index, file := range files {
		if hasGrown[index] {
			grown = append(grown, file)
		}
	}
	return grown
}

func (m *Manager) isQuotaCheckDue(file object.FileID, passCount uint64) bool {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	savesWithoutCommit := entry.File.Intent.SavesWithoutCommit
	needsSizeLimit := m.needsSizeLimit(entry)
	m.Files.Unlock(entry)
	if !savesWithoutCommit {
		return needsSizeLimit
	}
	headroom, isLimited := m.Namespace.GetQuotaHeadroom(file)
	return isLimited && (passCount+uint64(file))%min(1+headroom/headroomPerPass, maxQuotaPassCount) == 0
}

// chargeGrowth takes the size of file from its mirrors, if they are longer.
func (m *Manager) chargeGrowth(file object.FileID) (hasGrown bool, err error) {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false, nil
	}
	defer m.unlock(entry)
	if m.needsSizeLimit(entry) {
		m.enforceQuota(entry)
	}
	if grant := flushquery.FindLayoutGrant(entry, entry.File.Intent.Client); grant != nil && !grant.NeedsReservation {
		m.shrinkReservation(entry, grant) // The layout is older than the limit.
	}
	writes, err := m.queryUncommittedWrites(m.ctx, entry)
	if err != nil || writes.length <= writes.recordedSize {
		return false, err
	}
	// A flush in progress counts only once it exceeds the limit, where its further writes fail.
	length := writes.syncedLength
	if headroom, isLimited := m.Namespace.GetQuotaHeadroom(file); isLimited && writes.length-writes.recordedSize > headroom {
		length = writes.length
	}
	if length > writes.recordedSize {
		err = m.recordUncommittedWrites(entry, length, writes.writeTime)
	}
	return true, err
}

// enforceQuota recalls the writer of a file that has grown to its quota's limit.
// The data is stored, so the growth stands. The quota refuses the writer's next layout.
// The Go client stays within its layout, so it is recalled only to give it a size limit.
//
// A recall could interrupt the last flush of a Linux host without sync, whose close would then succeed.
// So its mirrors first fail its writes, and the recall follows an error or an idle period.
// With linux-sync they fail only growth. A recall between two flushes lets the next one get EDQUOT instead of EIO.
func (m *Manager) enforceQuota(entry *filestate.Entry) {
	writer := entry.File.Intent.Client
	layout := entry.Layouts[writer]
	switch {
	case m.needsSizeLimit(entry):
		m.startRecall(entry, writer, layout)
	case layout != nil && layout.HasWrite && m.marks.HasSyncMounts(writer):
		if grant := layout.LinuxGrant; m.Namespace.CheckWriteQuota(entry.File.ID) != nil {
			m.StartTask(entry, func() { m.shrinkReservation(entry, grant) }) // Any further growth is then refused.
			// The recall could interrupt a repetition, and so exempt one more flush.
			if entry.Barrier.Repetitions[writer] == nil {
				grant.HasFilledQuota = true
				m.deferRecall(entry)
			}
		}
	case layout == nil || entry.File.Intent.UsesWriteBack || m.checkWriteQuota(entry, writer) == nil:
	case layout.LinuxGrant != nil && layout.HasWrite:
		layout.LinuxGrant.Policy = object.FailAllWrites
		m.deferRecall(entry)
	default:
		m.startRecall(entry, writer, layout)
	}
}
