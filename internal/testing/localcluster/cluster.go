// Package localcluster runs a mirrorfs cluster on one Linux machine, with one
// process per node on loopback ports. It has no supervisor: all state is in the
// cluster's directory, so any process can open the cluster and control its nodes.
//
//	cluster.json   configuration and ports
//	cluster.key    cluster key
//	host.pem       certificate of its clients, if it requires TLS
//	mds0, ds0, ... the whole disk state of each server
//	mount/0, ...   mount points
//	logs/NAME.log  output of each node
//	run/           pid files and lock files
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
)

const (
	adminRetryTimeout = 5 * time.Second
	// clusterLockName names the lock that serializes changes to the description.
	clusterLockName = "cluster"
)

// Cluster is a handle of a local cluster. Reconfigure, Start and Close must not
// run concurrently with another method; all others are safe for concurrent use.
type Cluster struct {
	// flagOverrides maps a node name and a flag name to a value.
	flagOverrides sync.Map

	// directory is absolute and contains no symbolic link.
	directory string
	options   Options
	key       clusterkey.Key

	// nodes and admin are derived from description by setDescription.
	description description
	nodes       []Node
	admin       *admin.Client

	markerMutex sync.Mutex
	// markers reserve description.PortBlocks. They are nil until first needed.
	markers []*os.File
}

// Create initializes a cluster in directory, which it creates if necessary. It
// starts no node. If a cluster exists there, the error matches fs.ErrExist.
func Create(directory string, config Config, options Options) (*Cluster, error) {
	config = config.withDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	cluster, err := newCluster(directory, options)
	if err != nil {
		return nil, err
	}
	unlock, err := cluster.acquireLock(clusterLockName)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := loadDescription(cluster.directory); !errors.Is(err, ErrNoCluster) {
		return nil, cmp.Or(err, fmt.Errorf("create a cluster in %s: %w", directory, fs.ErrExist))
	}
	// An interrupted Create may have left its key.
	if err := clusterkey.Generate().Save(cluster.KeyPath()); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if cluster.key, err = clusterkey.Load(cluster.KeyPath()); err != nil {
		return nil, err
	}
	if err := cluster.saveConfig(config, nil); err != nil {
		return nil, err
	}
	return cluster, nil
}

// Open returns a handle of the cluster in directory, or an error that matches ErrNoCluster.
func Open(directory string, options Options) (*Cluster, error) {
	loaded, err := loadDescription(directory)
	if err != nil {
		return nil, err
	}
	cluster, err := newCluster(directory, options)
	if err != nil {
		return nil, err
	}
	if cluster.key, err = clusterkey.Load(cluster.KeyPath()); err != nil {
		return nil, err
	}
	cluster.setDescription(loaded)
	return cluster, nil
}

func newCluster(directory string, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if directory, err = filepath.EvalSymlinks(directory); err != nil {
		return nil, err
	}
	return &Cluster{directory: directory, options: options}, nil
}

// Reconfigure persists config. Running nodes keep their settings until they are
// restarted, and added nodes run after the next Start.
func (c *Cluster) Reconfigure(config Config) error {
	config = config.withDefaults()
	if config == c.description.Config {
		return nil
	}
	if err := c.description.Config.validateChange(config); err != nil {
		return err
	}
	unlock, err := c.acquireLock(clusterLockName)
	if err != nil {
		return err
	}
	defer unlock()
	for _, node := range c.NodesOfKind(KindMount) {
		if node.Index >= config.MountCount && mountpoint.IsMounted(node.Directory) {
			return fmt.Errorf("the mount count cannot decrease to %d while %s is mounted", config.MountCount, node.Directory)
		}
	}
	return c.saveConfig(config, c.description.PortBlocks)
}

// saveConfig persists config with keptBlocks and as many new port blocks as it
// needs. The caller holds the cluster lock.
func (c *Cluster) saveConfig(config Config, keptBlocks portBlocks) error {
	keptMarkers, err := keptBlocks.bindMarkers()
	if err != nil {
		return err
	}
	newBlocks, newMarkers, err := allocatePortBlocks(countPortBlocks(config) - len(keptBlocks))
	markers := slices.Concat(keptMarkers, newMarkers)
	next := description{Version: descriptionVersion, Config: config, PortBlocks: slices.Concat(keptBlocks, newBlocks)}
	if err == nil {
		err = next.save(c.directory)
	}
	if err != nil {
		closeFiles(markers)
		return err
	}
	next.PortBlocks.claimBlocks(filepath.Join(c.directory, descriptionFileName))
	c.Close()
	c.markers = markers
	c.setDescription(next)
	return nil
}

