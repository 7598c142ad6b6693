package activation

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// addressVariable makes the test binary a server that answers one connection.
const addressVariable = "ACTIVATION_TEST_ADDRESS"

func TestMain(m *testing.M) {
	address := os.Getenv(addressVariable)
	if address == "" {
		os.Exit(m.Run())
	}
	listener, err := Listen(address)
	if err != nil {
		panic(err)
	}
	connection, err := listener.Accept()
	if err != nil {
		panic(err)
	}
	fmt.Fprint(connection, os.Getpid())
}

// manager is a service manager with a file descriptor store.
type manager struct {
	t      *testing.T
	socket *net.UnixConn
	stored *os.File
}

func newManager(t *testing.T) *manager {
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: filepath.Join(t.TempDir(), "notify")})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return &manager{t: t, socket: socket}
}

func (m *manager) startServer(address string) *exec.Cmd {
	command := exec.CommandContext(m.t.Context(), "/proc/self/exe")
	command.Env = []string{addressVariable + "=" + address, notifyVariable + "=" + m.socket.LocalAddr().String()}
	command.Stderr = os.Stderr
	if m.stored != nil {
		command.Env, command.ExtraFiles = append(command.Env, CountVariable+"=1"), []*os.File{m.stored}
	}
	require.NoError(m.t, command.Start())
	return command
}

func (m *manager) requireMessage(expected string) (rights []byte) {
	message, rights := make([]byte, 64), make([]byte, 64)
	messageLength, rightsLength, _, _, err := m.socket.ReadMsgUnix(message, rights)
	require.NoError(m.t, err)
	require.Equal(m.t, expected, string(message[:messageLength]))
	return rights[:rightsLength]
}

// receiveSocket stores a socket and returns its address.
func (m *manager) receiveSocket() string {
	messages, err := unix.ParseSocketControlMessage(m.requireMessage(storeMessage))
	require.NoError(m.t, err)
	descriptors, err := unix.ParseUnixRights(&messages[0])
	require.NoError(m.t, err)
	stored := os.NewFile(uintptr(descriptors[0]), "stored socket")
	m.t.Cleanup(func() { stored.Close() })
	m.stored = stored
	listener, err := net.FileListener(stored)
	require.NoError(m.t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func dialServer(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func requireAnswer(t *testing.T, connection net.Conn, server *exec.Cmd) {
	answer, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(server.Process.Pid), string(answer))
	require.NoError(t, server.Wait())
}

func TestConnectionBetweenTwoRunsReachesTheSecond(t *testing.T) {
	m := newManager(t)
	first := m.startServer("127.0.0.1:0")
	address := m.receiveSocket()
	requireAnswer(t, dialServer(t, address), first)
	waiting := dialServer(t, address)
	requireAnswer(t, waiting, m.startServer(address))
}

func TestSocketOfAnotherAddressIsReplaced(t *testing.T) {
	m := newManager(t)
	first := m.startServer("127.0.0.1:0")
	requireAnswer(t, dialServer(t, m.receiveSocket()), first)
	second := m.startServer("127.0.0.2:0")
	m.requireMessage(removeMessage)
	address := m.receiveSocket()
	require.Contains(t, address, "127.0.0.2:")
	requireAnswer(t, dialServer(t, address), second)
}
