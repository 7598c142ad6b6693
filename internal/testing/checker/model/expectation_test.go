package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestExpectationCoversOneFileKindAndPeriod(t *testing.T) {
	events := []eventlog.Event{{Kind: eventlog.KindRepairFence, Object: object.ID{File: 7}, TimeNanoseconds: 100}}
	for name, test := range map[string]struct {
		expectation RepairExpectation
		isMatch     bool
	}{
		"match":          {RepairExpectation{File: 7, Kind: eventlog.KindRepairFence, Start: 50, End: Never}, true},
		"other file":     {RepairExpectation{File: 8, Kind: eventlog.KindRepairFence, Start: 50, End: Never}, false},
		"other kind":     {RepairExpectation{File: 7, Kind: eventlog.KindCopyStart, Start: 50, End: Never}, false},
		"later period":   {RepairExpectation{File: 7, Kind: eventlog.KindRepairFence, Start: 101, End: Never}, false},
		"earlier period": {RepairExpectation{File: 7, Kind: eventlog.KindRepairFence, Start: 50, End: 99}, false},
	} {
		t.Run(name, func(t *testing.T) {
			forbidden, required := test.expectation, test.expectation
			required.IsRequired = true
			violations := CheckRepairExpectations(events, []RepairExpectation{forbidden, required})
			expectedCheck := CheckSuspectFile
			if test.isMatch {
				expectedCheck = CheckRepairOrder
			}
			require.Len(t, violations, 1)
			require.Equal(t, expectedCheck, violations[0].Check)
		})
	}
}
