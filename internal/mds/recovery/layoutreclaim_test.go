package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReclaimedLayoutKeepsItsGrantAndRecord(t *testing.T) {
	f := newFixture(t, 2)
	grant := f.requireGrant(writer)
	f.restartMetadataServer()
	version := f.GetVersion()
	require.False(t, f.ReclaimLayout(writer, f.Intent.LayoutID, grant.Epoch), "before the open")
	f.ReclaimOpen(writer)
	require.False(t, f.ReclaimLayout(otherWriter, f.Intent.LayoutID, grant.Epoch), "by another client")
	require.True(t, f.ReclaimLayout(writer, f.Intent.LayoutID, grant.Epoch))
	require.True(t, f.CompleteReclaim(writer))
	require.Equal(t, grant, f.requireGrant(writer))
	require.Equal(t, version, f.GetVersion())
}

func TestLayoutReclaimIsRefusedAfterAChange(t *testing.T) {
	for name, changeFile := range map[string]func(*fixture){
		"evidence": func(f *fixture) { f.ReportDamage(storeA) },
		"close":    func(f *fixture) { f.MarkIntentClosed(writer) },
		"return":   func(f *fixture) { f.ReturnIntent(writer) },
		"later grant": func(f *fixture) {
			f.ReturnIntent(writer)
			f.requireGrant(writer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			grant := f.requireGrant(writer)
			changeFile(f)
			f.restartMetadataServer()
			f.ReclaimOpen(writer)
			require.False(t, f.ReclaimLayout(writer, f.Intent.LayoutID, grant.Epoch))
		})
	}
}
