package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// drawMembers returns the MDS members in a random order, except that the leader is first.
func (s *sequence) drawMembers(ctx context.Context) ([]localcluster.Node, error) {
	members := s.drawNodes(localcluster.KindMDS)
	if err := s.waitForLeader(ctx); err != nil {
		return nil, err
	}
	// If the leader has changed again, any order will do.
	if leader, err := s.Cluster.FindLeader(ctx); err == nil {
		index := slices.Index(members, leader)
		members[0], members[index] = members[index], members[0]
	}
	return members, nil
}

// killMember kills the leader, and sometimes the majority.
func killMember(ctx context.Context, s *sequence) error {
	members, err := s.drawMembers(ctx)
	if err != nil {
		return err
	}
	count := min(len(members), 1+s.random.IntN(4)/3)
	return s.runWhileKilled(newSleep(ctx, s.drawOutage()), members[:count]...)
}

// pauseMember pauses the leader. Its clock goes on, but no connected client may lose its lease.
func pauseMember(ctx context.Context, s *sequence) error {
	members, err := s.drawMembers(ctx)
	if err != nil {
		return err
	}
	return s.runWhilePaused(newSleep(ctx, s.drawOutage()+s.drawDuration(2*time.Second)), members[0])
}

// killMembersTwice kills all members, and again while the clients reclaim.
func killMembersTwice(ctx context.Context, s *sequence) error {
	members := s.drawNodes(localcluster.KindMDS)
	restart := func() error { return s.runWhileKilled(newSleep(ctx, s.drawDuration(500*time.Millisecond)), members...) }
	return runInOrder(restart, func() error { return s.waitForLeader(ctx) }, newSleep(ctx, s.drawDuration(100*time.Millisecond)), restart)
}

// killAfterQuorumLoss pauses the followers, or the only member, so that the MDS can record
// nothing. It runs action, and kills all members a little later. The leader is first in members.
func (d *Driver) killAfterQuorumLoss(ctx context.Context, members []localcluster.Node, action func() error) error {
	if err := d.applyToNodes("pause", d.Cluster.PauseNode, members[min(1, len(members)-1):]); err != nil {
		return err
	}
	return errors.Join(runInOrder(action, newSleep(ctx, load.ObservationTime)), d.killNodes(members...))
}

func killAllServers(ctx context.Context, s *sequence) error {
	s.dataMutex.Lock()
	defer s.dataMutex.Unlock()
	return s.runWhileKilled(newSleep(ctx, s.drawDuration(time.Second)), s.drawServers()...)
}

// killDataServers kills one data server, and sometimes two.
func killDataServers(ctx context.Context, s *sequence) error {
	return s.runWhileKilled(newSleep(ctx, s.drawOutage()), s.drawNodes(localcluster.KindDS)[:1+s.random.IntN(4)/3]...)
}

func pauseDataServer(ctx context.Context, s *sequence) error {
	return s.runWhilePaused(newSleep(ctx, s.drawOutage()+s.drawDuration(2*time.Second)), s.drawNodes(localcluster.KindDS)[0])
}

// partitionClients cuts a quarter of the clients off, each from the MDS, one data server or all servers.
func partitionClients(ctx context.Context, s *sequence) error {
	duration, clientCount := s.drawOutage()+s.drawDuration(2*time.Second), s.Load.GetClientCount()
	indexes := s.random.Perm(clientCount)[:clientCount/4]
	s.Printf("partition clients %v for %v", indexes, duration.Round(time.Millisecond))
	for _, index := range indexes {
		members, servers := s.drawNodes(localcluster.KindMDS), s.drawNodes(localcluster.KindDS)
		partition := load.Partition{IsReset: s.random.IntN(2) == 0, IsOneWay: s.random.IntN(3) == 0}
		for _, node := range [][]localcluster.Node{members, servers[:1], slices.Concat(members, servers)}[s.random.IntN(3)] {
			partition.Addresses = append(partition.Addresses, node.NFSAddress)
		}
		defer s.Load.PartitionClient(index, partition)()
	}
	return newSleep(ctx, duration)()
}
