//go:build ignore

// Passes locks from closing files to waiters, and restarts the MDS before the closes are acknowledged.
// Usage: lock_handover CLUSTER_DIRECTORY MDS_ADDRESS DATA_SERVER_PID
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const fileCount = 20

func requireSuccess(err error) {
	if err != nil {
		fmt.Println("setup failed:", err)
		os.Exit(2)
	}
}

func dialClient() *client.Client {
	files, err := client.Dial(context.Background(), os.Args[2:3], client.Options{Logger: slog.New(slog.DiscardHandler)})
	requireSuccess(err)
	return files
}

func main() {
	ctx := context.Background()
	serverPID, err := strconv.Atoi(os.Args[3])
	requireSuccess(err)
	holderClient := dialClient()
	waiterClient := holderClient
	if os.Getenv("CONTROL") == "1" {
		waiterClient = dialClient()
	}
	var holders []*client.File
	results, restarted := make(chan error, 2*fileCount), make(chan struct{})
	for index := range fileCount {
		holder, err := holderClient.Create(ctx, fmt.Sprint("/file", index))
		requireSuccess(err)
		requireSuccess(holder.Lock(ctx, client.Lock{Type: client.WriteLock, Owner: 1}))
		holders = append(holders, holder)
		waiter, err := waiterClient.OpenFile(ctx, holder.Name(), os.O_RDWR, 0)
		requireSuccess(err)
		go func() {
			lockErr := waiter.Lock(ctx, client.Lock{Type: client.WriteLock, Owner: 2})
			_, writeErr := waiter.WriteAt([]byte("second"), 0)
			<-restarted
			results <- errors.Join(lockErr, writeErr, waiter.Close())
		}()
	}
	for _, holder := range holders {
		// A write that ends at a multiple of 1 MiB is sent at once, so that Close needs only the commit.
		_, err := holder.WriteAt([]byte("first"), 1<<20-5)
		requireSuccess(err)
	}
	time.Sleep(400 * time.Millisecond)
	requireSuccess(syscall.Kill(serverPID, syscall.SIGSTOP))
	for _, holder := range holders {
		go func() { results <- holder.Close() }()
	}
	time.Sleep(400 * time.Millisecond)
	err = exec.Command("mirrorfs", "node", "restart", "--cluster", os.Args[1], "mds0").Run()
	requireSuccess(errors.Join(err, syscall.Kill(serverPID, syscall.SIGCONT)))
	close(restarted)
	var failures []error
	for range 2 * fileCount {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		fmt.Printf("%d of %d lock holders got an error, such as %q\n", len(failures), 2*fileCount, failures[0])
		os.Exit(1)
	}
	fmt.Println("every lock survived the restart")
}
