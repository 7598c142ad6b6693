//go:build ignore

// Companion of the script shutdown-returns-before-push. Arguments: the MDS address, and the call that saves: close, unlock or shutdown.
// It opens and locks /data, waits for a line, overwrites the file, and prints a line once the call has returned.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
}

func main() {
	ctx, lock := context.Background(), client.Lock{Type: client.WriteLock}
	files, err := client.Dial(ctx, []string{os.Args[1]}, client.Options{})
	checkError(err)
	file, err := files.OpenFile(ctx, "/data", os.O_WRONLY, 0)
	checkError(err)
	checkError(file.Lock(ctx, lock))
	fmt.Println("open")
	fmt.Scanln()
	_, err = file.WriteAt([]byte("new bytes"), 0)
	checkError(err)
	switch os.Args[2] {
	case "close":
		checkError(file.Close())
	case "unlock":
		checkError(file.Unlock(ctx, lock))
	case "shutdown":
		checkError(files.Shutdown(ctx))
	}
	fmt.Println("saved")
}
