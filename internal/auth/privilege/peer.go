// Package privilege lets a client show, and a server check, that a TCP
// connection was not opened by an ordinary user. AUTH_SYS depends on that,
// because whoever opens a connection chooses the user IDs on it.
package privilege

import (
	"net"
	"os"
)

// firstUnprivilegedPort is the lowest port that a process may bind without root.
const firstUnprivilegedPort = 1024

// IsPeerPrivileged reports whether the peer of an accepted connection has a
// privileged source port, or is a process of this host that runs as root or as
// the user of this process. That user can read the server's files anyway.
func IsPeerPrivileged(connection net.Conn) (bool, error) {
	peer, isTCP := connection.RemoteAddr().(*net.TCPAddr)
	if !isTCP {
		return false, nil
	}
	if peer.Port < firstUnprivilegedPort {
		return true, nil
	}
	owner, found, err := findSocketOwner(peer.AddrPort(), connection.LocalAddr().(*net.TCPAddr).AddrPort())
	return found && (owner == 0 || int(owner) == os.Geteuid()), err
}
