// Package privilegetest opens connections as an ordinary user, for tests that run as root.
package privilegetest

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

const ordinaryUserID = 4711

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// WrapAsOrdinaryUser returns a function whose sockets belong to another user than
// root. It skips the test unless that runs as root. Addresses must be numeric.
func WrapAsOrdinaryUser(t testing.TB, dial DialFunc) DialFunc {
	if os.Geteuid() != 0 {
		t.Skip("only root can open a socket as another user")
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setThreadUser(ordinaryUserID)
		defer setThreadUser(0)
		return dial(ctx, network, address)
	}
}

// setThreadUser sets the effective user ID. unix.Setresuid would change every thread.
func setThreadUser(uid uintptr) {
	const unchanged = ^uintptr(0)
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, uid, unchanged); errno != 0 {
		panic(fmt.Sprintf("set the effective user ID of a thread to %d: %v", uid, errno))
	}
}
