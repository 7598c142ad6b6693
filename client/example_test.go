package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func Example() {
	addresses, stop := startExampleCluster()
	defer stop()

	ctx := context.Background()
	files, err := client.Dial(ctx, addresses, client.Options{})
	check(err)
	defer files.Close()

	// Write under a temporary name, and publish the file once it is saved.
	output, err := files.Create(ctx, "sample.vcf.tmp")
	check(err)
	_, err = fmt.Fprintln(output, "##fileformat=VCFv4.3")
	check(err)
	check(output.Close())
	check(files.Rename(ctx, "sample.vcf.tmp", "sample.vcf"))

	contents, err := files.ReadFile(ctx, "sample.vcf")
	check(err)
	fmt.Print(string(contents))
	// Output: ##fileformat=VCFv4.3
}

func ExampleClient_FS() {
	addresses, stop := startExampleCluster()
	defer stop()

	ctx := context.Background()
	files, err := client.Dial(ctx, addresses, client.Options{})
	check(err)
	defer files.Close()
	check(files.MkdirAll(ctx, "runs/42", 0o755))
	check(files.WriteFile(ctx, "runs/42/reads.bam", []byte("BAM"), 0o644))

	matches, err := fs.Glob(files.FS(ctx), "runs/*/*.bam")
	check(err)
	fmt.Println(matches)
	// Output: [runs/42/reads.bam]
}

func ExampleFile_TryLock() {
	addresses, stop := startExampleCluster()
	defer stop()

	ctx := context.Background()
	files, err := client.Dial(ctx, addresses, client.Options{})
	check(err)
	defer files.Close()
	file, err := files.OpenFile(ctx, "workflow.lock", os.O_RDONLY|os.O_CREATE, 0o644)
	check(err)
	defer file.Close()

	check(file.TryLock(ctx, client.Lock{Owner: 1, Type: client.WriteLock}))
	err = file.TryLock(ctx, client.Lock{Owner: 2, Type: client.WriteLock})
	fmt.Println(errors.Is(err, syscall.EAGAIN))
	// Output: true
}
