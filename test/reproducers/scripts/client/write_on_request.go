//go:build ignore

// Arguments: the MDS address. Each input line is "open PATH", "write TEXT", "sync" or "close", and gets one line of output after its call.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func main() {
	ctx := context.Background()
	files, err := client.Dial(ctx, []string{os.Args[1]}, client.Options{})
	var file *client.File
	for lines := bufio.NewScanner(os.Stdin); err == nil && lines.Scan(); fmt.Println(err) {
		switch call, argument, _ := strings.Cut(lines.Text(), " "); call {
		case "open":
			file, err = files.OpenFile(ctx, argument, os.O_WRONLY, 0)
		case "write":
			_, err = file.WriteAt([]byte(argument), 0)
		case "sync":
			err = file.Sync()
		case "close":
			err = file.Close()
		}
	}
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
}
