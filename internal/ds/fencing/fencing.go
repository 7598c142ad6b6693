// Package fencing decides which requests an object admits, and how writes and
// fences change that decision. It performs no I/O, so the object store and the
// simulator run the same rules.
package fencing

import (
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var (
	// ErrFenced matches every FencedError.
	ErrFenced = errors.New("epoch is fenced")
	// ErrStale means that the object is deleted or the epoch is below the watermark.
	ErrStale = errors.New("access is stale")
	// ErrShort means that the object is absent or shorter than Access.MinimumLength.
	ErrShort = errors.New("object is missing or short")
)

// FencedError reports an epoch that the object's minimum epoch excludes.
type FencedError struct {
	Epoch        object.Epoch
	MinimumEpoch object.Epoch
}

func (e *FencedError) Error() string {
	return fmt.Sprintf("epoch %d, minimum epoch %d: %v", e.Epoch, e.MinimumEpoch, ErrFenced)
}

func (e *FencedError) Unwrap() error { return ErrFenced }

// Mode selects the epoch rule of an Access.
type Mode uint8

const (
	// Read ignores fences, and expires below the watermark.
	Read Mode = iota
	// Write is a client's write-capable handle. Its epoch must be at least the minimum epoch.
	Write
	// Copy is either side of a repair copy. Its epoch must equal the minimum epoch.
	Copy
	// Indirect is always fenced.
	Indirect
)

// Access is the authority of one request.
type Access struct {
	Mode  Mode
	Epoch object.Epoch
	// MinimumLength is the length that the object is known to have reached.
	// Zero permits an absent object.
	MinimumLength uint64
}

// Presence is the life-cycle stage of an object.
type Presence uint8

const (
	// Absent objects were never written. They read as empty.
	Absent Presence = iota
	// Present objects were written.
	Present
	// Deleted objects admit nothing.
	Deleted
)

// State is the part of an object that admission depends on. The zero State is
// an object that the store has no record of. MinimumEpoch never decreases, and
// Length is zero unless the object is Present.
type State struct {
	MinimumEpoch object.Epoch
	Presence     Presence
	Length       uint64
}

// CheckAccess returns nil if the object admits access.
func (s State) CheckAccess(access Access, watermark object.Epoch) error {
	switch {
	case access.Mode == Write && access.Epoch < s.MinimumEpoch,
		access.Mode == Copy && access.Epoch != s.MinimumEpoch,
		access.Mode == Indirect:
		return &FencedError{Epoch: access.Epoch, MinimumEpoch: s.MinimumEpoch}
	case s.Presence == Deleted:
		return fmt.Errorf("object is deleted: %w", ErrStale)
	case access.Epoch < watermark && (access.Mode == Read || s.Presence == Absent):
		return fmt.Errorf("epoch %d, watermark %d: %w", access.Epoch, watermark, ErrStale)
	case s.Length < access.MinimumLength:
		return fmt.Errorf("length %d, minimum length %d: %w", s.Length, access.MinimumLength, ErrShort)
	}
	return nil
}

// ApplyWrite returns the state after an admitted write whose last byte precedes endOffset.
func (s State) ApplyWrite(epoch object.Epoch, endOffset uint64) State {
	return State{MinimumEpoch: max(s.MinimumEpoch, epoch), Presence: Present, Length: max(s.Length, endOffset)}
}

// ApplyFence returns the state after a fence. The object is shortened to
// truncateLength only if the fence raises the minimum epoch, so a replayed fence
// never truncates newer data.
func (s State) ApplyFence(epoch object.Epoch, truncateLength uint64) State {
	if epoch <= s.MinimumEpoch {
		return s
	}
	return State{MinimumEpoch: epoch, Presence: s.Presence, Length: min(s.Length, truncateLength)}
}

// ApplyDelete returns the tombstone of the object.
func (s State) ApplyDelete(epoch object.Epoch) State {
	return State{MinimumEpoch: max(s.MinimumEpoch, epoch), Presence: Deleted}
}

// CanExpire reports whether the state may be replaced by the zero State: the
// watermark then refuses every epoch up to the minimum epoch.
func (s State) CanExpire(watermark object.Epoch) bool {
	return s.Presence != Present && s.MinimumEpoch < watermark
}
