package gctuning

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsLiveHeap(t *testing.T) {
	const headroomBytes = 64 << 20
	t.Setenv("GOGC", "")
	SetMinimumHeadroom(headroomBytes)
	waitForPercent := func(lowest, highest uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() >= lowest && samples[0].Value.Uint64() <= highest
		}, time.Minute, time.Millisecond)
	}
	live := make([]byte, 2*headroomBytes)
	waitForPercent(defaultPercent, defaultPercent)
	runtime.KeepAlive(live)
	waitForPercent(4*defaultPercent, defaultPercent*headroomBytes/minLiveBytes)
}
