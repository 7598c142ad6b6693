package kernel

import (
	"fmt"
	"net"
	"time"
)

// guestAddress is the loopback address that a guest does not route to its host.
const guestAddress = "127.255.255.15"

// warmUpTCP runs in the guest before it connects. The first TCP connection makes a kernel worker patch
// static keys, and QEMU can keep a translation with the temporary breakpoint. The next connection then
// causes a panic. Here that counts as a failed boot, whereas in a mount it would fail the test.
func warmUpTCP() error {
	const connectionCount, patchDelay = 2, 200 * time.Millisecond
	listener, err := net.Listen("tcp", guestAddress+":0")
	if err != nil {
		return fmt.Errorf("warm up TCP: %w", err)
	}
	defer listener.Close()
	for range connectionCount {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return fmt.Errorf("warm up TCP: %w", err)
		}
		connection.Close()
		time.Sleep(patchDelay)
	}
	return nil
}
