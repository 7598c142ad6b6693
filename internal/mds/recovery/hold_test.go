package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExtendedHoldDelaysAWaiterButNoRepair(t *testing.T) {
	for name, endHold := range map[string]func(*fixture){
		"timeout":  func(f *fixture) { f.now = f.now.Add(time.Minute) },
		"commit":   func(f *fixture) { require.True(f.t, f.EndExtendedHold()) },
		"evidence": func(f *fixture) { f.setState(storeB, ServerDown) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			f.requireGrant(writer)
			f.ExtendHold(time.Minute)
			f.AddWaiter(otherWriter)
			f.now = f.now.Add(time.Minute / 2)
			require.Equal(t, ActionWait, f.Plan().Kind)
			require.Zero(t, f.TakeEffects().RecalledWriter)
			endHold(f)
			f.Plan()
			require.Equal(t, writer, f.TakeEffects().RecalledWriter)
		})
	}
}
