package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// writerVariable makes the test binary run as a writer process, for the MDS address that it holds.
const writerVariable = "MIRRORFS_TEST_WRITER_MDS"

const (
	writerFileName = "file"
	writerFileSize = 16 << 20
)

// writerOverwrite is the write at offset 0 that is in flight when the writer is paused.
var writerOverwrite = harness.GenerateData(5, blockSize)

func generateWriterContent() []byte { return harness.GenerateData(4, writerFileSize) }

func TestMain(m *testing.M) {
	if address := os.Getenv(writerVariable); address == "" {
		m.Run()
	} else if err := runWriter(address); err != nil {
		fmt.Fprintln(os.Stderr, "writer process:", err)
		os.Exit(1)
	}
}

// runWriter saves a file and starts an overwrite that it holds back from the
// data servers until SIGCONT. It reaches the MDS again only after SIGUSR1, so
// until then it has nothing but its old layout. It prints two JSON values: the
// mirrors with the filehandles that it wrote to, and whether the overwrite was saved.
func runWriter(mdsAddress string) error {
	resumed, reconnected := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(reconnected, syscall.SIGUSR1)
	ctx, output := context.Background(), json.NewEncoder(os.Stdout)
	recorder := &handleRecorder{mdsAddress: mdsAddress, handleByAddress: map[string][]byte{}}
	writer, err := client.Dial(ctx, []string{mdsAddress}, client.Options{DialContext: recorder.dialAndRecord})
	if err != nil {
		return err
	}
	file, err := writer.Create(ctx, writerFileName)
	if err != nil {
		return err
	}
	if _, err := file.Write(generateWriterContent()); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}

	mirrors := recorder.listMirrors()
	for _, mirror := range mirrors {
		recorder.dialer.Delay(mirror.Address)
	}
	syncResult := make(chan error)
	go func() {
		_, err := file.WriteAt(writerOverwrite, 0)
		syncResult <- errors.Join(err, file.Sync())
	}()
	for _, mirror := range mirrors {
		for recorder.dialer.CountDelayedBytes(mirror.Address) < blockSize {
			time.Sleep(time.Millisecond)
		}
	}
	recorder.dialer.Block(mdsAddress)
	signal.Notify(resumed, syscall.SIGCONT)
	if err := output.Encode(mirrors); err != nil {
		return err
	}
	<-resumed
	for _, mirror := range mirrors {
		recorder.dialer.Restore(mirror.Address)
	}
	<-reconnected
	recorder.dialer.Restore(mdsAddress)
	if err = <-syncResult; err != nil && !errors.Is(err, client.ErrDataLost) {
		return err
	}
	return output.Encode(err == nil)
}

// handleRecorder decodes a copy of a client's NFSv3 traffic and keeps the
// filehandle of the latest WRITE to each data server under the latest grant.
type handleRecorder struct {
	dialer          harness.Dialer
	mdsAddress      string
	mutex           sync.Mutex
	grantEpoch      object.Epoch
	handleByAddress map[string][]byte
}

// teeConnection also writes to a second connection, first.
type teeConnection struct {
	net.Conn
	duplicate net.Conn
}

func (c teeConnection) Write(data []byte) (int, error) {
	if _, err := c.duplicate.Write(data); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (r *handleRecorder) dialAndRecord(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := r.dialer.DialContext(ctx, network, address)
	if err != nil || address == r.mdsAddress {
		return connection, err
	}
	recordHandle := func(_ context.Context, request *rpc.Request) {
		var args nfs3.WriteArgs
		if request.Procedure == nfs3.ProcedureWrite {
			if !request.Decode(&args) {
				return
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			// A stall can cause a new grant with other mirrors.
			epoch, _, _ := filehandle.DecodeGrant(args.FileHandle)
			if epoch > r.grantEpoch {
				r.grantEpoch = epoch
				clear(r.handleByAddress)
			}
			if epoch == r.grantEpoch {
				r.handleByAddress[address] = slices.Clone(args.FileHandle)
			}
		}
		request.Drop()
	}
	duplicate, decoderEnd := net.Pipe()
	rpc.Start(decoderEnd, rpc.Config{Programs: []rpc.Program{{Number: nfs3.Program, Version: nfs3.Version, Handler: recordHandle}}})
	return teeConnection{Conn: connection, duplicate: duplicate}, nil
}

func (r *handleRecorder) listMirrors() (mirrors []harness.Mirror) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for address, handle := range r.handleByAddress {
		mirrors = append(mirrors, harness.Mirror{Address: address, Handle: handle})
	}
	return mirrors
}

// writerProcess controls a process that runs runWriter.
type writerProcess struct {
	process *os.Process
	output  *json.Decoder
	mirrors []harness.Mirror
}

// startPausedWriter returns once the writer has a write in flight and was sent SIGSTOP.
func startPausedWriter(t *testing.T, cluster *harness.Cluster) *writerProcess {
	executable, err := os.Executable()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	command := exec.CommandContext(ctx, executable)
	command.Env = append(os.Environ(), writerVariable+"="+cluster.MDSAddresses()[0])
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	t.Cleanup(func() {
		cancel()
		_ = command.Wait() // The cancellation kills the process.
	})
	require.NoError(t, command.Start())
	writer := &writerProcess{process: command.Process, output: json.NewDecoder(output)}
	require.NoError(t, writer.output.Decode(&writer.mirrors))
	require.Len(t, writer.mirrors, cluster.Config().MirrorCount)
	require.NoError(t, writer.process.Signal(syscall.SIGSTOP))
	return writer
}

// resumeProcess lets the writer's overwrite reach the data servers.
func (w *writerProcess) resumeProcess(t *testing.T) {
	require.NoError(t, w.process.Signal(syscall.SIGCONT))
}

// finishSync lets the writer reach the MDS. It returns true if Sync then saved
// the overwrite under a new layout, and false if it returned ErrDataLost.
func (w *writerProcess) finishSync(t *testing.T) (isSaved bool) {
	require.NoError(t, w.process.Signal(syscall.SIGUSR1))
	require.NoError(t, w.output.Decode(&isSaved))
	return isSaved
}
