package nfsserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

func TestInterruptedCreateIsRetainedAsLongAsAReplayRecord(t *testing.T) {
	s := newTestServer(t)
	key, file := createKey{1, 2}, s.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	isFoundAfterExpiry := func(age time.Duration, reusesOwners bool) bool {
		s.interruptedCreates.byKey[key] = interruptedCreate{file: file, expiry: time.Now().Add(-age)}
		s.removeExpiredCreates()
		require.False(t, s.interruptedCreates.hasFile(file))
		_, found := s.interruptedCreates.findFile(key, reusesOwners)
		return found
	}
	require.True(t, isFoundAfterExpiry(replayRetention/2, false))
	require.False(t, isFoundAfterExpiry(replayRetention/2, true))
	require.False(t, isFoundAfterExpiry(2*replayRetention, false))
}
