package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The session reports all of its slots as used, as a Linux host with a backlog does.
func TestFollowerReadsNoHoleOfAnOvertakenRelayedWrite(t *testing.T) {
	t.Parallel()
	// holeTimeout is the wait of a COMMIT for the hole of a silent host.
	const holeTimeout, writeInterval = 2 * time.Second, 100 * time.Millisecond
	for _, backlogName := range []string{"output", "other"} {
		t.Run("backlog of "+backlogName, func(t *testing.T) {
			t.Parallel()
			c := harness.StartRelayed(t, clustertest.Options{})
			ctx, creator, session := harness.NewContext(t), c.NewClient(client.Options{}), startRelayedSession(t, c, "host")
			handleByName := map[string]nfs4.FileHandle{}
			for _, name := range []string{"output", "other"} {
				require.NoError(t, creator.WriteFile(ctx, name, []byte("x"), 0o644))
				attributes, err := creator.Resolve(ctx, name)
				require.NoError(t, err)
				handleByName[name] = nfs4.FileHandle(attributes.Handle)
			}
			sendOperation := func(name string, args nfs4.Args, result xdr.Value) error {
				return session.Call(ctx, nfs4client.Request{Build: func(compound *nfs4client.Compound) {
					compound.Add(&nfs4.PutFHArgs{FileHandle: handleByName[name]}, nil)
					compound.Add(args, result)
				}})
			}
			writeByte := func(name string, offset uint64) {
				require.NoError(t, sendOperation(name, &nfs4.WriteArgs{Offset: offset, Data: []byte("x")}, new(nfs4.WriteResult)))
			}

			reader := c.NewScriptedClient("reader").OpenFile("output")
			startTime := time.Now()
			writeByte("output", 2)
			var commit errgroup.Group
			commit.Go(func() error { return sendOperation("output", &nfs4.CommitArgs{}, new(nfs4.CommitResult)) })
			for offset, previousWriteTime := uint64(3), startTime; time.Since(startTime) < 3*holeTimeout/2; offset++ {
				time.Sleep(writeInterval)
				writeTime := time.Now()
				writeByte(backlogName, offset)
				content := reader.ReadThroughMDS(kibibyte)
				if silence := time.Since(previousWriteTime); len(content) > 1 && silence >= holeTimeout {
					t.Skipf("the host may have been silent for %s, which makes the file sparse", silence)
				}
				require.Equal(t, "x", string(content))
				previousWriteTime = writeTime
			}
			writeByte("output", 1)
			require.NoError(t, commit.Wait())
			require.Equal(t, "xxx", string(reader.ReadThroughMDS(3)))
		})
	}
}
