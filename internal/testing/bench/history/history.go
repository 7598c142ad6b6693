// Package history records what clients observe of layouts, reclaims and error
// reports, and checks it against the event logs of the data servers. The checks
// do not depend on the metadata server's (MDS) own account. All times are Unix
// wall times in nanoseconds, so the clocks must agree within Input.ClockTolerance.
package history

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Never is the time of an event that has not happened.
const Never = math.MaxInt64

// Interval is a time range that includes both ends.
type Interval struct{ Start, End int64 }

func (i Interval) overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// Layout is the time for which one client held a read-write layout. It ends when
// the client releases the layout or finds that the MDS has restarted.
type Layout struct {
	Interval
	MirrorAddresses []string
}

// Report is a client's report of a failed write to one mirror.
type Report struct {
	MirrorAddress  string
	CreatedAt      int64
	IsAcknowledged bool
	Message        string
}

// File is what clients observed of one file.
type File struct {
	// Creation lasts from the request that created the file to its reply.
	Creation Interval
	Layouts  []Layout
	Reports  []Report
	// IsReclaimed means that an open for writing was reclaimed.
	IsReclaimed bool
}

// HasLayoutOn reports whether any layout listed the data server at address.
func (f *File) HasLayoutOn(address string) bool {
	return slices.ContainsFunc(f.Layouts, func(layout Layout) bool { return slices.Contains(layout.MirrorAddresses, address) })
}

// Files holds the observations of each file.
type Files map[object.FileID]*File

func (f Files) getFile(id object.FileID) *File {
	if f[id] == nil {
		f[id] = &File{}
	}
	return f[id]
}

// Merge adds a copy of the observations in other.
func (f Files) Merge(other Files) {
	for id, source := range other {
		file := f.getFile(id)
		if source.Creation != (Interval{}) {
			file.Creation = source.Creation
		}
		file.Layouts = append(file.Layouts, source.Layouts...)
		file.Reports = append(file.Reports, source.Reports...)
		file.IsReclaimed = file.IsReclaimed || source.IsReclaimed
	}
}

// Recorder collects the observations of one client. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	files Files
	// heldFiles has the files whose last layout has not ended.
	heldFiles Files
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder { return &Recorder{files: Files{}, heldFiles: Files{}} }

// GetTrace returns the callbacks that feed the Recorder.
func (r *Recorder) GetTrace() client.Trace {
	return client.Trace{
		LayoutGranted:           r.recordGrant,
		LayoutReleased:          r.recordRelease,
		RecoveryStarted:         r.endLayouts,
		OpenReclaimed:           r.recordReclaim,
		ErrorReportCreated:      r.recordReport,
		ErrorReportAcknowledged: r.recordAcknowledgment,
	}
}

// VisitFile calls visit with exclusive access to the observations of a file.
func (r *Recorder) VisitFile(id object.FileID, visit func(*File)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	visit(r.files.getFile(id))
}

// CopyTo merges all observations into files.
func (r *Recorder) CopyTo(files Files) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	files.Merge(r.files)
}

// endLayouts records that the client no longer holds any layout.
func (r *Recorder) endLayouts() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id := range r.heldFiles {
		r.endLayout(id)
	}
}

func (r *Recorder) endLayout(id object.FileID) {
	if file := r.heldFiles[id]; file != nil {
		file.Layouts[len(file.Layouts)-1].End = time.Now().UnixNano()
		delete(r.heldFiles, id)
	}
}

func (r *Recorder) recordGrant(event client.LayoutEvent) {
	if id := object.FileID(event.FileID); event.IsWritable {
		r.VisitFile(id, func(file *File) {
			file.Layouts = append(file.Layouts, Layout{Interval{time.Now().UnixNano(), Never}, event.MirrorAddresses})
			r.heldFiles[id] = file
		})
	}
}

func (r *Recorder) recordRelease(event client.LayoutEvent) {
	if id := object.FileID(event.FileID); event.IsWritable {
		r.VisitFile(id, func(*File) { r.endLayout(id) })
	}
}

func (r *Recorder) recordReclaim(fileID uint64, isWritable bool) {
	if isWritable {
		r.VisitFile(object.FileID(fileID), func(file *File) { file.IsReclaimed = true })
	}
}

func (r *Recorder) recordReport(report client.ErrorReport) {
	if report.IsWrite {
		r.VisitFile(object.FileID(report.FileID), func(file *File) {
			file.Reports = append(file.Reports, Report{MirrorAddress: report.MirrorAddress, CreatedAt: time.Now().UnixNano(), Message: fmt.Sprint(report.Err)})
		})
	}
}

func (r *Recorder) recordAcknowledgment(report client.ErrorReport) {
	r.VisitFile(object.FileID(report.FileID), func(file *File) {
		isMatch := func(other Report) bool { return !other.IsAcknowledged && other.MirrorAddress == report.MirrorAddress }
		if index := slices.IndexFunc(file.Reports, isMatch); report.IsWrite && index >= 0 {
			file.Reports[index].IsAcknowledged = true
		}
	})
}
