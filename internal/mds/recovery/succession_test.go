package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestGrantTellsWhatFollowedTheClientsPreviousGrant(t *testing.T) {
	for name, test := range map[string]struct {
		intervene                           func(*fixture)
		expectsOtherWriter, expectsTruncate bool
	}{
		"repair": {func(f *fixture) { f.Relocate(storeB) }, false, false},
		"other writer": {func(f *fixture) {
			f.requireGrant(otherWriter)
			f.ReturnIntent(otherWriter)
		}, true, false},
		"truncate to zero": {func(f *fixture) { f.Truncate(f.size, 0) }, false, true},
		"extension":        {func(f *fixture) { f.Truncate(f.size, 100) }, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVerifiedFile(t, 2)
			previous := f.GrantEpoch
			test.intervene(f)
			f.runToEnd(true)
			// The client may miss the reply to the first grant.
			for range 2 {
				f.restartMetadataServer()
				grant := f.requireGrant(writer)
				epochs := nfs4.DecodeGrantEpochs(grant.Epoch, nfs4.EncodeGrantEpochs(grant.GetEpochs()))
				require.Equal(t, test.expectsOtherWriter, epochs.OtherWriter > previous)
				require.Equal(t, test.expectsTruncate, epochs.Truncate > previous)
				f.ReturnIntent(writer)
			}
		})
	}
}
