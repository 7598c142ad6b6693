package fusefs

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
)

func TestHolderLendsToRaisesOnlyUntilItsGateEnds(t *testing.T) {
	fs := &fileSystem{connection: new(fusedevice.Connection)}
	for name, test := range map[string]struct {
		holder, duringGate lockHolder
		lends              bool
	}{
		"child":    {childHolder, gatingHolder, true},
		"chmod":    {settingHolder, gatingHolder, true},
		"truncate": {settingHolder, settingHolder, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, ended := new(node), make(chan error, 1)
				requestRaise := func() *lockLoan {
					synctest.Wait()
					return n.inodeLock.requestLoan(gatingHolder)
				}
				gate := n.inodeLock.requestLoan(childHolder, settingHolder)
				go func() {
					var err error
					if n.beginHold(test.holder); test.holder == settingHolder {
						err = n.awaitAnnouncedTruncates(t.Context(), test.duringGate, resizingHolder)
					}
					fs.endHold(n)
					ended <- err
				}()
				raise := requestRaise()
				require.Equal(t, test.lends, isClosed(raise.granted))

				n.inodeLock.returnLoan(gate)
				require.False(t, isClosed(requestRaise().granted), "a raise after the gate must not prolong the hold")
				require.Equal(t, test.lends, len(ended) == 0, "the reply must wait for a granted raise")
				n.inodeLock.returnLoan(raise)
				require.NoError(t, <-ended)
			})
		})
	}
}

func TestInterruptedHolderKeepsTheLoanOfARaise(t *testing.T) {
	var n node
	n.beginHold(gatingHolder)
	raise := n.inodeLock.requestLoan(gatingHolder)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, n.awaitAnnouncedTruncates(ctx, gatingHolder, resizingHolder))
	require.Equal(t, []*lockLoan{raise}, n.inodeLock.grantedLoans)
}
