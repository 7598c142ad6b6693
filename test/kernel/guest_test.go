package kernel

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	runGuestPath   = "guest/run-guest"
	dropCachesPath = "/proc/sys/vm/drop_caches"
	guestTimeout   = 30 * time.Minute
	// maxBootCount allows for emulated kernels that panic or hang while they boot.
	maxBootCount = 3
	// bootTimeout is more than 10 times the duration of a boot on an idle machine.
	bootTimeout = 90 * time.Second
	// callTimeout limits one system call or script in a guest.
	callTimeout = 10 * time.Minute
)

// guest is a running Linux virtual machine. It is safe for concurrent use.
type guest struct {
	version     clientVersion
	systemCalls *rpc.Client
	// kill ends the guest as a power failure would, and returns once it has exited.
	kill    func()
	stopped context.Context
}

// startGuest boots a guest, which is killed when the test ends. It repeats a boot
// only if the kernel or QEMU crashed or hung before the guest connected, and so before any mount.
func startGuest(t *testing.T, version clientVersion) *guest {
	t.Helper()
	clustertest.AcquireSlot(t)
	g, err := bootGuest(t, version)
	for bootCount := 1; isBootFailure(err) && bootCount < maxBootCount; bootCount++ {
		t.Logf("boot %d failed: %v", bootCount, err)
		g, err = bootGuest(t, version)
	}
	require.NoError(t, err)
	return g
}

func isBootFailure(err error) bool {
	const emulatorCrash = "QEMU exit status 139"
	return errors.Is(err, os.ErrDeadlineExceeded) ||
		(err != nil && (strings.Contains(err.Error(), "Kernel panic") || strings.Contains(err.Error(), emulatorCrash)))
}

// bootGuest returns an error if the guest does not connect within bootTimeout.
func bootGuest(t *testing.T, version clientVersion) (*guest, error) {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, listener.SetDeadline(time.Now().Add(bootTimeout)))

	var output bytes.Buffer
	command := exec.Command(runGuestPath,
		"--kernel", version.kernel, "--timeout", strconv.Itoa(int(guestTimeout.Seconds())),
		"env", hostAddressVariable+"="+listener.Addr().String(), executable)
	command.Stdout, command.Stderr = &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Start())
	stopped, markStopped := context.WithCancelCause(context.Background())
	go func() {
		_ = command.Wait() // ProcessState has the exit status.
		markStopped(fmt.Errorf("run-guest ended with %s:\n%s", command.ProcessState, &output))
		listener.Close()
	}()
	g := &guest{version: version, stopped: stopped, kill: func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It fails only if the guest has exited.
		<-stopped.Done()
	}}
	t.Cleanup(func() {
		if t.Failed() && stopped.Err() != nil {
			t.Log(context.Cause(stopped))
		}
		g.kill()
	})

	connection, err := listener.Accept()
	if err != nil {
		g.kill()
		return nil, fmt.Errorf("the guest did not connect: %w: %w", err, context.Cause(stopped))
	}
	g.systemCalls = rpc.NewClient(connection)
	t.Cleanup(func() { g.systemCalls.Close() })
	return g, nil
}

// call runs one method of SystemCalls in the guest.
func (g *guest) call(method string, request Request) (Reply, error) {
	var reply Reply
	select {
	case call := <-g.systemCalls.Go("SystemCalls."+method, request, &reply, nil).Done:
		return reply, restoreErrno(call.Error)
	case <-time.After(callTimeout):
		return Reply{}, fmt.Errorf("%s in the guest: timeout after %s", method, callTimeout)
	}
}

// restoreErrno undoes the conversion to a string by package rpc, for the errors that callers distinguish.
func restoreErrno(err error) error {
	for _, errno := range []syscall.Errno{syscall.EAGAIN, syscall.EIO} {
		if err != nil && err.Error() == errno.Error() {
			return errno
		}
	}
	return err
}

// runScript runs a bash script with errexit and pipefail, and returns its trimmed output.
func (g *guest) runScript(directory, script string) (string, error) {
	reply, err := g.call("RunScript", Request{Path: directory, Script: script})
	if err == nil && reply.ExitCode != 0 {
		err = fmt.Errorf("exit code %d, output:\n%s", reply.ExitCode, reply.Data)
	}
	return string(bytes.TrimSpace(reply.Data)), err
}

func (g *guest) readFile(t *testing.T, path string) []byte {
	t.Helper()
	reply, err := g.call("ReadFile", Request{Path: path})
	require.NoError(t, err)
	return reply.Data
}

func (g *guest) writeFile(t *testing.T, path string, data []byte) {
	t.Helper()
	_, err := g.call("WriteFile", Request{Path: path, Data: data})
	require.NoError(t, err)
}

func (g *guest) dropPageCache(t *testing.T) {
	t.Helper()
	g.writeFile(t, dropCachesPath, []byte("1"))
}

// guestFile is an open file in a guest.
type guestFile struct {
	guest      *guest
	descriptor int
}

func (f guestFile) call(method string, request Request) error {
	request.Descriptor = f.descriptor
	_, err := f.guest.call(method, request)
	return err
}

func (f guestFile) Write(offset int, data []byte) error {
	return f.call("Write", Request{Offset: int64(offset), Data: data})
}

func (f guestFile) Read(offset, length int) ([]byte, error) {
	reply, err := f.guest.call("Read", Request{Descriptor: f.descriptor, Offset: int64(offset), Length: int64(length)})
	return reply.Data, err
}

func (f guestFile) GetStatus() (unix.Stat_t, error) {
	reply, err := f.guest.call("GetStatus", Request{Descriptor: f.descriptor})
	return reply.Status, err
}

func (f guestFile) Truncate(size int64) error { return f.call("Truncate", Request{Length: size}) }

func (f guestFile) Sync() error     { return f.call("Sync", Request{}) }
func (f guestFile) SyncData() error { return f.call("SyncData", Request{}) }
func (f guestFile) Close() error    { return f.call("Close", Request{}) }

// Lock calls fcntl with command, a lock type and a byte range.
func (f guestFile) Lock(command int, lockType int16, offset, length int64) error {
	return f.call("Lock", Request{Command: command, LockType: lockType, Offset: offset, Length: length})
}

// WriteAndSync returns once data is saved.
func (f guestFile) WriteAndSync(offset int, data []byte) error {
	if err := f.Write(offset, data); err != nil {
		return err
	}
	return f.Sync()
}
