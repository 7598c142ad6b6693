package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// An intent without a layout would outlast the release of its client, and block the file until the next restart.
func TestClientThatIsEvictedDuringLayoutGetLeavesNoIntent(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	holder, waiter := c.NewScriptedClient("holder").OpenFile("output"), c.NewScriptedClient("waiter").OpenFile("output")
	holder.GetLayout()
	waiterResult := make(chan error, 1)
	go func() { waiterResult <- waiter.TryGetLayout() }()
	harness.WaitUntil(t, "the holder's layout is recalled", holder.IsLayoutRecalled)
	require.NoError(t, c.Admin().EvictClient(t.Context(), "waiter"))
	holder.ReturnLayout()
	require.Error(t, <-waiterResult)
	harness.WaitUntil(t, "the file has no write intent", func() bool { return c.GetStatus().WriteIntentCount == 0 })
	holder.GetLayout()
	holder.SaveData(0, []byte("saved"))
}
