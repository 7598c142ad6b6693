package model

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/anishathalye/porcupine"
)

// NameCount is the number of names in a modelled directory.
const NameCount = 7

const (
	linearizationTimeout = time.Minute
	// unknownIDFlag marks the placeholder for the inode number of a node whose
	// creator received no reply. The first lookup replaces it.
	unknownIDFlag = 1 << 63
)

// NameCallKind is the type of a NameCall.
type NameCallKind string

// The kinds of call. Create is an exclusive create or a mkdir.
const (
	Create NameCallKind = "create"
	Lookup NameCallKind = "lookup"
	Remove NameCallKind = "remove"
	Rename NameCallKind = "rename"
	Link   NameCallKind = "link"

	RenameNoReplace NameCallKind = "rename_noreplace"
)

// NameCall is one call on the entries of a directory.
type NameCall struct {
	Kind   NameCallKind
	Client string
	// Name and NewName are indexes below NameCount. Only a rename has a NewName.
	Name, NewName int
	// FileID is the result of Create and Lookup, and the argument of Link.
	FileID uint64
	Errno  syscall.Errno
	// End is Never if the caller received no reply. Such a call takes effect at most once.
	Start, End Time
}

func (c NameCall) String() string {
	return fmt.Sprintf("%v to %v %s: %s name %d, new name %d, file %d, errno %d", c.Start, c.End, c.Client, c.Kind, c.Name, c.NewName, c.FileID, int(c.Errno))
}

// directoryState holds the inode number of each name, or 0.
type directoryState [NameCount]uint64

// applyCall returns the state after call, and the errno that the call must return.
func (s directoryState) applyCall(call NameCall) (directoryState, syscall.Errno) {
	id := s[call.Name]
	switch call.Kind {
	case Create, Link:
		if id != 0 {
			return s, syscall.EEXIST
		}
		if call.Kind == Link && !slices.Contains(s[:], call.FileID) {
			return s, syscall.ENOENT
		}
		s[call.Name] = call.FileID
		return s, 0
	case Remove:
		s[call.Name] = 0
	case Rename, RenameNoReplace:
		if call.Kind == RenameNoReplace && s[call.NewName] != 0 {
			return s, syscall.EEXIST
		}
		if id != 0 && s[call.NewName] != id {
			s[call.Name], s[call.NewName] = 0, id
		}
	case Lookup:
		if id&unknownIDFlag != 0 && !slices.Contains(s[:], call.FileID) {
			s[call.Name] = call.FileID
		}
	}
	if id == 0 {
		return s, syscall.ENOENT
	}
	return s, 0
}

func stepDirectory(state, input, _ any) (bool, any) {
	before, call := state.(directoryState), input.(NameCall)
	after, errno := before.applyCall(call)
	switch {
	case call.End == Never:
		// To have no effect is to be the last call.
		return true, after
	case call.Kind == Link && (call.Errno == syscall.ENOENT || call.Errno == syscall.ESTALE):
		return !slices.Contains(before[:], call.FileID), before
	case call.Kind == RenameNoReplace && call.Errno == syscall.ENOENT:
		// If both errors apply, either is correct.
		return before[call.Name] == 0, before
	case call.Kind == Lookup && errno == 0:
		return call.Errno == 0 && after[call.Name] == call.FileID, after
	}
	return call.Errno == errno, after
}

// CheckNameCalls verifies that the calls on a directory that started empty are
// linearizable, and that no inode number was assigned twice.
func CheckNameCalls(calls []NameCall) []Violation {
	operations := make([]porcupine.Operation, len(calls))
	creationsByID := map[uint64]NameCall{}
	for index, call := range calls {
		if call.Kind == Create && call.End == Never {
			call.FileID = unknownIDFlag | uint64(index)
		} else if call.Kind == Create && call.Errno == 0 {
			if earlier, isReused := creationsByID[call.FileID]; isReused {
				return []Violation{AttachHistory(NewViolation(CheckNamespace, "two creations returned the inode number %d", call.FileID), earlier, call)}
			}
			creationsByID[call.FileID] = call
		}
		operations[index] = porcupine.Operation{Input: call, Call: int64(call.Start), Return: int64(call.End)}
	}
	directory := porcupine.Model{Init: func() any { return directoryState{} }, Step: stepDirectory}
	result := porcupine.CheckOperationsTimeout(directory, operations, linearizationTimeout)
	if result == porcupine.Ok {
		return nil
	}
	sorted := slices.SortedFunc(slices.Values(calls), func(a, b NameCall) int { return cmp.Compare(a.Start, b.Start) })
	return []Violation{AttachHistory(NewViolation(CheckNamespace, "no sequential order explains the %d calls (search result: %s)", len(calls), result), sorted...)}
}
