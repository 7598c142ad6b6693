package dashboard

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

func TestHistoryKeeps24HoursAcrossRestart(t *testing.T) {
	const pollInterval = 30 * time.Second
	path := filepath.Join(t.TempDir(), "history")
	first, err := New(&fakeCluster{}, path)
	require.NoError(t, err)
	var nowMS int64
	for elapsed := time.Duration(0); elapsed < 26*time.Hour; elapsed += pollInterval {
		nowMS = elapsed.Milliseconds()
		added := sample{TimeMS: nowMS, ReadBytesPerSecond: new(100.0), DSP99MS: new(1.0), Users: []userSample{}}
		if elapsed == 3*time.Hour {
			added.ReadBytesPerSecond = new(300.0)
			added.DSP99MS = new(900.0)
			added.Users = []userSample{{User: admin.User{UID: 7}, Client: "host", OperationsPerSecond: 50}}
		}
		first.sampler.history.addSample(added, conditions{"hour": {Text: strconv.Itoa(int(elapsed.Hours()))}})
	}
	require.NoError(t, first.sampler.saveHistory())

	second, err := New(&fakeCluster{}, path)
	require.NoError(t, err)
	loaded := second.sampler.history
	require.Len(t, loaded.Recent, int(recentSpan/pollInterval))
	require.Len(t, loaded.Minutes, 24*60+1)
	require.Len(t, loaded.Events, 24)
	day := loaded.selectPeriod(nowMS, historySpan)
	require.Len(t, day.Samples, 24*60)
	peak := day.Samples[60]
	require.Equal(t, 200.0, *peak.ReadBytesPerSecond)
	require.Equal(t, 900.0, *peak.DSP99MS)
	require.Nil(t, peak.MDSP99MS)
	require.Equal(t, []userSample{{User: admin.User{UID: 7}, Client: "host", OperationsPerSecond: 25}}, peak.Users)
	require.Equal(t, []userPeak{{peak.Users[0], peak.TimeMS}}, day.Users)
}

func TestOtherFileIsNotReplacedByHistory(t *testing.T) {
	const content = `{"data_server_count": 6}`
	path := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	_, err := New(&fakeCluster{}, path)
	require.ErrorContains(t, err, "is not a dashboard history")
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, string(actual))
}
