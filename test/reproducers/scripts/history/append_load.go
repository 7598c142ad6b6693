//go:build ignore

// Appends numbered records from several clients to private and shared files while a fault command runs,
// and checks that no call fails and that each file holds every accepted record once, in order.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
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

type writer struct {
	path                      string
	clientIndex               int
	file                      *client.File
	acceptedCount, savedCount int
	err                       error
}

func main() {
	log.SetFlags(0)
	addresses := flag.String("addresses", "", "NFS addresses of the members")
	clientCount := flag.Int("clients", 2, "number of clients")
	privateCount := flag.Int("private", 0, "files that only one client writes, for each client")
	sharedCount := flag.Int("shared", 0, "files that two clients write, for each pair of clients")
	interval := flag.Duration("interval", 500*time.Millisecond, "mean time between two appends to a file")
	syncPercentage := flag.Int("sync", 0, "percentage of appends that Sync follows")
	faultCommand := flag.String("fault", "true", "shell command that runs during the load")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	var createdCount, acknowledgedCount, graceCount, reclaimCount atomic.Int64
	var clients []*client.Client
	var writers []*writer
	for index := range *clientCount {
		clients = append(clients, requireValue(client.Dial(ctx, strings.Split(*addresses, ","), client.Options{Trace: client.Trace{
			ErrorReportCreated: func(client.ErrorReport) { createdCount.Add(1) },
			ErrorReportAcknowledged: func(report client.ErrorReport) {
				if acknowledgedCount.Add(1); report.DuringGrace {
					graceCount.Add(1)
				}
			},
			OpenReclaimed: func(uint64, bool) { reclaimCount.Add(1) },
		}})))
		for number := range *privateCount {
			writers = append(writers, &writer{path: fmt.Sprint("private-", index, "-", number), clientIndex: index})
		}
		for number := range *sharedCount {
			writers = append(writers, &writer{path: fmt.Sprint("shared-", index/2, "-", number), clientIndex: index})
		}
	}
	runWriters := func(concurrency int, run func(*writer)) {
		var group sync.WaitGroup
		tokens := make(chan struct{}, concurrency)
		for _, w := range writers {
			tokens <- struct{}{}
			group.Go(func() { run(w); <-tokens })
		}
		group.Wait()
	}
	runWriters(32, func(w *writer) {
		w.file = requireValue(clients[w.clientIndex].OpenFile(ctx, w.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	})
	var isEnding atomic.Bool
	var maxLatency atomic.Int64
	go func() {
		time.Sleep(2*time.Second + 2**interval)
		if output, err := exec.Command("bash", "-ec", *faultCommand).CombinedOutput(); err != nil {
			log.Fatalf("setup failed: fault command: %v: %s", err, output)
		}
		time.Sleep(2 * time.Second)
		isEnding.Store(true)
	}()
	runWriters(len(writers), func(w *writer) {
		for w.err == nil && !isEnding.Load() {
			time.Sleep(rand.N(2 * *interval))
			startTime := time.Now()
			if _, w.err = w.file.WriteContext(ctx, fmt.Appendf(nil, "%d %d\n", w.clientIndex, w.acceptedCount)); w.err == nil {
				if w.acceptedCount++; rand.IntN(100) < *syncPercentage {
					if w.err = w.file.Sync(); w.err == nil {
						w.savedCount = w.acceptedCount
					}
				}
			}
			maxLatency.Store(max(maxLatency.Load(), int64(time.Since(startTime))))
		}
		if err := w.file.CloseContext(ctx); w.err == nil {
			if w.err = err; err == nil {
				w.savedCount = w.acceptedCount
			}
		}
	})
	var mutex sync.Mutex
	var failedCount, missingCount, corruptCount int
	errorCounts := map[string]int{}
	runWriters(32, func(w *writer) {
		storedCount, isCorrupt := 0, false
		for line := range bytes.Lines(requireValue(clients[0].ReadFile(ctx, w.path))) {
			var index, number int
			if _, err := fmt.Sscanf(string(line), "%d %d\n", &index, &number); err != nil {
				isCorrupt = true
			} else if index == w.clientIndex {
				isCorrupt = isCorrupt || number != storedCount
				storedCount++
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if isCorrupt || storedCount < w.savedCount || storedCount > w.acceptedCount {
			corruptCount++
			log.Printf("file %s of client %d: %d stored, %d saved, %d accepted, error %v", w.path, w.clientIndex, storedCount, w.savedCount, w.acceptedCount, w.err)
		}
		missingCount += w.acceptedCount - storedCount
		if w.err != nil {
			failedCount++
			_, cause, _ := strings.Cut(w.err.Error(), ": ")
			errorCounts[cause]++
		}
	})
	log.Printf("%d reclaims; %d reports created, %d acknowledged, %d in grace; maximum latency %v", reclaimCount.Load(),
		createdCount.Load(), acknowledgedCount.Load(), graceCount.Load(), time.Duration(maxLatency.Load()))
	if failedCount+missingCount+corruptCount > 0 {
		log.Fatalf("%d of %d connected writers failed with %v; %d accepted records are missing, and %d files have wrong saved records",
			failedCount, len(writers), errorCounts, missingCount, corruptCount)
	}
	fmt.Println("no call failed, and every accepted record is stored once")
}
