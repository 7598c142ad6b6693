package simulation

import (
	"math"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
)

const (
	// recordSize makes the larger appends span several records.
	recordSize    = 2
	maxWriteSize  = 5
	maxBurstCount = 3
	// A process truncates a file that has reached maxFileSize. Moved appends may end beyond that,
	// by at most maxUnsavedAppendSize for each host, for which blockCount leaves room.
	maxFileSize          = 12
	maxUnsavedAppendSize = 6
)

// step is part of a system call. It is repeated until it reports that it is done.
type step func() (isDone bool)

// process is the application on a host. It makes one system call at a time.
type process struct {
	steps []step
	// nextCall is the call to the metadata server that the current step waits for, or nil.
	nextCall func()
	// unsynced holds the writes for which the next fsync answers.
	unsynced      []*change
	hasWriteError bool
	// contentByValue gives the meaning of each byte in the host's write-back state.
	contentByValue [math.MaxUint8 + 1]content
	lastValue      uint8
	// appendedSize counts the appended blocks since the write-back state was last empty.
	appendedSize uint64
	isTicking    bool
}

// resume continues after a call, or after the host was idle.
func (h *host) resume() {
	h.isOpen = h.isOpen || len(h.process.steps) > 0 || h.writeLayout != nil || h.writes.GetRecordCount() > 0
	if !h.process.isTicking {
		h.process.isTicking = true
		h.scheduleTick()
	}
	h.advance()
}

func (h *host) scheduleTick() {
	h.schedule(h.drawDuration(100*time.Millisecond), func() {
		if len(h.process.steps) == 0 {
			h.process.steps = h.chooseSystemCalls()
		}
		if len(h.process.steps) == 0 {
			h.isIdle = true
			h.process.isTicking = false
			return
		}
		if h.drawChance(5) {
			h.writes.RequestSave(h.writes.GetLast()) // the client's background save
		}
		h.scheduleTick()
		h.resume()
	})
}

func (h *host) runProcess() {
	h.process.nextCall = nil
	for len(h.process.steps) > 0 && h.process.steps[0]() {
		h.process.steps = h.process.steps[1:]
	}
}

func (h *host) chooseSystemCalls() []step {
	isDone := h.goal == goalClose || h.goal == goalSaveOnce && h.hasSaved
	switch {
	case isDone && !h.isOpen:
		return nil
	case isDone:
		return h.makeClose()
	case h.goal != goalRandom:
		return []step{h.makeWrite(false), h.makeSync()}
	}
	switch choice := h.random.IntN(20); {
	case choice == 0, choice < 6 && h.size >= maxFileSize-1:
		return h.makeTruncate(h.random.Uint64N(randomBlockCount))
	case choice < 14:
		var steps []step
		for range 1 + h.random.IntN(maxBurstCount) {
			steps = append(steps, h.makeWrite(h.drawChance(h.appendPercent)))
		}
		if h.drawChance(60) {
			steps = append(steps, h.makeSync())
		}
		return steps
	case choice < 18:
		return []step{h.makeRead()}
	case choice < 19:
		return h.makeClose()
	}
	wakeTime := h.now + h.drawDuration(time.Second)
	return []step{func() bool { return h.now >= wakeTime }}
}

func (h *host) makeWrite(isAppend bool) step {
	length := 1 + h.random.Uint64N(pickValue[uint64](h.world, 1, recordSize, maxWriteSize))
	var begun *change
	return func() bool {
		if begun == nil {
			begun = h.beginChange(h.index)
		}
		if !h.writes.CanAccept() {
			if h.writeLayout == nil {
				h.process.nextCall = h.requestWriteLayout
			}
			return false
		}
		begun.isAppend = isAppend
		begun.length = length
		h.acceptWrite(begun)
		return true
	}
}

