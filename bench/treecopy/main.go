// Command treecopy generates the file sets of bench/interfaces.sh, and copies them
// as a plain program would: 16 threads, each of which opens, copies and closes one
// file at a time. With -cluster, the remote side is the Go client instead of a mount.
//
// Usage: treecopy [-cluster DIRECTORY] generate SET TARGET | upload SOURCE TARGET | download SOURCE TARGET
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	threadCount    = 16
	directoryCount = 16
	bufferSize     = 1 << 20
)

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// fileSet is fileCount files whose sizes are log-uniform between two bounds, in bytes.
type fileSet struct {
	fileCount        int
	minSize, maxSize float64
}

var fileSetByName = map[string]fileSet{
	"small":  {2000, 2000, 2000},
	"medium": {256, 1 << 20, 1 << 20},
	"large":  {1, 2 << 30, 2 << 30},
	"mix":    {300, 100, 16 << 20},
}

func main() {
	clusterDirectory := flag.String("cluster", "", "use the Go client on the local cluster in `DIRECTORY`")
	if flag.Parse(); flag.NArg() != 3 {
		log.Fatal("usage: treecopy [-cluster DIRECTORY] generate SET TARGET | upload SOURCE TARGET | download SOURCE TARGET")
	}
	if err := runCommand(context.Background(), *clusterDirectory, flag.Arg(0), flag.Arg(1), flag.Arg(2)); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, clusterDirectory, command, source, target string) (err error) {
	var local, remote transfer.FileSystem = transfer.Local{}, transfer.Local{}
	if clusterDirectory != "" {
		files, dialErr := dialCluster(ctx, clusterDirectory)
		if dialErr != nil {
			return dialErr
		}
		defer func() { err = errors.Join(err, files.Close()) }()
		remote = transfer.NewRemote(files)
	}
	switch command {
	case "generate":
		return generateSet(source, target)
	case "upload":
		return copyTree(ctx, local, remote, source, target)
	case "download":
		return copyTree(ctx, remote, local, source, target)
	default:
		return fmt.Errorf("unknown command %q", command)
	}
}

func dialCluster(ctx context.Context, directory string) (*client.Client, error) {
	cluster, err := localcluster.Open(directory, localcluster.Options{})
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, cluster.MDSAddresses(), client.Options{})
}

func generateSet(name, target string) error {
	set, found := fileSetByName[name]
	if !found {
		return fmt.Errorf("unknown SET %q", name)
	}
	content := rand.NewChaCha8([32]byte{})
	random := rand.New(content)
	for index := range set.fileCount {
		directory := path.Join(target, strconv.Itoa(index%directoryCount))
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		file, err := os.Create(path.Join(directory, strconv.Itoa(index)))
		if err != nil {
			return err
		}
		_, err = io.CopyN(file, content, int64(set.minSize*math.Pow(set.maxSize/set.minSize, random.Float64())))
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// copyTree copies a generated set, with one thread for each directory.
func copyTree(ctx context.Context, from, to transfer.FileSystem, source, target string) error {
	if err := to.Mkdir(ctx, target, 0o755); err != nil {
		return err
	}
	var threads errgroup.Group
	threads.SetLimit(threadCount)
	for directory, err := range from.ListDirectory(ctx, source) {
		if err != nil {
			return errors.Join(err, threads.Wait())
		}
		threads.Go(func() error {
			return copyDirectory(ctx, from, to, path.Join(source, directory.Name()), path.Join(target, directory.Name()))
		})
	}
	return threads.Wait()
}

func copyDirectory(ctx context.Context, from, to transfer.FileSystem, source, target string) error {
	if err := to.Mkdir(ctx, target, 0o755); err != nil {
		return err
	}
	for file, err := range from.ListDirectory(ctx, source) {
		if err == nil {
			err = copyFile(ctx, from, to, path.Join(source, file.Name()), path.Join(target, file.Name()), file.Mode())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func copyFile(ctx context.Context, from, to transfer.FileSystem, source, target string, mode fs.FileMode) error {
	input, err := from.Open(ctx, source, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := to.Open(ctx, target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	// The wrappers hide ReadFrom and WriteTo, which would ignore the buffer.
	_, err = io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{input}, buffer[:])
	return errors.Join(err, output.Close())
}
