package ds

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	testClusterID = 0xc1
	testTimeout   = 30 * time.Second
	pollInterval  = 5 * time.Millisecond
	mebibyte      = 1 << 20
	blockSize     = object.BlockSize
)

var (
	testKey    = clusterkey.Generate()
	testSigner = filehandle.NewSigner(testKey)
	testObject = object.ID{File: 7, Serial: 1}
)

// testServer is a running DS with one control connection and one NFS connection.
type testServer struct {
	t        testing.TB
	config   Config
	identity control.Identity
	term     uint64
	// object is the object that the helper methods use.
	object  object.ID
	control *control.Client
	nfs     *rpc.Conn
	// stop ends Run and returns its result. done is closed when Run has returned.
	stop func() error
	done chan struct{}
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// launchServer returns a server without connections.
func launchServer(t testing.TB, config Config) *testServer {
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	config.Name, config.Key = "ds", testKey
	config.NFSListener, config.ControlListener = listenOnLoopback(t), listenOnLoopback(t)
	ctx, cancel := context.WithCancel(context.Background())
	s := &testServer{t: t, config: config, object: testObject, done: make(chan struct{})}
	var runError error
	go func() {
		defer close(s.done)
		runError = Run(ctx, config)
	}()
	s.stop = func() error {
		cancel()
		<-s.done
		return runError
	}
	t.Cleanup(func() { _ = s.stop() })
	return s
}

func startUnadmittedServer(t testing.TB, config Config) *testServer {
	s := launchServer(t, config)
	s.control = s.dialControl()
	var err error
	s.identity, err = s.control.Identify(t.Context())
	require.NoError(t, err)
	s.nfs, err = rpc.Dial(t.Context(), s.identity.NFSAddress, rpc.Config{})
	require.NoError(t, err)
	t.Cleanup(func() { s.nfs.Close() })
	return s
}

// startServer returns an admitted server whose flushes need no further record.
func startServer(t testing.TB, config Config) *testServer {
	s := startUnrecordedServer(t, config)
	require.NoError(t, s.control.ConfirmSequence(t.Context(), control.RunSequence{Boot: s.identity.Boot, Sequence: math.MaxUint64}))
	return s
}

func startUnrecordedServer(t testing.TB, config Config) *testServer {
	s := startUnadmittedServer(t, config)
	require.NoError(t, s.admitTerm(1))
	return s
}

func (s *testServer) dialControl() *control.Client {
	client, err := control.Dial(s.t.Context(), s.config.ControlListener.Addr().String(), testKey.ClientTLSConfig())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { client.Close() })
	return client
}

func (s *testServer) admitTerm(term uint64) error {
	err := s.control.Admit(s.t.Context(), control.AdmitRequest{
		Boot: s.identity.Boot, ClusterID: testClusterID, History: control.HistoryPosition{Term: term, Nonce: term},
	})
	if err == nil {
		s.term = term
	}
	return err
}

func (s *testServer) getHeader() control.Header {
	return control.Header{Term: s.term, Boot: s.identity.Boot}
}

func (s *testServer) sendProbe() control.ProbeReply {
	reply, err := s.control.Probe(s.t.Context(), control.ProbeRequest{Header: s.getHeader()})
	require.NoError(s.t, err)
	return reply
}

func (s *testServer) applyFence(fence object.Fence) object.Status {
	reply, err := s.control.Fence(s.t.Context(), control.FenceRequest{Header: s.getHeader(), Fences: []object.Fence{fence}})
	require.NoError(s.t, err)
	return reply.Statuses[0]
}

// fenceObject applies a repair fence to s.object.
func (s *testServer) fenceObject(epoch object.Epoch) object.Status {
	return s.applyFence(object.Fence{Object: s.object, Epoch: epoch, Purpose: object.FenceToRepair, TruncateLength: object.NoTruncate})
}

// signHandle returns a filehandle of s.object.
func (s *testServer) signHandle(access filehandle.Access, epoch object.Epoch) []byte {
	return testSigner.Sign(s.identity.Store, filehandle.Handle{Object: s.object, Epoch: epoch, Boot: s.identity.Boot, Access: access})
}

func (s *testServer) callNFS(procedure uint32, args, result xdr.Value, status *nfs3.Status) error {
	err := s.nfs.Call(s.t.Context(), rpc.Call{Program: nfs3.Program, Version: nfs3.Version, Procedure: procedure, Args: args, Result: result})
	if err != nil {
		return err
	}
	return status.Err()
}

