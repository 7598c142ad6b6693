//go:build ignore

// Companion of the script listing-lets-locked-read-end-early. Arguments: the MDS address, a name, and the duration in seconds.
// One goroutine locks /shared/journal, reads it to its end, adds a record there, closes it, and prints the saved record.
// Others write small files in that directory. Unless CONTROL=1, one more lists it. The name "appender" only appends records under the lock.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const writerCount = 32

func checkError(err error) {
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
}

func appendRecord(ctx context.Context, files *client.Client, record string) {
	file, err := files.OpenFile(ctx, "/shared/journal", os.O_WRONLY|os.O_APPEND, 0)
	checkError(err)
	checkError(file.Lock(ctx, client.Lock{Type: client.WriteLock}))
	time.Sleep(20 * time.Millisecond) // Other work under the lock
	_, err = file.Write([]byte(record))
	checkError(err)
	checkError(file.Close())
	fmt.Print(record)
}

func main() {
	ctx, name := context.Background(), os.Args[2]
	files, err := client.Dial(ctx, []string{os.Args[1]}, client.Options{})
	checkError(err)
	seconds, err := strconv.Atoi(os.Args[3])
	checkError(err)
	deadline := time.Now().Add(time.Duration(seconds) * time.Second)
	var tasks sync.WaitGroup
	repeatStep := func(step func(index int)) {
		tasks.Go(func() {
			for index := 0; time.Now().Before(deadline); index++ {
				step(index)
			}
		})
	}
	if name == "appender" {
		repeatStep(func(index int) { appendRecord(ctx, files, fmt.Sprintf("%s-%06d\n", name, index)) })
		tasks.Wait()
		checkError(files.Close())
		return
	}
	for writer := range writerCount {
		repeatStep(func(int) {
			checkError(files.WriteFile(ctx, fmt.Sprintf("/shared/%s-%d", name, writer), []byte("progress"), 0o644))
		})
	}
	if os.Getenv("CONTROL") != "1" {
		repeatStep(func(int) {
			for _, err := range files.ReadDir(ctx, "/shared") {
				checkError(err)
			}
			time.Sleep(50 * time.Millisecond)
		})
	}
	repeatStep(func(index int) {
		file, err := files.OpenFile(ctx, "/shared/journal", os.O_RDWR, 0)
		checkError(err)
		checkError(file.Lock(ctx, client.Lock{Type: client.WriteLock}))
		time.Sleep(20 * time.Millisecond) // Other work under the lock
		count, err := file.ReadAt(make([]byte, 1<<16), 0)
		if err != io.EOF {
			log.Fatal("setup failed: expected io.EOF, got ", err)
		}
		attributes, err := file.GetAttributes(ctx)
		checkError(err)
		if attributes.Size != uint64(count) {
			log.Printf("%s: under the lock, ReadAt gave io.EOF at %d, and the size is %d", name, count, attributes.Size)
		}
		record := fmt.Sprintf("%s-%06d\n", name, index)
		_, err = file.WriteAt([]byte(record), int64(count))
		checkError(err)
		checkError(file.Close())
		fmt.Print(record)
	})
	tasks.Wait()
	checkError(files.Close())
}
