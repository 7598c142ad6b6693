package load

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

func TestLeaseErrorNeedsEvidenceOfCutoff(t *testing.T) {
	const leasePeriod, recallTimeout = time.Hour, 2 * time.Second
	for name, test := range map[string]struct {
		err                                      error
		stepDuration                             time.Duration
		hasExternalFaults, hasOutage, isAccepted bool
	}{
		"data lost without a fault":          {err: client.ErrDataLost, stepDuration: leasePeriod},
		"data lost in an outage":             {err: client.ErrDataLost, hasOutage: true, isAccepted: true},
		"data lost in a short external step": {err: client.ErrDataLost, stepDuration: -time.Minute, hasExternalFaults: true},
		"data lost in a long external step":  {err: client.ErrDataLost, stepDuration: recallTimeout, hasExternalFaults: true, isAccepted: true},
		"file lost within the lease":         {err: errUnlinkedFileLost, stepDuration: recallTimeout, hasOutage: true},
		"file lost after the lease":          {err: errUnlinkedFileLost, stepDuration: leasePeriod, hasOutage: true, isAccepted: true},
	} {
		t.Run(name, func(t *testing.T) {
			recorder := NewRecorder(func(model.Violation) {})
			a := New(Config{
				Timeout: time.Hour, LeasePeriod: leasePeriod, RecallTimeout: recallTimeout, HasExternalFaults: test.hasExternalFaults,
				Recorder: recorder, Logger: slog.New(slog.DiscardHandler),
			}).actors[0]
			a.client = realClient{}
			if test.hasOutage {
				a.leaseRisk.startOutage()
			}
			a.runStep(t.Context(), "file", func(context.Context) error {
				a.stepStart.Add(-int64(test.stepDuration))
				return test.err
			})
			require.Equal(t, test.isAccepted, len(recorder.GetTotals().Violations) == 0)
		})
	}
}
