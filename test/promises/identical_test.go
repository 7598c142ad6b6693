package promises

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Each mirror gets its own unsaved overwrites, appends and holes. The writer
// reports errors on a random subset of mirrors, which may be empty or complete.
func TestP4MirrorsAreIdenticalAfterRepair(t *testing.T) {
	t.Parallel()
	const fileCount = 16
	for _, mirrorCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("mirrors=%d", mirrorCount), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(mirrorCount), 0))
			cluster := harness.Start(t, clustertest.Options{DataServerCount: 4, MirrorCount: mirrorCount})
			writer := cluster.NewScriptedClient("writer")
			var files [fileCount]*harness.ScriptedFile
			var contentsBeforeRepair [fileCount][][]byte
			for index := range files {
				size := 1 + random.IntN(100<<index/2)
				file := writer.CreateFile(fmt.Sprint(index), harness.GenerateData(random.Uint64(), size))
				var failedDevices []nfs4.DeviceID
				for mirrorIndex, mirror := range file.Mirrors {
					for range 1 + random.IntN(3) {
						unsaved := harness.GenerateData(random.Uint64(), 1+random.IntN(3*blockSize))
						cluster.WriteMirrors([]harness.Mirror{mirror}, uint64(random.IntN(2*size)), unsaved)
					}
					contentsBeforeRepair[index] = append(contentsBeforeRepair[index], cluster.ReadMirror(mirror))
					if random.IntN(2) == 0 {
						failedDevices = append(failedDevices, file.Devices[mirrorIndex])
					}
				}
				file.ReturnLayout(failedDevices...)
				files[index] = file
			}

			cluster.WaitUntilVerified()
			reader := cluster.NewClient(client.Options{})
			for index, file := range files {
				content := cluster.ReadIdenticalMirrors(file.ID)
				isRepairedContent := func(before []byte) bool { return bytes.Equal(before, content) }
				require.True(t, slices.ContainsFunc(contentsBeforeRepair[index], isRepairedContent),
					"file %d: no mirror held the repaired content before the repair", index)
				actual, err := reader.ReadFile(harness.NewContext(t), fmt.Sprint(index))
				require.NoError(t, err)
				harness.RequireEqualBytes(t, content, actual, "a client reads other bytes than the mirrors hold")
			}
			require.NoError(t, cluster.ReadEvents().CheckRepairOrder())
		})
	}
}
