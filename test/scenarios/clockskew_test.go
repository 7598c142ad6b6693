package scenarios

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestModifyTimeAfterLossOfWriterIgnoresClockSkew(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-5 * time.Minute, 5 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			c.runServerWithClockSkew("ds0", skew)
			c.runServerWithClockSkew("ds1", 2*skew)
			getModifyTime := func(path string) time.Time {
				info, err := c.client.Stat(c.newContext(), path)
				require.NoError(t, err)
				return info.ModTime()
			}
			var dialer harness.Dialer
			writer := c.NewClient(client.Options{Name: "writer", DialContext: dialer.DialContext})
			createFile := func(path string) *client.File {
				file, err := writer.OpenFile(c.newContext(), path, os.O_WRONLY|os.O_CREATE, 0o644)
				require.NoError(t, err)
				// The overwrites share one call, and the others take several.
				for _, extent := range [][2]int{{0, 3 * mebibyte}, {10, 1}, {20, 1}, {30, 1}} {
					_, err = file.WriteAt(generateData(1, extent[1]), int64(extent[0]))
					require.NoError(t, err)
				}
				require.NoError(t, file.Sync())
				return file
			}
			createFile("saved")
			savedTime := getModifyTime("saved")
			unsaved := createFile("unsaved")
			observer := c.NewScriptedClient("mirror observer").OpenFile("unsaved")
			observer.GetReadLayout()
			dialer.Block(c.MDSAddresses()...)
			unsavedTime := time.Now()
			_, err := unsaved.WriteAt([]byte("late"), 0)
			require.NoError(t, err)
			harness.WaitUntil(t, "the write reaches the mirror", func() bool { return string(c.ReadMirror(observer.Mirrors[0])[:4]) == "late" })
			writer.Abort()
			require.NoError(t, c.Admin().EvictClient(c.newContext(), "mirror observer"))
			c.RestartMDS()
			require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
			c.WaitUntilVerified()
			require.Equal(t, savedTime, getModifyTime("saved"))
			require.WithinRange(t, getModifyTime("unsaved"), unsavedTime, time.Now())

			const linuxName = "Linux NFSv4.2 writer"
			linux := c.NewScriptedClient(linuxName)
			linux.CreateFile("committed", []byte("data"))
			committedTime := getModifyTime("committed")
			uncommitted := linux.CreateFile("uncommitted", []byte("data"))
			commitTime := getModifyTime("uncommitted")
			// The recovered time can be early by the latency of a clock sample.
			time.Sleep(observationPeriod)
			c.WriteMirrors(uncommitted.Mirrors, 0, []byte("late"))
			writeTime := time.Now()
			require.NoError(t, c.Admin().EvictClient(c.newContext(), linuxName))
			require.Equal(t, committedTime, getModifyTime("committed"))
			require.WithinRange(t, getModifyTime("uncommitted"), commitTime.Add(time.Nanosecond), writeTime)
		})
	}
}
