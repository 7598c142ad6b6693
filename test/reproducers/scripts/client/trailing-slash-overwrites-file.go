//go:build ignore

// Companion of the script trailing-slash-overwrites-file. Its arguments are the address of the metadata server and a mount point.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func main() {
	if root := os.Args[2]; os.Getenv("CONTROL") == "1" {
		fmt.Println(os.Rename(root+"/source", root+"/renamed/"), os.WriteFile(root+"/written/", nil, 0o644),
			os.Remove(root+"/removed/"), os.RemoveAll(root+"/directory/."))
		return
	}
	ctx := context.Background()
	files, err := client.Dial(ctx, os.Args[1:2], client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer files.Close()
	fmt.Println(files.Rename(ctx, "source", "renamed/"), files.WriteFile(ctx, "written/", nil, 0o644),
		files.Remove(ctx, "removed/"), files.RemoveAll(ctx, "directory/."))
}
