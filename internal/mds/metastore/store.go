// Package metastore is the metadata server's group-committed key-value store.
package metastore

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Config describes one member.
type Config struct {
	Directory            string
	MemberID             uint64
	Peers                map[uint64]string
	Listener             net.Listener
	ServerTLS, ClientTLS *tls.Config
	Logger               *slog.Logger
}

// Status is a member's view of the cluster.
type Status struct {
	MemberID, LeaderID, Term, CommittedIndex uint64
}

// Store is one member.
type Store struct {
	memberID uint64
	leader   *Leader
	cancel   context.CancelFunc
	done     chan struct{}
	err      error
	once     sync.Once
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Open starts a member.
func Open(config Config) (*Store, error) {
	if len(config.Peers) > 1 {
		return nil, fmt.Errorf("member count %d is not supported", len(config.Peers))
	}
	engine, err := pebble.Open(config.Directory, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, err
	}
	state := &database{engine: engine, unused: make(chan struct{}, 1)}
	state.references.Store(1)
	term := uint64(1)
	value, found, err := state.get([]byte{0})
	if found {
		term = binary.BigEndian.Uint64(value) + 1
	}
	if err == nil {
		err = engine.Set([]byte{0}, binary.BigEndian.AppendUint64(nil, term), pebble.Sync)
	}
	if err != nil {
		_ = state.close()
		return nil, err
	}
	ready := make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(context.Background())
	s := &Store{memberID: config.MemberID, cancel: cancel, done: make(chan struct{})}
	s.leader = &Leader{term: term, database: state, queue: newCommitQueue(false, ready)}
	go func() {
		defer close(s.done)
		defer s.leader.queue.stop()
		for s.err == nil {
			select {
			case <-ready:
				s.err = s.commitGroup()
			case <-ctx.Done():
				s.err = ErrClosed
			}
		}
	}()
	return s, nil
}

func (s *Store) commitGroup() error {
	sealed := s.leader.queue.seal(true, true)
	if sealed == nil {
		return nil
	}
	writes, err := decodeWrites(nil, sealed.data)
	if err != nil {
		return err
	}
	batch := s.leader.database.engine.NewBatch()
	defer batch.Close()
	for _, w := range writes {
		if w.isDelete {
			err = batch.Delete(w.key, nil)
		} else {
			err = batch.Set(w.key, w.value, nil)
		}
		if err != nil {
			return err
		}
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	s.leader.committedIndex.Add(1)
	s.leader.queue.finishOldest()
	s.leader.overlay.evict(sealed.sequence)
	s.leader.queue.releaseCapacity(sealed.cost)
	return nil
}

// AwaitLeadership blocks until this member leads.
func (s *Store) AwaitLeadership(ctx context.Context) (*Leader, error) {
	select {
	case <-s.done:
		return nil, s.err
	default:
		return s.leader, ctx.Err()
	}
}

// GetLeaderID returns the ID of the leader, or 0 if none is known.
func (s *Store) GetLeaderID() uint64 { return s.memberID }

// GetStatus returns this member's view of the cluster.
func (s *Store) GetStatus() Status {
	return Status{s.memberID, s.memberID, s.leader.term, s.leader.GetCommittedIndex()}
}

// Close stops the member. Batches for which WaitDurable has not returned may be lost.
func (s *Store) Close() (err error) {
	s.once.Do(func() {
		s.cancel()
		<-s.done
		err = s.leader.database.close()
	})
	return err
}
