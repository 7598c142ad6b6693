//go:build ignore

package main

import (
	"context"
	"errors"
	"log"
	"os"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func main() {
	log.SetFlags(0)
	ctx := context.Background()
	files, err := client.Dial(ctx, os.Args[1:], client.Options{})
	if err == nil {
		err = errors.Join(files.Mkdir(ctx, "work", 0o755), files.Symlink(ctx, "work", "current"))
	}
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
	names := []string{"current/missing/output", "work/../missing/output", strings.Repeat("missing/", 13) + "output"}
	if os.Getenv("CONTROL") == "1" {
		names = []string{"work/missing/output"}
	}
	var failures []error
	for _, name := range names {
		if err := files.RemoveAll(ctx, name); err != nil {
			failures = append(failures, err)
		}
	}
	if failures != nil {
		log.Fatal("RemoveAll of a missing name failed: ", failures)
	}
	log.Print("a missing name is no error")
}
