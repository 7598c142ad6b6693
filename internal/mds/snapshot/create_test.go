package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestOnlineDataServerOfAnEarlierReleasePreventsSnapshots(t *testing.T) {
	server := &serverregistry.View{Server: recovery.Server{State: recovery.ServerUp}, Name: "ds1"}
	servers, reply := []*serverregistry.View{server}, xdr.Marshal(&control.ProbeReply{})
	require.NoError(t, xdr.Unmarshal(reply, &server.Health))
	require.NoError(t, checkCloneSupport(servers))

	const booleanSize = 4
	require.NoError(t, xdr.Unmarshal(reply[:len(reply)-booleanSize], &server.Health))
	require.ErrorContains(t, checkCloneSupport(servers), "data server ds1 runs an earlier release")
	server.State = recovery.ServerDown
	require.NoError(t, checkCloneSupport(servers))
}
