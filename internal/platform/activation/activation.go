// Package activation keeps a listening socket open while its process restarts, so
// that clients wait in its backlog. Linux's NFS client waits 3 s after a refusal.
//
// It implements the protocols of sd_listen_fds(3) and of systemd's file descriptor store.
package activation

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// CountVariable is the number of inherited sockets, which follow standard error.
	CountVariable   = "LISTEN_FDS"
	processVariable = "LISTEN_PID"
	notifyVariable  = "NOTIFY_SOCKET"

	firstDescriptor = 3
	storeMessage    = "FDSTORE=1\nFDNAME=listener"
	removeMessage   = "FDSTOREREMOVE=1\nFDNAME=listener"
)

// Listen returns the inherited socket if it listens on address. Otherwise it opens
// one, and gives a duplicate to the service manager, if there is one. A process calls it once.
func Listen(address string) (net.Listener, error) {
	expected, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if isSocketInherited() {
		file := os.NewFile(firstDescriptor, "inherited socket")
		listener, err := net.FileListener(file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s is set, but descriptor %d is unusable: %w", CountVariable, firstDescriptor, err)
		}
		if isSameAddress(listener.Addr(), expected) {
			return listener, nil
		}
		// The configuration has changed since the socket was stored.
		if err := errors.Join(listener.Close(), notifyManager(removeMessage, nil)); err != nil {
			return nil, err
		}
	}
	listener, err := net.ListenTCP("tcp", expected)
	if err != nil {
		return nil, err
	}
	if err := storeListener(listener); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

// isSocketInherited accepts a missing LISTEN_PID, which a parent in Go cannot set.
func isSocketInherited() bool {
	process := os.Getenv(processVariable)
	return os.Getenv(CountVariable) == "1" && (process == "" || process == strconv.Itoa(os.Getpid()))
}

func isSameAddress(address net.Addr, expected *net.TCPAddr) bool {
	actual, isTCP := address.(*net.TCPAddr)
	return isTCP && actual.Port == expected.Port &&
		(actual.IP.Equal(expected.IP) || actual.IP.IsUnspecified() && (expected.IP == nil || expected.IP.IsUnspecified()))
}

func storeListener(listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlError := socket.Control(func(descriptor uintptr) { err = notifyManager(storeMessage, unix.UnixRights(int(descriptor))) })
	return errors.Join(controlError, err)
}

// notifyManager sends an sd_notify(3) message. It does nothing without a service manager.
func notifyManager(message string, rights []byte) error {
	path := os.Getenv(notifyVariable)
	if path == "" {
		return nil
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = unix.Sendmsg(socket, []byte(message), rights, &unix.SockaddrUnix{Name: path}, 0)
		unix.Close(socket)
	}
	if err != nil {
		return fmt.Errorf("notify the service manager at %s=%s: %w", notifyVariable, path, err)
	}
	return nil
}
