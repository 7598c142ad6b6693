package usergroups

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookupUsesTheUserDatabase(t *testing.T) {
	groups, err := LookUpGroups(0)
	require.NoError(t, err)
	require.Contains(t, groups, uint32(0))
	_, err = LookUpGroups(3_999_999_999)
	require.ErrorContains(t, err, "id -G 3999999999")
}

func TestChangedMembershipIsSeenAfterTheCacheLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		currentGroup := uint32(1)
		resolver := Resolver{Lookup: func(uint32) ([]uint32, error) { return []uint32{currentGroup}, nil }}
		requireGroup := func(expected uint32) {
			groups, err := resolver.GetGroups(1000)
			require.NoError(t, err)
			require.Equal(t, []uint32{expected}, groups)
		}
		requireGroup(1)
		currentGroup = 2
		requireGroup(1)
		time.Sleep(cacheLifetime + time.Second)
		requireGroup(2)
	})
}
