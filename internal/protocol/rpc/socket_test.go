package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSocketsUseLinearRetransmissionTimeouts(t *testing.T) {
	for _, newPair := range []transportFactory{newSocketPair, newLoopPair} {
		transport, _ := newPair(t)
		require.NoError(t, NewConn(transport, Config{}).reader.socket.Control(func(descriptor uintptr) {
			value, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
			require.NoError(t, err)
			require.Equal(t, 1, value)
		}))
	}
}
