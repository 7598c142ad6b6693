package cacheguard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	restartDelay = 100 * time.Millisecond
	pollInterval = time.Millisecond
	// exitTimeout bounds the last revocation, and the mount's wait for it.
	exitTimeout = fileLeaseDuration
)

// Guard is the mount's side of a guard. It is safe for concurrent use.
type Guard struct {
	memory *sharedMemory
	// Each byte in wakeups makes the guard read the memory. Its end tells the guard that the mount has ended.
	wakeups *os.File
	// inherited holds the guard's descriptors, in the order of runGuard.
	inherited []*os.File
	isClosed  atomic.Bool
	exited    chan struct{}

	mutex     sync.Mutex
	freeSlots []*slot
}

// Start starts the guard of connection, which is mounted as device, and starts it again whenever it is killed.
func Start(connection *fusedevice.Connection, device uint64, logger *slog.Logger) (*Guard, error) {
	g := &Guard{exited: make(chan struct{})}
	var command *exec.Cmd
	err := g.openFiles(connection)
	if err == nil {
		g.memory.device.Store(device)
		command, err = g.startProcess()
	}
	if err != nil {
		g.closeInherited()
		_ = g.wakeups.Close() // It may be nil.
		return nil, fmt.Errorf("start the cache guard: %w", err)
	}
	go func() {
		defer close(g.exited)
		defer g.closeInherited()
		for err := command.Wait(); !g.isClosed.Load(); {
			logger.Warn("restarting the cache guard", "error", err)
			time.Sleep(restartDelay)
			if command, err = g.startProcess(); err == nil {
				err = command.Wait()
			}
		}
	}()
	return g, nil
}

func (g *Guard) openFiles(connection *fusedevice.Connection) error {
	device, err := connection.CloneDevice()
	if err != nil {
		return err
	}
	g.inherited = append(g.inherited, device)
	descriptor, err := unix.MemfdCreate(processName, unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	memoryFile := os.NewFile(uintptr(descriptor), processName)
	input, wakeups, err := os.Pipe()
	g.inherited, g.wakeups = append(g.inherited, memoryFile, input), wakeups
	if err = errors.Join(err, memoryFile.Truncate(int64(unsafe.Sizeof(sharedMemory{})))); err == nil {
		g.memory, err = mapSharedMemory(memoryFile)
	}
	return err
}

func (g *Guard) closeInherited() {
	for _, file := range g.inherited {
		_ = file.Close() // Nothing was written.
	}
}

// startProcess gives the guard its own session, so that no signal to the mount's process group stops it.
func (g *Guard) startProcess() (*exec.Cmd, error) {
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{processName}, Env: []string{"GOMAXPROCS=2"}, Dir: "/",
		ExtraFiles: g.inherited, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	return command, command.Start()
}

// Close makes the guard revoke all files and exit. It ends the lease for good. The guard refuses the requests that it reads meanwhile.
func (g *Guard) Close() {
	g.isClosed.Store(true)
	_ = g.wakeups.Close() // The bytes have no meaning.
	select {
	case <-g.exited:
	case <-time.After(exitTimeout):
	}
}

// wakeProcess never blocks. A full pipe wakes the guard anyway.
func (g *Guard) wakeProcess() {
	if raw, err := g.wakeups.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _, _ = unix.Write(int(descriptor), []byte{0}) })
	}
}

// ExtendLease takes the age of the latest accepted renewal. Its calls must not overlap.
func (g *Guard) ExtendLease(leaseAge time.Duration) {
	if leaseAge >= fileLeaseDuration {
		return
	}
	leaseStart := readClock() - leaseAge
	if !g.HasLease() {
		// A guard that was stopped too has not seen the end of the lease.
		g.memory.visitSlots(g.expireSlot)
	}
	g.memory.leaseStart.Store(max(g.memory.leaseStart.Load(), int64(leaseStart)))
}

func (g *Guard) expireSlot(s *slot, generation uint64, _ slotPhase) {
	if s.changePhase(generation, phaseArmed, phaseExpired) {
		s.getFence(generation).Store(1)
		g.memory.revocationCount.Add(1)
		g.wakeProcess()
	}
}

