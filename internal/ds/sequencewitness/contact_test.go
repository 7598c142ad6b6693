package sequencewitness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAwaitContactEndsThePendingCallOfTheMDS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reporter := NewReporter(nil, nil)
		reporter.ConfirmSequence(0)
		result := make(chan error, 1)
		time.AfterFunc(time.Second, func() {
			reporter.AddConnection(1)
			result <- reporter.AwaitContact(t.Context(), 1)
		})
		_, err := reporter.AwaitUnrecordedSequence(t.Context())
		require.NoError(t, err)
		synctest.Wait()
		require.Empty(t, result, "the call had arrived before the connection")

		go func() { _, _ = reporter.AwaitUnrecordedSequence(t.Context()) }()
		require.NoError(t, <-result)
	})
}
