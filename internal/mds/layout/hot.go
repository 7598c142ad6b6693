package layout

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// readersPerMirror is the number of layout holders for which a file has one mirror.
	readersPerMirror = 32
	// minimumHotLength excludes the files that all their readers cache before a copy would help.
	minimumHotLength = 4 << 20
	// extraSpaceDivisor limits all extra mirrors to 5% of the raw capacity.
	extraSpaceDivisor = 20
	maxHotFileCount   = 1024
	hotCheckInterval  = time.Second
	// maxReadMirrorCount limits the mirrors in a read layout, and so a client's connections.
	maxReadMirrorCount = 3
)

// hotFiles is the set of files that have or may need extra mirrors. Its mutex is
// a leaf lock that guards the map; only RunExtraMirrors uses the values.
type hotFiles struct {
	mutex sync.Mutex
	byID  map[object.FileID]*hotFile
}

type hotFile struct {
	// hotTime is when the file last had enough readers to keep its extra mirrors.
	hotTime time.Time
	// spreadCount is the result of countSpreadMirrors when the readers got their layouts.
	spreadCount int
	extraBytes  uint64
}

func newHotFile(file *recovery.File) *hotFile {
	return &hotFile{hotTime: time.Now(), spreadCount: countSpreadMirrors(file), extraBytes: getExtraBytes(file)}
}

func (h *hotFiles) addFile(file *recovery.File) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byID[file.ID] == nil && len(h.byID) < maxHotFileCount {
		h.byID[file.ID] = newHotFile(file)
	}
}

func (h *hotFiles) removeFile(id object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.byID, id)
}

func (h *hotFiles) cloneFiles() map[object.FileID]*hotFile {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.byID)
}

// countNeededExtras returns the number of extra mirrors that the file's readers justify.
// The length of a file that is not verified may be unknown yet.
func countNeededExtras(entry *filestate.Entry) int {
	if entry.File.IsVerified() && entry.File.Length < minimumHotLength {
		return 0
	}
	return min(max(0, len(entry.Layouts)/readersPerMirror-int(entry.File.MirrorCount)), recovery.MaxExtraCount)
}

// countSpreadMirrors returns the number of mirrors that new readers share. It is
// zero while they may be confined to the source.
func countSpreadMirrors(file *recovery.File) int {
	if !file.IsVerified() {
		return 0
	}
	return len(file.Mirrors) + file.CountCompleteExtras()
}

// loadHotFiles finds the extra mirrors of earlier terms, and counts their space.
func (m *Manager) loadHotFiles() error {
	return m.Files.ScanFilesWithExtras(func(id object.FileID) bool {
		m.notifyFile(id, func(entry *filestate.Entry) {
			m.hotFiles.byID[id] = newHotFile(entry.File)
		})
		return true
	})
}

func getExtraBytes(file *recovery.File) uint64 { return uint64(len(file.Extras)) * file.Length }

// RunExtraMirrors adds and withdraws extra mirrors until the context of New ends.
func (m *Manager) RunExtraMirrors() {
	ticker := time.NewTicker(hotCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			m.checkHotFiles()
		case <-m.ctx.Done():
			return
		}
	}
}

func (m *Manager) checkHotFiles() {
	files := m.hotFiles.cloneFiles()
	capacityBytes, _ := m.Registry.GetSpace()
	var usedBytes uint64
	for _, hot := range files {
		usedBytes += hot.extraBytes
	}
	for _, id := range slices.Sorted(maps.Keys(files)) {
		hot := files[id]
		usedBytes -= hot.extraBytes
		err := m.UpdateFile(id, func(entry *filestate.Entry) error {
			m.adjustExtras(entry, hot, capacityBytes/extraSpaceDivisor-min(usedBytes, capacityBytes/extraSpaceDivisor))
			return nil
		})
		if errors.Is(err, syscall.ESTALE) {
			m.hotFiles.removeFile(id)
			continue
		} else if err != nil && m.ctx.Err() == nil {
			m.Logger.Error("cannot load the state of a file", "file", id, "error", err)
		}
		usedBytes += hot.extraBytes
	}
}

// adjustExtras gives a file the extra mirrors that it needs and that fit in
// availableBytes. They remain until half of them have been unneeded for ExtraMirrorTimeout.
func (m *Manager) adjustExtras(entry *filestate.Entry, hot *hotFile, availableBytes uint64) {
	file, neededCount := entry.File, countNeededExtras(entry)
	file.ObserveServers()
	if 2*neededCount > len(file.Extras) {
		hot.hotTime = time.Now()
	} else if file.IsVerified() && time.Since(hot.hotTime) > m.ExtraMirrorTimeout {
		// During a repair, an extra mirror may be the only readable one.
		file.LimitExtras(neededCount)
	}
	for len(file.Extras) < neededCount && getExtraBytes(file)+file.Length <= availableBytes {
		if !file.AddExtra() {
			break
		}
	}
	hot.extraBytes = getExtraBytes(file)

	// A client reads from the first mirror of its layout, so only a new layout moves it.
	spreadCount := countSpreadMirrors(file)
	if spreadCount > hot.spreadCount {
		for client, layout := range entry.Layouts {
			m.startRecall(entry, client, layout)
		}
	}
	hot.spreadCount = spreadCount
	if neededCount == 0 && len(file.Extras) == 0 {
		m.hotFiles.removeFile(file.ID)
	}
}
