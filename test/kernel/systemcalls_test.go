package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// SystemCalls runs inside a guest and makes the system calls that the test on
// the host requests. A shell cannot replace it, because Linux flushes an NFS
// file whenever any process closes a descriptor of it.
type SystemCalls struct{}

// Request holds the arguments of every method of SystemCalls.
type Request struct {
	Path           string
	Script         string
	Descriptor     int
	Flags          int
	Offset, Length int64
	Data           []byte
	// Command and LockType are the arguments of fcntl.
	Command  int
	LockType int16
}

// Reply holds the results of every method of SystemCalls.
type Reply struct {
	Descriptor int
	Data       []byte
	ExitCode   int
	Status     unix.Stat_t
}

// serveSystemCalls connects to the test, because the host cannot connect to a guest.
func serveSystemCalls(hostAddress string) error {
	if err := warmUpTCP(); err != nil {
		return err
	}
	if err := enableTracepoints(); err != nil {
		return err
	}
	return serveConnection(hostAddress)
}

func serveConnection(hostAddress string) error {
	connection, err := net.Dial("tcp", hostAddress)
	if err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.Register(SystemCalls{}); err != nil {
		return err
	}
	server.ServeConn(connection)
	return nil
}

func (SystemCalls) RunScript(request Request, reply *Reply) (err error) {
	command := exec.Command("bash", "-euo", "pipefail", "-c", request.Script)
	command.Dir = request.Path
	reply.Data, err = command.CombinedOutput()
	if exitError := new(exec.ExitError); errors.As(err, &exitError) {
		reply.ExitCode, err = exitError.ExitCode(), nil
	}
	return err
}

func (SystemCalls) ReadFile(request Request, reply *Reply) (err error) {
	reply.Data, err = os.ReadFile(request.Path)
	return err
}

// ReadStacks returns the kernel stacks of the tasks inside NFS. A script cannot,
// because its process would wait for a hung file when it closes the inherited descriptor.
func (SystemCalls) ReadStacks(_ Request, reply *Reply) error {
	paths, err := filepath.Glob("/proc/[0-9]*/task/*/stack")
	for _, path := range paths {
		if stack, _ := os.ReadFile(path); bytes.Contains(stack, []byte("nfs")) { // The task may have exited.
			reply.Data = fmt.Appendf(reply.Data, "%s\n%s", path, stack)
		}
	}
	return err
}

func (SystemCalls) WriteFile(request Request, _ *Reply) error {
	return os.WriteFile(request.Path, request.Data, 0o644)
}

func (SystemCalls) Open(request Request, reply *Reply) (err error) {
	reply.Descriptor, err = unix.Open(request.Path, request.Flags|unix.O_CLOEXEC, 0o644)
	return err
}

func (SystemCalls) Write(request Request, _ *Reply) error {
	count, err := unix.Pwrite(request.Descriptor, request.Data, request.Offset)
	if err == nil && count < len(request.Data) {
		return io.ErrShortWrite
	}
	return err
}

func (SystemCalls) Read(request Request, reply *Reply) error {
	data := make([]byte, request.Length)
	count, err := unix.Pread(request.Descriptor, data, request.Offset)
	reply.Data = data[:max(count, 0)]
	return err
}

func (SystemCalls) GetStatus(request Request, reply *Reply) error {
	return unix.Fstat(request.Descriptor, &reply.Status)
}

func (SystemCalls) Truncate(request Request, _ *Reply) error {
	return unix.Ftruncate(request.Descriptor, request.Length)
}

func (SystemCalls) ListDirectory(request Request, _ *Reply) error {
	_, err := os.ReadDir(request.Path)
	return err
}

// SetXattr sets the extended attribute with the name request.Path.
func (SystemCalls) SetXattr(request Request, _ *Reply) error {
	return unix.Fsetxattr(request.Descriptor, request.Path, request.Data, 0)
}

func (SystemCalls) Sync(request Request, _ *Reply) error { return unix.Fsync(request.Descriptor) }

func (SystemCalls) SyncData(request Request, _ *Reply) error {
	return unix.Fdatasync(request.Descriptor)
}

// WriteBack returns once the dirty pages of a file are written, without a commit.
func (SystemCalls) WriteBack(request Request, _ *Reply) error {
	return unix.SyncFileRange(request.Descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

func (SystemCalls) Lock(request Request, _ *Reply) error {
	lock := unix.Flock_t{Type: request.LockType, Start: request.Offset, Len: request.Length}
	for {
		if err := unix.FcntlFlock(uintptr(request.Descriptor), request.Command, &lock); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (SystemCalls) Close(request Request, _ *Reply) error { return unix.Close(request.Descriptor) }
