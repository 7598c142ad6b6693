//go:build ignore

// Delays the reply to a Lock through a second File until that call is canceled and the first File is closed.
// Usage: close_during_canceled_lock MDS_ADDRESS
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

var (
	delaysLockReply atomic.Bool
	// delayedReplies receives a function that delivers the delayed reply.
	delayedReplies = make(chan func(), 1)
	// grantedLockResults is the XDR encoding of a successful PUTFH (22) and LOCK (12).
	grantedLockResults = []byte{0, 0, 0, 22, 0, 0, 0, 0, 0, 0, 0, 12, 0, 0, 0, 0}
)

type delayingConnection struct {
	net.Conn
	replies *io.PipeReader
}

func (c delayingConnection) Read(buffer []byte) (int, error) { return c.replies.Read(buffer) }

// forwardReplies copies RPC records, and delays one LOCK reply if delaysLockReply is set.
func forwardReplies(source net.Conn, destination *io.PipeWriter) {
	defer destination.Close()
	for {
		record := make([]byte, 4)
		if _, err := io.ReadFull(source, record); err != nil {
			return
		}
		record = append(record, make([]byte, binary.BigEndian.Uint32(record)&^(1<<31))...)
		if _, err := io.ReadFull(source, record[4:]); err != nil {
			return
		}
		if bytes.Contains(record, grantedLockResults) && delaysLockReply.Swap(false) {
			delayedReplies <- func() { destination.Write(record) }
		} else {
			destination.Write(record)
		}
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
	return value
}

func main() {
	log.SetFlags(0)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	holder := requireValue(client.Dial(ctx, os.Args[1:], client.Options{
		DialContext: func(ctx context.Context, network, target string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, target)
			if err != nil {
				return nil, err
			}
			reader, writer := io.Pipe()
			go forwardReplies(connection, writer)
			return delayingConnection{connection, reader}, nil
		}}))
	observer := requireValue(requireValue(client.Dial(ctx, os.Args[1:], client.Options{})).Create(ctx, "file"))
	first := requireValue(holder.OpenFile(ctx, "file", os.O_RDWR, 0))
	second := requireValue(holder.OpenFile(ctx, "file", os.O_RDWR, 0))
	held := client.Lock{Owner: 1, Type: client.WriteLock, Length: 10}
	requireValue(0, first.Lock(ctx, held))
	delaysLockReply.Store(true)
	lockContext, cancelLock := context.WithCancel(ctx)
	deliverReply := make(chan func(), 1)
	go func() {
		deliverReply <- <-delayedReplies
		cancelLock()
	}()
	if err := second.Lock(lockContext, client.Lock{Owner: 1, Type: client.WriteLock, Offset: 20, Length: 10}); !errors.Is(err, context.Canceled) {
		log.Fatal("setup failed: the second Lock returned ", err)
	}
	isControl := os.Getenv("CONTROL") == "1"
	if !isControl {
		requireValue(0, first.CloseContext(ctx))
	}
	(<-deliverReply)()
	// The next lock request for the file follows the undo of the canceled one.
	requireValue(0, second.Unlock(ctx, client.Lock{Owner: 2}))
	if isControl {
		requireValue(0, first.CloseContext(ctx))
	}
	if err := observer.TryLock(ctx, held); err != nil {
		unlockErr := second.Unlock(ctx, client.Lock{Owner: 1})
		log.Fatalf("the lock outlives the close of its File; Unlock gives %v, and another client's TryLock then %v", unlockErr, observer.TryLock(ctx, held))
	}
	fmt.Println("the close released the lock")
}
