package pathcall

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"syscall"
)

const childName = "mirrorfs-path-call"

// requestHeader precedes a path on the child's input. The reply is one byte, the errno.
type requestHeader struct {
	Call       Call
	PathLength uint32
	Argument   uint64
}

// During init, the thread ID is the process ID, by which the mount recognizes the child's requests.
func init() {
	if len(os.Args) != 1 || os.Args[0] != childName {
		return
	}
	// The input ends with the mount's process, even after SIGKILL.
	for {
		if err := serveRequest(os.Stdin, os.Stdout); err != nil {
			syscall.Exit(0)
		}
	}
}

func serveRequest(input io.Reader, output io.Writer) error {
	var header requestHeader
	if err := binary.Read(input, binary.NativeEndian, &header); err != nil {
		return err
	}
	path := make([]byte, header.PathLength)
	if _, err := io.ReadFull(input, path); err != nil {
		return err
	}
	errno, _ := errors.AsType[syscall.Errno](makeCall(header.Call, string(path), header.Argument))
	_, err := output.Write([]byte{byte(errno)})
	return err
}