func (c *Cluster) setDescription(next description) {
	c.description = next
	c.nodes = next.listNodes(c.directory)
	c.admin = admin.NewClient(admin.ClientConfig{
		Addresses: c.AdminAddresses(), TLS: c.key.ClientTLSConfig(), RetryTimeout: adminRetryTimeout,
	})
}

// getMarkers returns the sockets that reserve the cluster's ports.
func (c *Cluster) getMarkers() ([]*os.File, error) {
	c.markerMutex.Lock()
	defer c.markerMutex.Unlock()
	var err error
	if c.markers == nil {
		c.markers, err = c.description.PortBlocks.bindMarkers()
	}
	return c.markers, err
}

// Close releases the handle's sockets. It stops no node.
func (c *Cluster) Close() {
	closeFiles(c.markers)
	c.markers = nil
	if c.admin != nil {
		c.admin.Close()
	}
}

// acquireLock takes a lock that excludes other goroutines and other processes.
func (c *Cluster) acquireLock(name string) (unlock func(), err error) {
	path := c.getRunPath(name + ".lock")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	// The Go runtime's signal handlers use SA_RESTART, so flock does not return EINTR.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return func() { file.Close() }, nil
}

func (c *Cluster) getRunPath(name string) string {
	return filepath.Join(c.directory, runDirectoryName, name)
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.directory }

// Config returns the persisted configuration.
func (c *Cluster) Config() Config { return c.description.Config }

// Key returns the cluster key.
func (c *Cluster) Key() clusterkey.Key { return c.key }

// KeyPath returns the path of the cluster key's file.
func (c *Cluster) KeyPath() string { return filepath.Join(c.directory, keyFileName) }

// Admin returns a client of the operator API, which retries for a few seconds
// while no MDS member is available.
func (c *Cluster) Admin() *admin.Client { return c.admin }

// Nodes returns the MDS members, then the data servers, then the mounts.
func (c *Cluster) Nodes() []Node { return slices.Clone(c.nodes) }

// NodesOfKind returns the nodes of one kind, ordered by index.
func (c *Cluster) NodesOfKind(kind NodeKind) []Node {
	return slices.DeleteFunc(c.Nodes(), func(node Node) bool { return node.Kind != kind })
}

// GetNode returns the node with the given name.
func (c *Cluster) GetNode(name string) (Node, error) {
	for _, node := range c.nodes {
		if node.Name == name {
			return node, nil
		}
	}
	config := c.description.Config
	return Node{}, fmt.Errorf("no node is named %q: the cluster has %d mds, %d ds and %d mount nodes, numbered from 0",
		name, config.MDSMemberCount, config.DataServerCount, config.MountCount)
}

// MDSAddresses returns the NFS address of every MDS member.
func (c *Cluster) MDSAddresses() []string {
	var addresses []string
	for _, member := range c.NodesOfKind(KindMDS) {
		addresses = append(addresses, member.NFSAddress)
	}
	return addresses
}

// AdminAddresses returns the operator API address of every MDS member.
func (c *Cluster) AdminAddresses() []string {
	var addresses []string
	for _, member := range c.NodesOfKind(KindMDS) {
		addresses = append(addresses, member.AdminAddress)
	}
	return addresses
}

// FindLeader returns the active MDS member.
func (c *Cluster) FindLeader(ctx context.Context) (Node, error) {
	status, err := c.admin.GetStatus(ctx)
	if err != nil {
		return Node{}, err
	}
	for _, member := range c.NodesOfKind(KindMDS) {
		if member.NFSAddress == status.MDSAddress {
			return member, nil
		}
	}
	return Node{}, fmt.Errorf("the active MDS address %s is not among %v", status.MDSAddress, c.MDSAddresses())
}
