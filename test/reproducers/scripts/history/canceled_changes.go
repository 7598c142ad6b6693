//go:build ignore

// Two clients overwrite their own ranges of shared files, while each also makes mkdir calls with the given maximum timeout.
// Usage: canceled_changes MDS_ADDRESS TIMEOUT
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
	return value
}

func main() {
	log.SetFlags(0)
	ctx, timeout := context.Background(), requireValue(time.ParseDuration(os.Args[2]))
	deadline := time.Now().Add(20 * time.Second)
	var group sync.WaitGroup
	var canceledCount, failedCount, slowCount atomic.Int64
	var lastError atomic.Pointer[error]
	for index := range 2 {
		files := requireValue(client.Dial(ctx, os.Args[1:2], client.Options{}))
		for number := range 20 {
			file := requireValue(files.OpenFile(ctx, fmt.Sprint("shared", number), os.O_WRONLY|os.O_CREATE, 0o644))
			group.Go(func() {
				var err error
				for err == nil && time.Now().Before(deadline) {
					startTime := time.Now()
					_, err = file.WriteAt([]byte("record"), int64(index)*4096)
					if time.Since(startTime) >= 5*time.Second {
						slowCount.Add(1)
					}
					time.Sleep(rand.N(40 * time.Millisecond))
				}
				if err = file.Close(); err != nil {
					failedCount.Add(1)
					lastError.Store(&err)
				}
			})
		}
		group.Go(func() {
			for number := 0; time.Now().Before(deadline); number++ {
				time.Sleep(rand.N(10 * time.Millisecond))
				callCtx, cancel := context.WithTimeout(ctx, timeout/2+rand.N(timeout/2))
				if files.Mkdir(callCtx, fmt.Sprint("directory", index, "-", number), 0o755) != nil {
					canceledCount.Add(1)
				}
				cancel()
			}
		})
	}
	group.Wait()
	if failedCount.Load() > 0 {
		log.Fatalf("after %d canceled mkdir calls, %d of 40 connected writers failed: %v", canceledCount.Load(), failedCount.Load(), *lastError.Load())
	} else if slowCount.Load() > 0 {
		log.Fatalf("after %d canceled mkdir calls, %d writes had waited for a recall timeout", canceledCount.Load(), slowCount.Load())
	}
	fmt.Printf("no write failed or waited for a recall timeout beside %d canceled mkdir calls\n", canceledCount.Load())
}