// GetLeaseAge returns the age of the latest renewal that ExtendLease was given.
func (g *Guard) GetLeaseAge() time.Duration { return g.memory.getLeaseAge() }

// HasLease reports whether a file that is armed now stays so.
func (g *Guard) HasLease() bool { return g.GetLeaseAge() < fileLeaseDuration && !g.IsClosed() }

// IsClosed reports whether Close has been called.
func (g *Guard) IsClosed() bool { return g.isClosed.Load() }

// CountRevocations rises after GetFence has begun to return nil for a file.
func (g *Guard) CountRevocations() uint64 { return g.memory.revocationCount.Load() }

// File is a guarded file. Its user must serialize the calls of Rearm and Release, and make no call after Release.
type File struct {
	guard *Guard
	slot  *slot
}

// AddFile guards a node. It returns ENFILE if too many are guarded.
func (g *Guard) AddFile(nodeID, validSize uint64, scope Scope) (*File, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	f := &File{guard: g}
	if lastIndex := len(g.freeSlots) - 1; lastIndex >= 0 {
		f.slot, g.freeSlots = g.freeSlots[lastIndex], g.freeSlots[:lastIndex]
	} else if g.memory.slotCount.Load() < maxSlotCount {
		f.slot = &g.memory.slots[g.memory.slotCount.Add(1)-1]
	} else {
		return nil, fmt.Errorf("%d files are open for reading: %w", maxSlotCount, syscall.ENFILE)
	}
	f.slot.nodeID.Store(nodeID)
	f.SetValidSize(validSize)
	f.SetScope(scope)
	f.Rearm()
	return f, nil
}

// SetScope applies to each revocation that a later call of GetFence does not report.
func (f *File) SetScope(scope Scope) { f.slot.scope.Store(uint32(scope)) }

// SetValidSize takes an offset before which no page has padding. It must precede whatever lowers that offset.
func (f *File) SetValidSize(size uint64) { f.slot.validSize.Store(size) }

// GetFence returns nil after the start of a revocation, and otherwise a fence for fusedevice.Connection.FenceReply that the next one sets.
func (f *File) GetFence() *atomic.Uint32 {
	if state := f.slot.loadState(); state.getPhase() == phaseArmed {
		return f.slot.getFence(state.getGeneration())
	}
	return nil
}

// Rearm ends a revocation. Without a lease, the next one starts at once. wasRaised means that the kernel's size may be RevokedSize.
func (f *File) Rearm() (wasRaised bool) {
	wasRaised = f.startGeneration(phaseArmed)
	if !f.guard.HasLease() {
		f.StartRevocation()
	}
	return wasRaised
}

// Release ends the guarding, and has the result of Rearm.
func (f *File) Release() (wasRaised bool) {
	wasRaised = f.startGeneration(phaseFree)
	f.guard.mutex.Lock()
	defer f.guard.mutex.Unlock()
	f.guard.freeSlots = append(f.guard.freeSlots, f.slot)
	return wasRaised
}

func (f *File) startGeneration(phase slotPhase) (wasRaised bool) {
	for {
		state := f.slot.loadState()
		if state.getPhase() == phaseRaising {
			time.Sleep(pollInterval)
			continue
		}
		generation := state.getGeneration() + 1
		f.slot.getFence(generation).Store(0)
		if f.slot.state.CompareAndSwap(uint64(state), uint64(newSlotState(generation, phase))) {
			return state.getPhase() == phaseRaised
		}
	}
}

// StartRevocation revokes the file although the lease has not ended. awaitEnd is false if ctx, Rearm or Release has ended the revocation first,
// if its scope has kept the pages, or if its drops must wait for a thread.
func (f *File) StartRevocation() (awaitEnd func(context.Context) bool) {
	revoked := f.slot
	generation := revoked.loadState().getGeneration()
	f.guard.expireSlot(revoked, generation, phaseArmed)
	return func(ctx context.Context) bool {
		for revoked.revokedGeneration.Load() < generation {
			if revoked.loadState().getGeneration() != generation || !contexttime.Sleep(ctx, pollInterval) {
				return false
			}
		}
		return revoked.keptGeneration.Load() < generation
	}
}
