package serverregistry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostWithMostDisksDoesNotSetTheReferenceLatency(t *testing.T) {
	var hung, healthy View
	hung.FailureDomain, hung.Health.SyncLatency = "a", time.Minute
	healthy.FailureDomain, healthy.Health.SyncLatency = "b", time.Millisecond
	require.Equal(t, time.Millisecond, computeReferenceLatency([]*View{&hung, &hung, &healthy}))
}
