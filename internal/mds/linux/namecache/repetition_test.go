package namecache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (f *renamedFile) requireWriteVerdict(t *testing.T, delay time.Duration, expected Verdict) *OpenAttempt {
	t.Helper()
	f.now = f.now.Add(delay)
	attempt := &OpenAttempt{
		Client: openingHost, File: renamedFileID, IsWrite: true, ArrivalTime: f.now,
		PrecedingRefusal: f.history.TakePrecedingRefusal(openingHost),
	}
	require.Equal(t, expected, f.history.evaluateOpen(f.now, attempt))
	return attempt
}

// isThirdTruncateRefused sends three OPENs for writing. It calls duringWait while the second waits, and afterWait after its refusal.
func (f *renamedFile) isThirdTruncateRefused(t *testing.T, duringWait, afterWait func(*renamedFile)) bool {
	t.Helper()
	f.requireWriteVerdict(t, time.Millisecond, VerdictRefuse)
	waiting := f.requireWriteVerdict(t, time.Millisecond, verdictWait)
	duringWait(f)
	require.Equal(t, VerdictRefuse, f.history.evaluateOpen(f.now.Add(pathWalkTimeout), waiting))
	afterWait(f)
	final := f.requireWriteVerdict(t, pathWalkTimeout, VerdictAccept)
	isRefused := f.history.RefuseTruncate(f.now, openingHost, renamedFileID)
	require.Equal(t, !isRefused, final.IsUnnamed)
	return isRefused
}

func newFileWithForgottenRemoval() *renamedFile {
	f := &renamedFile{NewHistory(), time.Now()}
	f.history.AddForgottenRemovals(&namespace.Inode{ID: renamedFileID, NameRemovalCount: 1, ChangeTime: f.now.UnixNano()})
	return f
}

func sendNoRequest(*renamedFile) {}

func TestCallWithoutANameTruncatesAndLeavesNoExemption(t *testing.T) {
	lookUpFile := func(f *renamedFile) { f.history.RecordLookup(f.now, openingHost, renamedFileID) }
	for _, f := range []*renamedFile{newRenamedFile(), newFileWithForgottenRemoval()} {
		for range 2 {
			require.False(t, f.isThirdTruncateRefused(t, lookUpFile, sendNoRequest))
		}
	}
}

func TestTruncateIsRefusedIfTheOpensMayBelongToSeveralCalls(t *testing.T) {
	openByName := func(file object.FileID) func(*renamedFile) {
		return func(f *renamedFile) {
			f.history.RecordObservation(f.now, openingHost, namespace.Location{Directory: file, Name: namedOpenName})
		}
	}
	for name, requests := range map[string][2]func(*renamedFile){
		"second waiter":       {func(f *renamedFile) { f.requireWriteVerdict(t, 0, verdictWait) }, sendNoRequest},
		"open by valid name":  {openByName(renamedFileID), sendNoRequest},
		"failed open by name": {openByName(0), sendNoRequest},
		"intervening request": {sendNoRequest, func(f *renamedFile) { f.history.TakePrecedingRefusal(openingHost) }},
	} {
		require.True(t, newFileWithForgottenRemoval().isThirdTruncateRefused(t, requests[0], requests[1]), name)
	}
}

func TestWaiterIsRefusedIfTheRemovedNameCannotBeObserved(t *testing.T) {
	inRemovedDirectory := newRenamedFile()
	inRemovedDirectory.history.RecordRemoval(time.Time{}, renamingClient, namespace.Location{}, namespace.TypedID{ID: formerLocation.Directory, Type: namespace.TypeDirectory})
	for _, f := range []*renamedFile{inRemovedDirectory, newFileWithForgottenRemoval()} {
		f.requireWriteVerdict(t, time.Millisecond, VerdictRefuse)
		f.history.TakePrecedingRefusal(openingHost)
		waiting := f.requireWriteVerdict(t, time.Millisecond, verdictWait)
		waiting.IsOpen = true
		require.Equal(t, VerdictRefuse, f.history.evaluateOpen(f.now.Add(pathWalkTimeout), waiting))
	}
}
