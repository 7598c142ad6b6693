package fusefs

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/cacheguard"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// Root is the directory that a mount shows.
type Root struct {
	client *fsclient.Client
	handle fsclient.Handle
}

// FindRoot returns the directory at path, which is relative to the root of files.
func FindRoot(ctx context.Context, files *fsclient.Client, path string) (Root, error) {
	if path == "/" {
		return Root{files, files.Root()}, nil
	}
	attributes, err := files.Resolve(ctx, path)
	if err == nil && !attributes.IsDir() {
		err = fmt.Errorf("%s: %w", path, syscall.ENOTDIR)
	}
	return Root{files, attributes.Handle}, err
}

// attachRoot precedes the first request. The end of ctx or of the mount is no error.
func (fs *fileSystem) attachRoot(ctx context.Context, connect func(context.Context) (Root, error)) (isAttached bool, _ error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		fs.connection.AwaitUnmount(ctx)
		cancel()
	})
	root, err := connect(ctx)
	if ctx.Err() != nil {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if fs.guard, err = cacheguard.Start(fs.connection, fs.device, fs.logger); err != nil {
		return false, err
	}
	fs.client, fs.credentials.client = root.client, root.client
	fs.client.SetKernelCache(fs)
	fs.rootFileID = uint64(coherence.DecodeFileID([]byte(root.handle)))
	fs.nodes.acquire(&fsclient.Attributes{FileID: fuse.FUSE_ROOT_ID, Handle: root.handle})
	return true, nil
}

func (fs *fileSystem) toNodeID(fileID uint64) uint64 {
	if fileID == fs.rootFileID {
		return fuse.FUSE_ROOT_ID
	}
	return fileID
}
