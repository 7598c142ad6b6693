package nfsserver

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// startedCommit is a commit compound whose reply may be outstanding.
type startedCommit struct {
	call     rpc.PendingCall
	compound nfs4.Compound
	result   chan error
}

func (s *startedCommit) CompleteCall(err error) { s.result <- err }

// startCommit sends the request c.sequenceID of slot 0.
func (c *testClient) startCommit(file object.FileID) *startedCommit {
	s := &startedCommit{compound: nfs4.Compound{MinorVersion: c.minorVersion}, result: make(chan error, 1)}
	s.compound.Operations = []nfs4.Operation{
		newOperation(&nfs4.SequenceArgs{SessionID: c.sessionID, SequenceID: c.sequenceID}, new(nfs4.SequenceResult)),
		putFile(file),
		newOperation(&nfs4.LayoutCommitArgs{LastWriteOffset: new(uint64), StateID: fakeLayoutStateID, LayoutType: nfs4.LayoutTypeFlexFiles}, new(nfs4.LayoutCommitResult)),
		newOperation(&nfs4.GetAttrArgs{Mask: contentAttributes}, new(nfs4.GetAttrResult)),
	}
	require.NoError(c.t, c.conn.StartCall(&s.call, rpc.Call{
		Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound,
		Credential: c.credential, Args: s.compound.Request(), Result: s.compound.Reply(),
	}, s))
	return s
}

func TestBlockedCommitAndItsRetryDelayNoOtherRequestOfTheConnection(t *testing.T) {
	// Each function makes a commit of s.changed wait until released is closed and the syncs resume.
	for name, blockCommit := range map[string]func(s *stalledTree, released <-chan struct{}){
		"pending sync": func(*stalledTree, <-chan struct{}) {},
		"recall":       func(s *stalledTree, released <-chan struct{}) { s.fake.waitInCommit = func() { <-released } },
		"full backlog": func(s *stalledTree, _ <-chan struct{}) {
			var batch metastore.Batch
			batch.Set([]byte("\xfefiller"), make([]byte, 8<<20))
			s.leader.Submit(&batch)
		},
		"locked inode": func(s *stalledTree, released <-chan struct{}) {
			locked := make(chan struct{})
			go func() {
				_, err := s.namespace.Update(s.changed, nil, func(*namespace.Inode) error {
					close(locked)
					<-released
					return nil
				})
				assert.NoError(s.t, err)
			}()
			<-locked
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The commit clears the setuid bit, and so submits a batch.
			s := newStalledTreeAfter(t, func(s *stalledTree) {
				s.changed = s.createInode(s.directory, "setuid", namespace.TypeRegular, namespace.ModeSetUID|0o777)
			})
			released := make(chan struct{})
			release := sync.OnceFunc(func() { close(released) })
			defer release()
			blockCommit(s, released)

			s.client.sequenceID++
			commits := []*startedCommit{s.client.startCommit(s.changed), s.client.startCommit(s.changed)}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			require.NoError(t, s.client.conn.Call(ctx, rpc.Call{Program: nfs4.Program, Version: nfs4.Version}), "NULL procedure")

			release()
			s.resumeSyncs()
			for _, commit := range commits {
				require.NoError(t, <-commit.result)
				require.Equal(t, len(commit.compound.Operations), commit.compound.SuccessCount)
			}
			require.Len(t, s.fake.getCalls("CommitLayout"), 1)
		})
	}
}
