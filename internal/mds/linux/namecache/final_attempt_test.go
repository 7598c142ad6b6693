package namecache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

func TestLookupsOfAnUncachedNameAreNotRefusedRepeatedly(t *testing.T) {
	history, now := NewHistory(), time.Now()
	location := namespace.Location{Directory: namespace.RootID, Name: "log"}
	refuseOpen := func() { history.RecordRefusedOpen(now, openingHost, renamedFileID, false) }
	openByName := func() { history.RecordOpen(now, openingHost, renamedFileID, location, true) }
	refuseLookup := func() bool {
		return history.RefuseLookup(now, openingHost, location, &namespace.Inode{ID: renamedFileID})
	}
	refuseOpen()
	require.False(t, refuseLookup(), "no call can have reached its final attempt")
	refuseOpen()
	openByName()
	require.True(t, refuseLookup(), "revalidation of the cached name")
	require.False(t, refuseLookup(), "lookup of the discarded name")
	refuseOpen()
	require.True(t, refuseLookup(), "revalidation that overlaps the refusal of another call")
	for range 2 {
		require.False(t, refuseLookup(), "final attempt of a stat")
		refuseOpen()
	}
	openByName()
	require.True(t, refuseLookup(), "revalidation of the cached name")
	openByName()
	now = now.Add(repeatedCallTimeout)
	require.False(t, refuseLookup(), "lookup after repeatedCallTimeout")
}