func (h *host) acceptWrite(written *change) {
	p := &h.process
	if h.writes.GetRecordCount() == 0 {
		p.appendedSize = 0
	}
	if written.isAppend && (max(h.size, h.writes.GetEnd())+written.length > maxFileSize || p.appendedSize+written.length > maxUnsavedAppendSize) {
		return
	}
	// This limit keeps the unsaved bytes distinct.
	if h.writes.GetRecordCount()*recordSize > len(p.contentByValue)/4 {
		return
	}
	data := make([]byte, written.length)
	for index := range written.length {
		p.lastValue++
		p.contentByValue[p.lastValue] = content{written, index}
		data[index] = p.lastValue
	}
	if written.isAppend {
		p.appendedSize += written.length
		written.offset = h.writes.Append(h.size, data, 0)
	} else {
		written.offset = h.random.Uint64N(randomBlockCount)
		for count := 0; count < len(data); {
			count += h.writes.Write(written.offset+uint64(count), data[count:], 0)
		}
	}
	written.returnTime = h.now
	h.trace("host %d: accepts %v", h.index, written)
	p.unsynced = append(p.unsynced, written)
}

func (h *host) makeSync() step {
	var last writeback.Sequence
	return func() bool {
		if last == 0 {
			last = h.writes.GetLast()
			h.writes.RequestSave(last)
		}
		if h.writes.GetRemoved() < last {
			return false
		}
		p := &h.process
		if !p.hasWriteError {
			for _, written := range p.unsynced {
				h.recordSavedChange(written)
				h.hasSaved = true
			}
		}
		p.unsynced = nil
		p.hasWriteError = false
		return true
	}
}

// makeCall returns a step that runs start once the host can make a call, and ends when that calls onDone.
// It starts again if the call is aborted.
func (h *host) makeCall(start func(onDone func())) step {
	isDone := false
	return func() bool {
		if !isDone {
			h.process.nextCall = func() {
				start(func() {
					isDone = true
					h.advance()
				})
			}
		}
		return isDone
	}
}

func (h *host) releaseLayouts() (isDone bool) {
	if !h.isReleasing && (h.hasStateID || h.writeLayout != nil) {
		h.beginRelease()
	}
	return !h.isReleasing
}

func (h *host) makeClose() []step {
	return []step{h.makeSync(), h.releaseLayouts, h.makeCall(func(onDone func()) {
		h.callAndContinue(func(m *metadataServer) { m.closeFile(h.index, h.key) }, func() {
			h.isOpen = false
			onDone()
		})
	})}
}

func (h *host) makeTruncate(size uint64) []step {
	return []step{h.makeSync(), h.releaseLayouts, h.makeCall(func(onDone func()) {
		truncate := h.beginChange(h.index)
		truncate.offset = size
		h.call(func(m *metadataServer, respond func(error)) {
			m.truncateFile(h.key, size, func(err error) {
				if err == nil {
					h.recordTruncate(truncate)
				}
				respond(err)
			})
		}, func(err error) {
			if err == nil {
				truncate.confirmTime = h.now
			}
			onDone()
		})
	})}
}

func (h *host) makeRead() step {
	isStarted := false
	return func() bool {
		switch {
		case isStarted:
		case len(h.readLayout) == 0:
			h.process.nextCall = h.requestReadLayout
		default:
			h.process.nextCall = func() {
				isStarted = true
				h.readFile()
			}
		}
		return isStarted || h.goal != goalRandom
	}
}

// killProcess ends the process in the middle of its system call. Its accepted writes remain
// with the host, and nobody learns their outcome. A workflow engine then runs it again on retryHost.
func (h *host) killProcess(retryHost *host) {
	h.trace("host %d: its process is killed", h.index)
	if h.writes.GetRecordCount() > 0 {
		h.count("processes killed with unsaved writes")
	}
	h.process.unsynced = nil
	h.process.steps = h.makeClose()
	retry := append(retryHost.makeTruncate(0), retryHost.makeWrite(true), retryHost.makeSync())
	retryHost.process.steps = append(retryHost.process.steps, retry...)
}
