package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	portBlockSize = 64
	// minPort and maxPort delimit the ports that blocks are taken from.
	minPort = 10240
	maxPort = 65535
)

var loopbackAddress = [4]byte{127, 0, 0, 1}

// portBlocks lists the first port of each of a cluster's blocks of loopback ports.
//
// Blocks lie outside the kernel's ephemeral range, so no outgoing connection
// takes the port of a killed node. The first port of a block is its marker: the
// Cluster handle and every server hold a socket that is bound to it and never
// listens. A block is allocated only by an exclusive bind of its marker, so no
// other cluster takes it while one of those processes lives.
type portBlocks []int

// getAddress returns the address of the cluster's port with the given index.
func (b portBlocks) getAddress(index int) string {
	return formatAddress(b[index/(portBlockSize-1)] + 1 + index%(portBlockSize-1))
}

func formatAddress(port int) string {
	return netip.AddrPortFrom(netip.AddrFrom4(loopbackAddress), uint16(port)).String()
}

// moveToHost returns the port of address on the loopback IP address that belongs to hostIndex.
func moveToHost(address string, hostIndex int) string {
	host := netip.AddrFrom4([4]byte{127, 1, byte(hostIndex >> 8), byte(hostIndex)})
	return netip.AddrPortFrom(host, netip.MustParseAddrPort(address).Port()).String()
}

func countPortBlocks(config Config) int {
	portCount := config.MDSMemberCount*mdsPortCount + config.DataServerCount*dataServerPortCount
	return (portCount + portBlockSize - 2) / (portBlockSize - 1)
}

// allocatePortBlocks reserves count unused blocks, and returns them with their marker sockets.
func allocatePortBlocks(count int) (portBlocks, []*os.File, error) {
	var blocks portBlocks
	var markers []*os.File
	for _, firstPort := range listCandidateBlocks() {
		if len(blocks) == count {
			break
		}
		marker, err := bindMarker(firstPort, true)
		if errors.Is(err, unix.EADDRINUSE) {
			continue
		}
		if err != nil {
			closeFiles(markers)
			return nil, nil, err
		}
		if !isBlockUnused(firstPort) {
			marker.Close()
			continue
		}
		blocks, markers = append(blocks, firstPort), append(markers, marker)
	}
	if len(blocks) < count {
		closeFiles(markers)
		return nil, nil, fmt.Errorf("found %d unused blocks of %d loopback ports, expected %d", len(blocks), portBlockSize, count)
	}
	return blocks, markers, nil
}

// listCandidateBlocks returns every block in random order. Claimed blocks follow the others.
// Blocks that overlap the ephemeral range come last, for hosts where that range covers all ports.
func listCandidateBlocks() []int {
	firstEphemeralPort, lastEphemeralPort := readEphemeralPortRange()
	var preferred, claimed, ephemeral []int
	for _, index := range rand.Perm((maxPort + 1 - minPort) / portBlockSize) {
		firstPort := minPort + index*portBlockSize
		switch {
		case firstPort+portBlockSize > firstEphemeralPort && firstPort <= lastEphemeralPort:
			ephemeral = append(ephemeral, firstPort)
		case isBlockClaimed(firstPort):
			claimed = append(claimed, firstPort)
		default:
			preferred = append(preferred, firstPort)
		}
	}
	return slices.Concat(preferred, claimed, ephemeral)
}

// readEphemeralPortRange returns Linux's default range if the setting is unreadable.
func readEphemeralPortRange() (firstPort, lastPort int) {
	if content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		if _, err := fmt.Sscan(string(content), &firstPort, &lastPort); err == nil {
			return firstPort, lastPort
		}
	}
	return 32768, 60999
}

// bindMarkers joins the holders of blocks that are already allocated.
func (b portBlocks) bindMarkers() ([]*os.File, error) {
	var markers []*os.File
	for _, firstPort := range b {
		marker, err := bindMarker(firstPort, false)
		if err != nil {
			closeFiles(markers)
			return nil, err
		}
		markers = append(markers, marker)
	}
	return markers, nil
}

// bindMarker binds a socket to port. An exclusive bind fails with EADDRINUSE if
// any socket is bound to it. The result always admits later non-exclusive binds.
func bindMarker(port int, isExclusive bool) (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create a socket for port %d: %w", port, err)
	}
	marker := os.NewFile(uintptr(descriptor), formatAddress(port))
	allowReuse := func() error { return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) }
	bind := func() error { return unix.Bind(descriptor, &unix.SockaddrInet4{Port: port, Addr: loopbackAddress}) }
	steps := []func() error{allowReuse, bind}
	if isExclusive {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			marker.Close()
			return nil, fmt.Errorf("reserve port %d: %w", port, err)
		}
	}
	return marker, nil
}

// isBlockUnused reports whether no socket listens on a port after the marker.
// It binds without listening, because a listener that a concurrent fork
// inherits would outlive this call.
func isBlockUnused(firstPort int) bool {
	for port := firstPort + 1; port < firstPort+portBlockSize; port++ {
		socket, err := bindMarker(port, false)
		if err != nil {
			return false
		}
		socket.Close()
	}
	return true
}

// listenShared returns a listening socket with SO_REUSEPORT, so that the socket
// of a node's next run can open before the current run ends.
func listenShared(address string) (*os.File, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlError := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
		return errors.Join(controlError, err)
	}}
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	return listener.(*net.TCPListener).File()
}

// isListening reports whether a TCP connection to address succeeds.
func isListening(address string) bool {
	connection, err := net.DialTimeout("tcp", address, dialTimeout)
	if err != nil {
		return false
	}
	connection.Close()
	return true
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
