//go:build ignore

// Command client_limits checks a bound of the Go client.
//
//	client_limits CLUSTER_DIRECTORY MDS_ADDRESS deadline|memory
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

var isControl = os.Getenv("CONTROL") == "1"

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func controlNode(action, name string) {
	requireSuccess(exec.Command("mirrorfs", "node", action, "--cluster", os.Args[1], name).Run())
}

func dialClient(options client.Options) *client.Client {
	files, err := client.Dial(context.Background(), []string{os.Args[2]}, options)
	requireSuccess(err)
	return files
}

func checkDeadline() {
	files := dialClient(client.Options{})
	file, err := files.OpenFile(context.Background(), "/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o644)
	requireSuccess(err)
	controlNode("kill", "mds0")
	if !isControl {
		go file.Write([]byte("first\n"))
		time.Sleep(500 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	time.AfterFunc(15*time.Second, func() { log.Fatal("WriteContext with a timeout of 1 s is blocked after 15 s") })
	_, err = file.WriteContext(ctx, []byte("second\n"))
	fmt.Println("WriteContext returned:", err)
}

func checkMemory() {
	const limitMebibytes, writerCount = 32, 24
	files := dialClient(client.Options{MaxUnsavedBytes: limitMebibytes << 20})
	flag := os.O_RDWR | os.O_APPEND
	if isControl {
		flag = os.O_RDWR
	}
	var outputs []*client.File
	for index := range writerCount {
		path := fmt.Sprint("/output", index)
		requireSuccess(files.WriteFile(context.Background(), path, []byte("header\n"), 0o644))
		output, err := files.OpenFile(context.Background(), path, flag, 0)
		requireSuccess(err)
		outputs = append(outputs, output)
	}
	observer := dialClient(client.Options{})
	data := make([]byte, 16<<20)
	var acceptedBytes atomic.Int64
	var writers sync.WaitGroup
	for _, output := range outputs {
		writers.Go(func() {
			count, err := output.Write(data)
			requireSuccess(err)
			acceptedBytes.Add(int64(count))
		})
	}
	// Each sample is a lower bound, because the saved sizes are read after acceptedBytes.
	var maxUnsavedBytes int64
	for isFinished := false; !isFinished; runtime.Gosched() {
		unsavedBytes := acceptedBytes.Load()
		isFinished = unsavedBytes == int64(writerCount*len(data))
		for _, output := range outputs {
			info, err := observer.Stat(context.Background(), output.Name())
			requireSuccess(err)
			unsavedBytes -= info.Size()
		}
		maxUnsavedBytes = max(maxUnsavedBytes, unsavedBytes)
	}
	writers.Wait()
	log.Printf("%d MiB were unsaved, with MaxUnsavedBytes of %d MiB and %d writers", maxUnsavedBytes>>20, limitMebibytes, writerCount)
	if maxUnsavedBytes > (limitMebibytes+writerCount)<<20 {
		os.Exit(1)
	}
}

func main() {
	log.SetFlags(0)
	map[string]func(){"deadline": checkDeadline, "memory": checkMemory}[os.Args[3]]()
}
