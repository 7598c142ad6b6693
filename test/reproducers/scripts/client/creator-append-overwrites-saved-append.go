//go:build ignore

// Usage: append-to-new-files SECONDS ADDRESS... Four clients append one record each to a new file, and close it.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const clientCount, workerCount = 4, 1

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal("a call failed: ", err)
	}
	return value
}

func main() {
	log.SetFlags(log.Lmicroseconds)
	ctx := context.Background()
	endTime := time.Now().Add(time.Duration(requireValue(strconv.Atoi(os.Args[1]))) * time.Second)
	dialClient := func() *client.Client { return requireValue(client.Dial(ctx, os.Args[2:], client.Options{})) }
	var clients []*client.Client
	for range clientCount {
		clients = append(clients, dialClient())
	}
	var fileCount, failureCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for time.Now().Before(endTime) && failureCount.Load() < 3 {
				name := fmt.Sprint("log", os.Getpid(), "-", fileCount.Add(1))
				if os.Getenv("CONTROL") == "1" {
					requireValue(clients[0].MknodAt(ctx, clients[0].Root(), name, 0o644, 0, 0))
				}
				var jobs sync.WaitGroup
				var offsets [clientCount]uint64
				for index, files := range clients {
					jobs.Go(func() {
						file := requireValue(files.OpenFile(ctx, name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
						offset, _, err := file.AppendContext(ctx, fmt.Appendln(nil, "record", index))
						offsets[index] = requireValue(offset, err)
						requireValue(0, file.Close())
					})
				}
				jobs.Wait()
				if strings.Count(string(requireValue(clients[0].ReadFile(ctx, name))), "record") == clientCount {
					requireValue(0, clients[0].Unlink(ctx, name))
					continue
				}
				reader := dialClient()
				log.Printf("%s has %q; the appends returned offsets %v", name, requireValue(reader.ReadFile(ctx, name)), offsets)
				requireValue(0, reader.Close())
				failureCount.Add(1)
			}
		})
	}
	workers.Wait()
	if failureCount.Load() > 0 {
		log.Fatalf("%d of %d files lost a saved record", failureCount.Load(), fileCount.Load())
	}
	log.Printf("all %d files are complete", fileCount.Load())
}
