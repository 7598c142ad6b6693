package serverregistry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

func TestLateProbeDoesNotEndSamplingOfSuspectLink(t *testing.T) {
	for _, wasSlow := range []bool{true, false} {
		link := &monitoredLink{server: &server{}, view: &View{}}
		link.recordSample(wasSlow)
		view := &View{failureTime: time.Now()}
		view.State = recovery.ServerUp
		link.server.view.Store(view)
		link.observeServer()
		require.Zero(t, link.score)
		require.Equal(t, wasSlow, link.unsampledBytes >= bytesPerSample)
	}
}
