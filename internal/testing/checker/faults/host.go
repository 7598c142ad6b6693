package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// fullCapacityBytes is below what the load soon stores on each server.
const fullCapacityBytes = 16 << 20

func (d *Driver) hasSharedDomains() bool {
	config := d.Cluster.Config()
	return config.FailureDomainCount > 0 && config.FailureDomainCount < config.DataServerCount
}

// killDomain kills every data server in the failure domain of one mirror. The others must serve the file.
func killDomain(ctx context.Context, s *sequence) error {
	return s.useProbeFile(ctx, func(probe probeFile) error {
		domainCount := s.Cluster.Config().FailureDomainCount
		domainIndex := probe.servers[s.random.IntN(len(probe.servers))].Index % domainCount
		servers := slices.DeleteFunc(s.drawNodes(localcluster.KindDS), func(node localcluster.Node) bool { return node.Index%domainCount != domainIndex })
		return s.runWhileKilled(func() error {
			s.requireAvailability(ctx, fmt.Sprintf("read %s while failure domain %d is down", probe.path, domainIndex),
				func(ctx context.Context) error { return s.readProbeFile(ctx, probe) })
			return newSleep(ctx, s.drawOutage())()
		}, servers...)
	})
}

// fillDataServer runs one data server with a small capacity for a while. The others have space, so no call may fail.
func fillDataServer(ctx context.Context, s *sequence) error {
	node := s.drawNodes(localcluster.KindDS)[0]
	restartWithCapacity := func(capacityBytes uint64) func() error {
		return func() error {
			s.Printf("set the capacity of %s to %d bytes", node.Name, capacityBytes)
			s.Cluster.OverrideFlag(node.Name, "capacity", capacityBytes)
			return s.runWhileKilled(newSleep(ctx, 0), node)
		}
	}
	defer s.Load.ExpectTrashPurges()()
	return runInOrder(restartWithCapacity(fullCapacityBytes), newSleep(ctx, 2*time.Second+s.drawOutage()),
		restartWithCapacity(s.Cluster.Config().DataServerCapacityBytes), func() error { return s.waitUntilOnline(ctx) })
}

// resetConnections resets connections to each server's ports before and after they are accepted, and within their first message.
func resetConnections(ctx context.Context, s *sequence) error {
	const resetsPerPort = 20
	// These bytes begin an RPC record and a TLS handshake.
	prefixes := []string{"\x80\x00\x00\x28\x00\x00\x00\x01\x00\x00\x00\x00", "\x16\x03\x01\x02\x00\x01"}
	s.Printf("reset connections to every server")
	for _, node := range s.drawServers() {
		for _, address := range []string{node.NFSAddress, node.AdminAddress, node.RaftAddress, node.ControlAddress} {
			for count := 0; count < resetsPerPort && address != ""; count++ {
				prefix := prefixes[s.random.IntN(len(prefixes))]
				sent, delay := prefix[:s.random.IntN(len(prefix)+1)], s.drawDuration(time.Millisecond)*time.Duration(s.random.IntN(2))
				_ = resetConnection(ctx, address, sent, delay) // Another fault may have stopped the server.
			}
		}
	}
	return ctx.Err()
}

func resetConnection(ctx context.Context, address, sent string, delay time.Duration) error {
	connection, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	_, err = connection.Write([]byte(sent))
	time.Sleep(delay)
	return errors.Join(err, connection.(*net.TCPConn).SetLinger(0), connection.Close())
}