func (s *testServer) sendWrite(handle []byte, offset uint64, data []byte, stability nfs3.Stability) (result nfs3.WriteResult, err error) {
	args := nfs3.WriteArgs{FileHandle: handle, Offset: offset, Stability: stability, Data: data}
	err = s.callNFS(nfs3.ProcedureWrite, &args, &result, &result.Status)
	return result, err
}

func (s *testServer) writeStable(handle []byte, offset uint64, data []byte) error {
	_, err := s.sendWrite(handle, offset, data, nfs3.FileSync)
	return err
}

func (s *testServer) sendRead(handle []byte, offset uint64, count uint32) (result nfs3.ReadResult, err error) {
	err = s.callNFS(nfs3.ProcedureRead, &nfs3.ReadArgs{FileHandle: handle, Offset: offset, Count: count}, &result, &result.Status)
	return result, err
}

func (s *testServer) sendCommit(handle []byte) (result nfs3.CommitResult, err error) {
	err = s.callNFS(nfs3.ProcedureCommit, &nfs3.CommitArgs{FileHandle: handle}, &result, &result.Status)
	return result, err
}

// writeRange writes data of any length without a commit.
func (s *testServer) writeRange(handle []byte, offset uint64, data []byte) {
	for start := 0; start < len(data); start += MaxTransferSize {
		_, err := s.sendWrite(handle, offset+uint64(start), data[start:min(start+MaxTransferSize, len(data))], nfs3.Unstable)
		require.NoError(s.t, err)
	}
}

// writeObject writes to s.object with epoch 1.
func (s *testServer) writeObject(offset uint64, data []byte) {
	s.writeRange(s.signHandle(filehandle.AccessReadWrite, 1), offset, data)
}

// requireContent compares all of s.object with expected. Its filehandle is newer than every fence.
func (s *testServer) requireContent(expected []byte) {
	s.t.Helper()
	var actual []byte
	for isEOF := false; !isEOF; {
		result, err := s.sendRead(s.signHandle(filehandle.AccessRead, ^object.Epoch(0)), uint64(len(actual)), MaxTransferSize)
		require.NoError(s.t, err)
		actual, isEOF = append(actual, result.Data...), result.EOF
	}
	require.Equal(s.t, len(expected), len(actual), "object length")
	require.True(s.t, bytes.Equal(expected, actual), "object content differs")
}

func (s *testServer) readEvents(kind eventlog.Kind) (matches []eventlog.Event) {
	events, err := eventlog.ReadEvents(s.config.Directory)
	require.NoError(s.t, err)
	for _, event := range events {
		if event.Kind == kind {
			matches = append(matches, event)
		}
	}
	return matches
}

// corruptStoredBytes restarts the server with a changed bit in each stored copy
// of marker, which must be unique random data.
func (s *testServer) corruptStoredBytes(marker []byte) *testServer {
	require.NoError(s.t, s.stop())
	matchCount := 0
	require.NoError(s.t, filepath.WalkDir(s.config.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		index := bytes.Index(content, marker)
		if err != nil || index < 0 {
			return err
		}
		matchCount++
		content[index] ^= 1
		return os.WriteFile(path, content, 0o600)
	}))
	require.Positive(s.t, matchCount)
	return startServer(s.t, s.config)
}

func generateData(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// stallingProxy forwards TCP connections, and holds back the server's output
// beyond a number of bytes until resume is called.
type stallingProxy struct {
	address        string
	forwardedBytes atomic.Int64
	stalled        chan struct{}
	resume         func()
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func startStallingProxy(t testing.TB, serverAddress string, stallAfterBytes int64) *stallingProxy {
	listener, resumed := listenOnLoopback(t), make(chan struct{})
	proxy := &stallingProxy{address: listener.Addr().String(), stalled: make(chan struct{}), resume: sync.OnceFunc(func() { close(resumed) })}
	signalStall := sync.OnceFunc(func() { close(proxy.stalled) })
	t.Cleanup(func() {
		listener.Close()
		proxy.resume()
	})
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", serverAddress)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if proxy.forwardedBytes.Add(int64(len(data))) > stallAfterBytes {
				signalStall()
				<-resumed
			}
			return client.Write(data)
		}), server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return proxy
}
