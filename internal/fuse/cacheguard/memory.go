// Package cacheguard revokes the kernel's cache of a FUSE mount when the mount's lease ends. The mount can be stopped or
// killed by then, so a second process does that: the guard. It has a descriptor of the connection, and shares memory with the mount.
//
// A guard is the running program, so it needs no other file. It never leaves its initialization. See docs/page-cache.md.
package cacheguard

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

const (
	// RevokedSize bounds the kernel's size of a revoked file; see slot.getRevokedSize.
	RevokedSize = 1 << 62
	// fileLeaseDuration leaves the guard a fifth of the lease for its work.
	fileLeaseDuration = coherence.PushLeaseDuration * 4 / 5
	// maxSlotCount bounds the guarded files. Only used slots take memory.
	maxSlotCount = 1 << 22
	// fenceCount is the number of generations after which a fence is used again.
	fenceCount = 8
)

// Scope is what a revocation of a file changes. At the end of the mount, each file has ScopePagesAndSize.
type Scope uint32

const (
	// ScopePages drops the pages.
	ScopePages Scope = iota
	// ScopePagesAndSize also raises the size to RevokedSize.
	ScopePagesAndSize
	// ScopeCleanPages is ScopePages if no mapping has a dirty page of the file, and otherwise ScopeFence.
	ScopeCleanPages
	// ScopeFence only sets the fence.
	ScopeFence
)

// slotPhase is the step of a revocation. Only the mount leaves phaseFree, or enters phaseArmed.
type slotPhase uint8

const (
	phaseFree slotPhase = iota
	// phaseArmed means that the end of the lease will revoke the file.
	phaseArmed
	// phaseExpired means that the mount has asked for a revocation.
	phaseExpired
	// phaseDropping means that the guard has begun it. The mount prevents the raise by leaving this phase.
	phaseDropping
	// phaseRaising lasts for one notification that cannot block. The mount must wait for its end.
	phaseRaising
	// phaseRaised means that the kernel's size may be RevokedSize.
	phaseRaised
)

// slotState is a slotPhase and a generation, which counts the mount's returns to phaseFree and phaseArmed.
type slotState uint64

const phaseBitCount = 8

func (s slotState) getPhase() slotPhase   { return slotPhase(s) }
func (s slotState) getGeneration() uint64 { return uint64(s >> phaseBitCount) }

func newSlotState(generation uint64, phase slotPhase) slotState {
	return slotState(generation<<phaseBitCount) | slotState(phase)
}

// slot describes one guarded file.
type slot struct {
	state  atomic.Uint64
	nodeID atomic.Uint64
	// validSize is an offset before which no page has zeros in place of bytes beyond the kernel's size.
	validSize atomic.Uint64
	// revokedGeneration is the latest generation whose revocation is complete, and keptGeneration the latest in which that may have kept pages.
	revokedGeneration, keptGeneration atomic.Uint64
	scope                             atomic.Uint32
	fences                            [fenceCount]atomic.Uint32
}

// getRevokedSize exceeds every real size, so that a transfer at any offset sends a READ.
// Its low 32 bits are those of the file's size, because FIONREAD returns only them, and sends no request.
func (s *slot) getRevokedSize() uint64 {
	return RevokedSize - 1<<32 + uint64(uint32(s.validSize.Load()))
}

func (s *slot) loadState() slotState { return slotState(s.state.Load()) }

// changePhase fails unless the slot is in the phase from of generation.
func (s *slot) changePhase(generation uint64, from, to slotPhase) bool {
	return s.state.CompareAndSwap(uint64(newSlotState(generation, from)), uint64(newSlotState(generation, to)))
}

func (s *slot) getFence(generation uint64) *atomic.Uint32 { return &s.fences[generation%fenceCount] }

// sharedMemory has no lock, because either process can stop at any instruction.
type sharedMemory struct {
	// device is that of the mount.
	device atomic.Uint64
	// leaseStart is the result of readClock at which the latest accepted renewal was sent.
	leaseStart atomic.Int64
	// revocationCount rises after a slot has left phaseArmed for a revocation.
	revocationCount atomic.Uint64
	// slotCount bounds the slots that have been used.
	slotCount atomic.Uint64
	slots     [maxSlotCount]slot
}

func mapSharedMemory(file *os.File) (*sharedMemory, error) {
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, unsafe.Sizeof(sharedMemory{}), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*sharedMemory)(address), os.NewSyscallError("mmap", err)
}

func (m *sharedMemory) visitSlots(visit func(*slot, uint64, slotPhase)) {
	for index := range m.slotCount.Load() {
		state := m.slots[index].loadState()
		visit(&m.slots[index], state.getGeneration(), state.getPhase())
	}
}

func (m *sharedMemory) getLeaseAge() time.Duration {
	return readClock() - time.Duration(m.leaseStart.Load())
}

// readClock includes the time for which the host was suspended.
func readClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}
