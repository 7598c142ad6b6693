package nfs4client

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// startMember answers NULL calls on transport. Like a real member, it does so even if it admits no other call.
func startMember(transport net.Conn, isAdmitting bool) *rpc.Conn {
	handler := func(_ context.Context, request *rpc.Request) {
		if isAdmitting {
			request.Reply(nil)
		} else {
			request.Deny(rpc.ErrAuthTooWeak)
		}
	}
	return rpc.Start(transport, rpc.Config{Programs: []rpc.Program{{Number: nfs4.Program, Version: nfs4.Version, Handler: handler}}})
}

// fakeMembers answers calls at every address but stoppedAddress.
type fakeMembers struct {
	mutex                sync.Mutex
	stoppedAddress       string
	connectionsByAddress map[string][]*rpc.Conn
}

func (m *fakeMembers) dialContext(_ context.Context, _, address string) (net.Conn, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if address == m.stoppedAddress {
		return nil, syscall.ECONNREFUSED
	}
	local, remote := net.Pipe()
	served := startMember(remote, true)
	m.connectionsByAddress[address] = append(m.connectionsByAddress[address], served)
	return local, nil
}

func (m *fakeMembers) stopOnly(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stoppedAddress = address
	for _, served := range m.connectionsByAddress[address] {
		served.Close()
	}
}

func (m *fakeMembers) countConnections(address string) (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, served := range m.connectionsByAddress[address] {
		if served.Err() == nil {
			count++
		}
	}
	return count
}

func TestClientsSpreadOverTheLiveMembersAndReturn(t *testing.T) {
	// The bounds below are over 7 standard deviations from an even spread.
	const clientCount = 900
	addresses := []string{"a", "b", "c"}
	members := &fakeMembers{connectionsByAddress: map[string][]*rpc.Conn{}}
	for range clientCount {
		session := NewSession(Config{Addresses: addresses, DialContext: members.dialContext, Logger: slog.New(slog.DiscardHandler)})
		go session.connector.maintain(t.Context())
	}
	requireSpread := func(minimumCount int, liveAddresses ...string) {
		t.Helper()
		require.Eventually(t, func() bool {
			totalCount := 0
			for _, address := range liveAddresses {
				count := members.countConnections(address)
				if totalCount += count; count < minimumCount {
					return false
				}
			}
			return totalCount == clientCount
		}, 30*time.Second, 10*time.Millisecond, "expected one connection for each client, and %d on each of %v", minimumCount, liveAddresses)
	}
	requireSpread(200, addresses...)
	members.stopOnly("a")
	requireSpread(340, "b", "c")
	members.stopOnly("")
	requireSpread(200, addresses...)
}
