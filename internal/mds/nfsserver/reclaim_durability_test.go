package nfsserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// newRestartedTree returns a restarted server with a stalled, unrelated change. Its
// client has a connection, and only the session from before the restart.
func newRestartedTree(t *testing.T, newLeasePeriod time.Duration) *stalledTree {
	s := newStalledTreeAfter(t, func(s *stalledTree) {
		s.config.LeasePeriod = newLeasePeriod
		s.restart()
		s.client.dial()
		require.NoError(t, s.leader.WaitDurable(t.Context()))
	})
	require.NoError(t, s.submitCreate())
	return s
}

func TestReturningClientDoesNotWaitForUnrelatedCommits(t *testing.T) {
	s := newRestartedTree(t, 0)
	require.Equal(t, nfs4.ErrBadSession, s.client.call(putFile(s.changed)))
	bind := &nfs4.BindConnToSessionArgs{SessionID: s.client.sessionID, Direction: nfs4.ChannelBoth}
	require.Equal(t, nfs4.ErrBadSession, s.client.send(newOperation(bind, new(nfs4.BindConnToSessionResult))))
	s.client.createSession()
	s.client.reclaimOpen(s.changed)
}

func TestRecoveryStepThatChangesOrRevealsARecordWaitsForItsSync(t *testing.T) {
	createSession := func(c *testClient) nfs4.Status {
		c.createSession()
		return nfs4.OK
	}
	for name, test := range map[string]struct {
		newLeasePeriod time.Duration
		call           func(*stalledTree) nfs4.Status
		expected       nfs4.Status
	}{
		"session with a new lease period": {time.Hour, func(s *stalledTree) nfs4.Status { return createSession(s.client) }, nfs4.OK},
		"session of a restarted client": {0, func(s *stalledTree) nfs4.Status {
			s.client.verifier[0]++
			return createSession(s.client)
		}, nfs4.OK},
		"report on the lost session": {0, func(s *stalledTree) nfs4.Status {
			report := &nfs4.LayoutErrorArgs{Errors: []nfs4.DeviceError{{Status: nfs4.ErrIO, Opcode: nfs4.OpWrite}}}
			return s.client.call(putFile(s.changed), newOperation(report, nil))
		}, nfs4.ErrBadSession},
		"reclaim of a share denial": {0, func(s *stalledTree) nfs4.Status {
			s.client.createSession()
			return s.client.getOpenStatus(s.changed, nfs4.ClaimPrevious, nfs4.ShareAccessRead, nfs4.ShareDenyBoth)
		}, nfs4.OK},
		"reclaim of a changed file": {0, func(s *stalledTree) nfs4.Status {
			s.client.createSession()
			require.NoError(s.t, s.submitChmod(s.changed))
			return s.client.getReclaimStatus(s.changed)
		}, nfs4.OK},
		"RECLAIM_COMPLETE": {0, func(s *stalledTree) nfs4.Status {
			s.client.createSession()
			return s.client.call(newOperation(&nfs4.ReclaimCompleteArgs{}, nil))
		}, nfs4.OK},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newRestartedTree(t, test.newLeasePeriod)
			s.requireReplyAfterSync(test.expected, func() nfs4.Status { return test.call(s) })
		})
	}
}
