package cacheguard

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
)

const (
	processName = "mirrorfs-cache-guard"
	// maxSleepDuration bounds the delay after a suspension of the host, which stops the timers.
	maxSleepDuration = 250 * time.Millisecond
	// lockCheckInterval is the time between two checks whether a drop sleeps for a page.
	lockCheckInterval = 5 * time.Millisecond
	// maxDropCount bounds the threads that sleep for a page. Further drops wait for them.
	maxDropCount = 4096
	// splitCount is the number of parts of a range in which a page is locked.
	splitCount = 8
)

var pageSize = uint64(os.Getpagesize())

func init() {
	if len(os.Args) == 1 && os.Args[0] == processName {
		// A service manager signals all processes of the mount, which needs its guard until it has ended.
		signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
		if runGuard(os.NewFile(3, "device"), os.NewFile(4, "memory"), os.NewFile(5, "wakeups")) != nil {
			syscall.Exit(1)
		}
		syscall.Exit(0)
	}
}

// revoker is the state of the guard's process.
type revoker struct {
	memory     *sharedMemory
	connection *fusedevice.Connection
	dropTokens chan struct{}
	// tasks holds the drops, also those that sleep. The process cannot exit before they end.
	tasks sync.WaitGroup
	// revocations holds the calls of revokeFile, which wait for no page that a READ has locked.
	revocations sync.WaitGroup
	// hasMountEnded gives each file ScopePagesAndSize, because no write or store can be saved any more.
	hasMountEnded atomic.Bool
}

func runGuard(device, memoryFile, input *os.File) error {
	memory, memoryErr := mapSharedMemory(memoryFile)
	connection, err := fusedevice.AdoptClone(device)
	if err = errors.Join(memoryErr, err); err != nil {
		return err
	}
	r := &revoker{memory: memory, connection: connection, dropTokens: make(chan struct{}, maxDropCount)}
	r.resumeRevocations()
	wakeups := make(chan struct{})
	go func() {
		defer close(wakeups)
		for buffer := make([]byte, pageSize); ; wakeups <- struct{}{} {
			if _, err := input.Read(buffer); err != nil {
				return
			}
		}
	}()
	var isMountStuck bool
	for isMountRunning, wasWoken := true, true; isMountRunning; {
		select {
		case _, isMountRunning = <-wakeups:
			wasWoken = true
		case <-time.After(r.revokeExpired(wasWoken)):
			wasWoken, isMountRunning = false, r.memory.getLeaseAge() < fileLeaseDuration || !isParentExiting()
			isMountStuck = !isMountRunning
		}
	}
	// The kernel would serve its pages for ever. Only the refusal of a READ unlocks a page.
	go connection.RefuseRequests()
	r.hasMountEnded.Store(true)
	r.resumeRevocations()
	r.revokeFiles(true)
	r.revocations.Wait()
	if isMountStuck {
		_ = connection.Abort(memory.device.Load()) // Otherwise the mount stays until umount -f.
	}
	r.tasks.Wait()
	return nil
}

// revokeExpired returns the time until its next call.
func (r *revoker) revokeExpired(wasWoken bool) time.Duration {
	remaining := fileLeaseDuration - r.memory.getLeaseAge()
	if remaining <= 0 {
		r.revokeFiles(true)
		return maxSleepDuration
	}
	if wasWoken {
		r.revokeFiles(false)
	}
	return min(remaining, maxSleepDuration)
}

// resumeRevocations completes those of a guard that was killed, or those whose scope has grown.
func (r *revoker) resumeRevocations() {
	mayBeDirty := r.newDirtyCheck()
	r.memory.visitSlots(func(s *slot, generation uint64, phase slotPhase) {
		if phase == phaseRaising {
			r.raiseSize(s, generation)
		}
		if phase >= phaseDropping {
			r.revocations.Go(func() { r.revokeFile(s, generation, mayBeDirty) })
		}
	})
}

func (r *revoker) revokeFiles(includesArmed bool) {
	mayBeDirty := r.newDirtyCheck()
	r.memory.visitSlots(func(s *slot, generation uint64, phase slotPhase) {
		if (phase == phaseExpired || phase == phaseArmed && includesArmed) && s.changePhase(generation, phase, phaseDropping) {
			r.revocations.Go(func() { r.revokeFile(s, generation, mayBeDirty) })
		}
	})
}

// newDirtyCheck returns a function whose calls share one search.
func (r *revoker) newDirtyCheck() (mayBeDirty func(nodeID uint64) bool) {
	search := sync.OnceValues(func() (map[uint64]bool, error) { return findDirtyFiles(r.memory.device.Load()) })
	return func(nodeID uint64) bool {
		isDirtyByInode, err := search()
		return err != nil || isDirtyByInode[nodeID]
	}
}

