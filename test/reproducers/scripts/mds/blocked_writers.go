//go:build ignore

// Command blocked_writers kills ds0, and then requires one saved write to each of many open files.
//
//	blocked_writers CLUSTER_DIRECTORY MDS_ADDRESS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	log.SetFlags(0)
	const fileCount, timeout = 1200, 30 * time.Second
	files, err := client.Dial(context.Background(), []string{os.Args[2]}, client.Options{})
	requireSuccess(err)
	var outputs []*client.File
	for index := range fileCount {
		output, err := files.OpenFile(context.Background(), fmt.Sprint("/output", index), os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o644)
		requireSuccess(err)
		_, err = output.Write([]byte("first\n"))
		requireSuccess(err)
		outputs = append(outputs, output)
	}
	requireSuccess(exec.Command("mirrorfs", "node", "kill", "--cluster", os.Args[1], "ds0").Run())
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var blockedCount atomic.Int64
	var writers sync.WaitGroup
	for _, output := range outputs {
		writers.Go(func() {
			if _, err := output.WriteContext(ctx, []byte("second\n")); ctx.Err() != nil {
				blockedCount.Add(1)
			} else {
				requireSuccess(err)
			}
		})
	}
	if writers.Wait(); blockedCount.Load() > 0 {
		log.Fatalf("%d of %d writers are blocked after %v", blockedCount.Load(), fileCount, timeout)
	}
	log.Printf("all writes were saved in %.1f s", time.Since(startTime).Seconds())
}
