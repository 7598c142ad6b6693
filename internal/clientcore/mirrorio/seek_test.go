package mirrorio

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Like a data server of the first release, fakeServer lacks the procedure.
func TestSeekHasNoAnswerFromSilentOrOlderServers(t *testing.T) {
	runWithMirrors(t, &fakeServer{isSilent: true}, new(fakeServer), func(t *testing.T, pool *Pool, mirrors []Mirror) {
		_, isAnswered := pool.SeekContent(t.Context(), mirrors, 0, false)
		require.False(t, isAnswered)
		require.NoError(t, pool.WriteStable(t.Context(), mirrors[1:], 0, []byte("data")))
	})
}