func (r *revoker) getScope(s *slot) Scope {
	if r.hasMountEnded.Load() {
		return ScopePagesAndSize
	}
	return Scope(s.scope.Load())
}

// revokeFile makes each access to a file send a READ. The raise would expose the zeros after the end of
// the last page, so it follows the drop of that page, and the fence keeps the mount from filling it again.
func (r *revoker) revokeFile(s *slot, generation uint64, mayBeDirty func(nodeID uint64) bool) {
	s.getFence(generation).Store(1)
	r.memory.revocationCount.Add(1)
	markRevoked := func() { s.revokedGeneration.Store(max(generation, s.revokedGeneration.Load())) }
	markKept := func() {
		s.keptGeneration.Store(max(generation, s.keptGeneration.Load()))
		markRevoked()
	}
	nodeID, scope := s.nodeID.Load(), r.getScope(s)
	// During the search, the mount can rearm the file, or reuse the slot.
	if scope == ScopeFence || scope == ScopeCleanPages && (mayBeDirty(nodeID) || s.loadState().getGeneration() != generation) {
		markKept()
		return
	}
	tailIndex := s.validSize.Load() / pageSize
	// The mount answers no READ of a file while it awaits its revocation, and only those answers free the sleeping threads.
	file := droppedFile{nodeID: nodeID, reportThreadWait: sync.OnceFunc(markKept)}
	var drops sync.WaitGroup
	drops.Go(func() { r.dropPages(file, 0, tailIndex) })
	r.dropPages(file, tailIndex, tailIndex+1)
	r.dropPages(file, tailIndex+1, RevokedSize/pageSize)
	if s.changePhase(generation, phaseDropping, phaseRaising) {
		r.raiseSize(s, generation)
	}
	drops.Wait()
	markRevoked()
}

// raiseSize ends phaseRaising.
func (r *revoker) raiseSize(s *slot, generation uint64) {
	if r.getScope(s) != ScopePagesAndSize {
		s.changePhase(generation, phaseRaising, phaseDropping)
		return
	}
	_ = r.connection.RaiseSize(s.nodeID.Load(), s.getRevokedSize()) // It can fail only after the raise, or without an inode.
	s.changePhase(generation, phaseRaising, phaseRaised)
}

// droppedFile is the target of the drops of one revocation.
type droppedFile struct {
	nodeID uint64
	// reportThreadWait precedes each wait for one of the maxDropCount threads.
	reportThreadWait func()
}

// dropPages returns once each page from startIndex up to endIndex is dropped, or is locked with its drop waiting.
// The kernel stops at a page whose READ the mount has not answered, so the pages after it need other notifications.
func (r *revoker) dropPages(file droppedFile, startIndex, endIndex uint64) {
	if startIndex >= endIndex || r.tryDropPages(file, startIndex, endIndex) || endIndex-startIndex == 1 {
		return
	}
	var parts sync.WaitGroup
	partLength := (endIndex - startIndex + splitCount - 1) / splitCount
	for index := startIndex; index < endIndex; index += partLength {
		parts.Go(func() { r.dropPages(file, index, min(index+partLength, endIndex)) })
	}
	parts.Wait()
}

// tryDropPages leaves a drop running once it has slept for a page at two successive checks.
func (r *revoker) tryDropPages(file droppedFile, startIndex, endIndex uint64) (isDropped bool) {
	var threadPath atomic.Value
	dropped := make(chan struct{})
	select {
	case r.dropTokens <- struct{}{}:
	default:
		file.reportThreadWait()
		r.dropTokens <- struct{}{}
	}
	r.tasks.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// Gettid would not do, because /proc can belong to another PID namespace.
		path, _ := os.Readlink("/proc/thread-self")
		threadPath.Store(path)
		_ = r.connection.InvalidateInode(file.nodeID, int64(startIndex*pageSize), int64((endIndex-startIndex)*pageSize)) // It fails only without an inode.
		close(dropped)
		<-r.dropTokens
	})
	for sleepCount := 0; sleepCount < 2; {
		select {
		case <-dropped:
			return true
		case <-time.After(lockCheckInterval):
		}
		// Without that file, the drop is awaited.
		function, _ := os.ReadFile(fmt.Sprintf("/proc/%v/wchan", threadPath.Load()))
		if sleepCount++; !strings.Contains(string(function), "folio") {
			sleepCount = 0
		}
	}
	return false
}
