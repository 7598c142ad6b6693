//go:build ignore

// Closes a file while the MDS's replies are dropped, changes its attributes on a second client, and restarts the MDS.
// Usage: repeated_commit CLUSTER_DIRECTORY MDS_ADDRESS
// With OTHER_WRITE=1, the second client overwrites the file before it changes the attributes.
// With EXPIRE_LEASE=1, a partition that outlasts the writer's lease replaces the restart.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// dropsReplies makes the writer's connections to the MDS lose incoming data.
var dropsReplies atomic.Bool

// isPartitioned makes the writer's connections to the MDS fail.
var isPartitioned atomic.Bool

type lossyConnection struct{ net.Conn }

func (c lossyConnection) Write(buffer []byte) (int, error) {
	if isPartitioned.Load() {
		c.Conn.Close()
	}
	return c.Conn.Write(buffer)
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !dropsReplies.Load() {
			return count, err
		}
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
	return value
}

func controlMDS(action string) {
	requireValue(exec.Command("mirrorfs", "node", action, "mds0", "--cluster", os.Args[1]).Output())
}

func main() {
	log.SetFlags(0)
	address := os.Args[2]
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	writer := requireValue(client.Dial(ctx, []string{address}, client.Options{
		DialContext: func(ctx context.Context, network, target string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, target)
			if err == nil && target == address {
				return lossyConnection{connection}, nil
			}
			return connection, err
		}}))
	observer := requireValue(client.Dial(ctx, []string{address}, client.Options{}))
	requireValue(0, observer.Chmod(ctx, ".", 0o777))
	expiresLease, leaseLock := os.Getenv("EXPIRE_LEASE") == "1", client.Lock{Type: client.WriteLock}
	if expiresLease {
		requireValue(0, requireValue(writer.Create(ctx, "lease")).Lock(ctx, leaseLock))
	}
	// A write by root would keep the set-ID bits.
	file := requireValue(writer.Create(client.WithCredentials(ctx, client.Credentials{UID: 5001, GID: 5001}), "output"))
	requireValue(file.Write([]byte("header\n")))
	requireValue(0, file.Sync())
	dropsReplies.Store(os.Getenv("CONTROL") != "1")
	requireValue(file.Write([]byte("record\n")))
	closeResult := make(chan error, 1)
	go func() { closeResult <- file.CloseContext(ctx) }()
	for requireValue(observer.Stat(ctx, "output")).Size() < int64(len("header\nrecord\n")) {
		time.Sleep(time.Millisecond)
	}
	if os.Getenv("OTHER_WRITE") == "1" {
		requireValue(0, observer.WriteFile(ctx, "output", []byte("other\n"), 0o644))
	}
	const expectedMode = 0o755 | os.ModeSetuid
	requireValue(0, observer.Chmod(ctx, "output", expectedMode))
	expectedTime := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	requireValue(0, observer.Chtimes(ctx, "output", expectedTime, expectedTime))
	if expiresLease {
		isPartitioned.Store(true)
		// The MDS grants leaseLock when the writer's lease has expired.
		requireValue(0, requireValue(observer.OpenFile(ctx, "lease", os.O_RDWR, 0)).Lock(ctx, leaseLock))
		dropsReplies.Store(false)
		isPartitioned.Store(false)
	} else {
		controlMDS("kill")
		dropsReplies.Store(false)
		controlMDS("start")
	}
	requireValue(0, <-closeResult)
	info := requireValue(observer.Stat(ctx, "output"))
	if !info.ModTime().Equal(expectedTime) {
		log.Fatalf("the mtime is %v, expected %v: no write has followed Chtimes", info.ModTime().UTC(), expectedTime)
	}
	if info.Mode() != expectedMode {
		log.Fatalf("the mode is %v, expected %v: no write has followed Chmod", info.Mode(), expectedMode)
	}
	fmt.Println("the explicit mtime and the set-UID bit are unchanged")
}
