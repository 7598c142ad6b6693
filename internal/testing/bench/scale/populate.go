package scale

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// PopulateConfig describes a populated tree.
type PopulateConfig struct {
	FileCount int
	// DataFileCount is the number of files that receive one block of data through clients.
	DataFileCount int
	// ReportProgress receives the number of files that were just loaded or written. It must be safe for concurrent use.
	ReportProgress func(fileCount int)
}

// Populate grows the tree of a local cluster with one MDS member. It stops the
// cluster, writes the records with the server's own code, and starts the cluster.
// Each file has an inode, a name, placed mirrors and their index entries. It is
// sparse, so data servers have no object for it until it is written.
func Populate(ctx context.Context, cluster *localcluster.Cluster, config PopulateConfig) error {
	if err := checkFileCount(config.FileCount); err != nil {
		return err
	}
	if config.DataFileCount < 0 || config.DataFileCount > config.FileCount {
		return fmt.Errorf("data file count %d, expected 0 to the file count %d", config.DataFileCount, config.FileCount)
	}
	members := cluster.NodesOfKind(localcluster.KindMDS)
	if len(members) != 1 {
		return fmt.Errorf("the cluster has %d metadata server members, expected 1", len(members))
	}
	if err := cluster.Stop(); err != nil {
		return err
	}
	if err := loadTree(ctx, members[0].Directory, uint32(cluster.Config().MirrorCount), config); err != nil {
		return err
	}
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	return writeDataFiles(ctx, cluster.MDSAddresses(), config)
}

func checkFileCount(count int) error {
	if count <= 0 || count%FilesPerRun != 0 {
		return fmt.Errorf("file count %d, expected a positive multiple of %d", count, FilesPerRun)
	}
	return nil
}

// loader writes to the metadata of a stopped cluster.
type loader struct {
	leader  *metastore.Leader
	names   *namespace.Namespace
	servers map[object.StoreID]serverregistry.StoredServer
	stores  []object.StoreID
}

func loadTree(ctx context.Context, directory string, mirrorCount uint32, config PopulateConfig) (err error) {
	store, err := metastore.Open(metastore.Config{Directory: directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	var l loader
	if l.leader, err = store.AwaitLeadership(ctx); err != nil {
		return err
	}
	if l.names, err = namespace.New(l.leader, namespace.Config{DefaultMirrorCount: mirrorCount, CacheCapacity: 1 << 14}); err != nil {
		return err
	}
	if _, l.servers, err = serverregistry.LoadStoredServers(l.leader); err != nil {
		return err
	}
	maps.DeleteFunc(l.servers, func(_ object.StoreID, server serverregistry.StoredServer) bool { return server.IsRetired })
	l.stores = slices.Sorted(maps.Keys(l.servers))
	err = runInParallel(ctx, config.FileCount/FilesPerRun, runtime.GOMAXPROCS(0), func(_ context.Context, run int) error {
		defer config.ReportProgress(FilesPerRun)
		return l.loadRun(run)
	})
	return errors.Join(err, l.leader.WaitDurable(ctx))
}

// createIfAbsent returns the file with name in parent, whether or not it existed.
func (l *loader) createIfAbsent(parent object.FileID, name string, fileType namespace.FileType, mode uint32) (namespace.Inode, error) {
	request := namespace.CreateRequest{Type: fileType, Attributes: namespace.Attributes{Mode: &mode}}
	inode, _, err := l.names.Create(namespace.Credentials{}, parent, name, request, nil)
	if errors.Is(err, syscall.EEXIST) {
		return l.names.Lookup(namespace.Credentials{}, parent, name)
	}
	return inode, err
}

// loadRun fills one directory. A file receives its size last, so an interrupted load can be repeated.
func (l *loader) loadRun(run int) error {
	directory := namespace.RootID
	for _, name := range []string{treeName, getProjectName(run), getRunName(run)} {
		inode, err := l.createIfAbsent(directory, name, namespace.TypeDirectory, 0o777)
		if err != nil {
			return fmt.Errorf("create %s: %w", getRunPath(run), err)
		}
		directory = inode.ID
	}
	end := (run + 1) * FilesPerRun
	if last, err := l.names.Lookup(namespace.Credentials{}, directory, getFileName(end-1)); err == nil && last.Size > 0 {
		return nil
	}
	var batch metastore.Batch
	for index := end - FilesPerRun; index < end; index++ {
		inode, err := l.createIfAbsent(directory, getFileName(index), namespace.TypeRegular, 0o666)
		if err == nil && inode.Size == 0 {
			batch.Reset()
			err = l.placeFile(&batch, inode, getFileSize(index))
		}
		if err != nil {
			return fmt.Errorf("create %s: %w", getFilePath(index), err)
		}
	}
	return nil
}

// placeFile records the size of a new file, and mirrors on random servers.
func (l *loader) placeFile(batch *metastore.Batch, inode namespace.Inode, size uint64) error {
	if len(l.stores) < int(inode.MirrorCount) {
		return fmt.Errorf("the cluster has had %d data servers, expected at least %d", len(l.stores), inode.MirrorCount)
	}
	record := recovery.Record{MirrorCount: inode.MirrorCount}
	for len(record.Mirrors) < int(inode.MirrorCount) {
		store := l.stores[rand.IntN(len(l.stores))]
		if !slices.ContainsFunc(record.Mirrors, func(mirror recovery.Mirror) bool { return mirror.Store == store }) {
			record.Mirrors = append(record.Mirrors, recovery.Mirror{
				Store: store, Serial: object.Epoch(l.leader.AllocateID()), TruncateLength: object.NoTruncate,
				Boot: l.servers[store].Boot, RollbackEpoch: l.servers[store].RollbackEpoch,
			})
		}
	}
	record.Source = record.Mirrors[0].Serial
	(&filestate.StoredFile{ID: inode.ID}).ReplaceRecord(batch, &record)
	_, err := l.names.Update(inode.ID, batch, func(inode *namespace.Inode) error {
		inode.Size = size
		return nil
	})
	return err
}

func writeDataFiles(ctx context.Context, addresses []string, config PopulateConfig) error {
	const clientCount, writerCount = 16, 512
	clients, err := connectClients(ctx, addresses, min(clientCount, config.DataFileCount), client.Options{})
	defer clients.close(ctx)
	if err != nil {
		return err
	}
	return runInParallel(ctx, config.DataFileCount, writerCount, func(ctx context.Context, index int) error {
		defer config.ReportProgress(1)
		return saveFirstBlock(ctx, clients[index%len(clients)], index, generateData(uint64(index), object.BlockSize))
	})
}

// saveFirstBlock opens a file of the tree, overwrites its start and closes it.
func saveFirstBlock(ctx context.Context, writer *client.Client, index int, block []byte) error {
	file, err := writer.OpenFile(ctx, getFilePath(index), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAtContext(ctx, block, 0)
	return errors.Join(err, file.CloseContext(ctx))
}
