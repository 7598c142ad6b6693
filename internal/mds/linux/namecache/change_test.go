package namecache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (f *renamedFile) refuseChange(delay time.Duration, name string) bool {
	f.now = f.now.Add(delay)
	return f.history.RefuseChange(f.now, openingHost, namespace.Location{Directory: renamedFileID, Name: name}, []object.FileID{renamedFileID})
}

func TestRenameRefusesOneChangeOfEachTarget(t *testing.T) {
	f := newRenamedFile()
	require.True(t, f.refuseChange(time.Millisecond, "first"))
	require.False(t, f.refuseChange(10*time.Second, "first"), "a repetition that has been delayed")
	require.True(t, f.refuseChange(0, "second"))
	require.False(t, f.refuseChange(2*cachedNameTimeout, "third"))
}

func TestFurtherRenameDoesNotRefuseTheRepetitionOfAChange(t *testing.T) {
	f := newRenamedFile()
	require.True(t, f.refuseChange(time.Millisecond, "first"))
	f.history.RecordRemoval(f.now.Add(time.Millisecond), renamingClient, formerLocation, namespace.TypedID{ID: renamedFileID, Type: namespace.TypeDirectory})
	require.False(t, f.refuseChange(2*time.Millisecond, "first"))
	require.False(t, f.refuseChange(pathWalkTimeout, "first"), "the same repetition after a delay")
}

func TestForgottenRenameRefusesOneChangeInAll(t *testing.T) {
	f := &renamedFile{NewHistory(), time.Now()}
	f.history.AddForgottenRemovals(&namespace.Inode{ID: renamedFileID, NameRemovalCount: 1, ChangeTime: f.now.UnixNano()})
	require.True(t, f.refuseChange(time.Millisecond, "first"))
	require.False(t, f.refuseChange(time.Millisecond, "second"))
}
