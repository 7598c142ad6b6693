package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds"
)

// NodeKind is the mirrorfs command that a node runs, and the prefix of its name.
type NodeKind string

// The kinds of node.
const (
	KindMDS     NodeKind = "mds"
	KindDS      NodeKind = "ds"
	KindWitness NodeKind = "witness"
	KindMount   NodeKind = "mount"
)

// The sync interval on an oversubscribed machine grows with the number of data servers; see journal/sync-interval.md.
const (
	syncIntervalPerServer = 250 * time.Microsecond
	maxSyncInterval       = 8 * time.Millisecond
)

// The number of ports of one server, including that of the pprof listener.
const (
	mdsPortCount        = 5
	dataServerPortCount = 4
)

// All clients of a local cluster are on this host. The rule admits root and the cluster's owner.
const (
	exportRule             = "127.0.0.0/8,no-root-squash"
	maxHostConnectionCount = 1 << 16
)

func (c Config) getExportRule() string {
	rule := exportRule
	if c.DeclaresLinuxSync {
		rule += ",linux-sync"
	}
	if c.RequiresTLS {
		rule += ",tls"
	}
	return rule
}

// Node describes one process of a cluster. An address is empty if the node does not listen for it.
type Node struct {
	Name  string   `json:"name"`
	Kind  NodeKind `json:"kind"`
	Index int      `json:"index"`
	// Directory is the whole disk state of a server, or the mount point of a mount.
	Directory string `json:"directory"`
	LogPath   string `json:"log_path"`

	NFSAddress     string `json:"nfs_address,omitempty"`
	AdminAddress   string `json:"admin_address,omitempty"`
	RaftAddress    string `json:"raft_address,omitempty"`
	ControlAddress string `json:"control_address,omitempty"`
	MetricsAddress string `json:"metrics_address,omitempty"`
	PprofAddress   string `json:"pprof_address,omitempty"`
}

// getMemberID returns the Raft member ID of an MDS node. Raft reserves zero.
func (n Node) getMemberID() uint64 { return uint64(n.Index) + 1 }

// listNodes returns the MDS members, then the data servers, the witness and the mounts.
// Ports are assigned in that order, so adding a node changes no other's ports.
func (d description) listNodes(directory string) []Node {
	portIndex := 0
	takeAddress := func() string {
		portIndex++
		return d.PortBlocks.getAddress(portIndex - 1)
	}
	var nodes []Node
	appendNodes := func(kind NodeKind, count int) {
		for index := range count {
			name := string(kind) + strconv.Itoa(index)
			node := Node{
				Name: name, Kind: kind, Index: index,
				Directory: filepath.Join(directory, name),
				LogPath:   filepath.Join(directory, logDirectoryName, name+".log"),
			}
			switch kind {
			case KindMDS:
				node.NFSAddress, node.AdminAddress = takeAddress(), takeAddress()
				node.RaftAddress, node.PprofAddress = takeAddress(), takeAddress()
			case KindDS:
				node.NFSAddress, node.ControlAddress, node.PprofAddress = takeAddress(), takeAddress(), takeAddress()
				if d.Config.HasSeparateHosts {
					node.NFSAddress = moveToHost(node.NFSAddress, index)
				}
			case KindWitness:
				// It has a host address instead of a port of its own, so that it can be added before or after data servers.
				node.ControlAddress = moveToHost(nodes[0].AdminAddress, maxDataServerCount)
			case KindMount:
				node.Directory = filepath.Join(directory, mountDirectoryName, strconv.Itoa(index))
			}
			if node.NFSAddress != "" {
				node.MetricsAddress = takeAddress()
			}
			if d.Config.MDSMemberCount == 1 {
				node.RaftAddress = ""
			}
			if !d.Config.EnablePprof {
				node.PprofAddress = ""
			}
			nodes = append(nodes, node)
		}
	}
	appendNodes(KindMDS, d.Config.MDSMemberCount)
	appendNodes(KindDS, d.Config.DataServerCount)
	if d.Config.HasWitness {
		appendNodes(KindWitness, 1)
	}
	appendNodes(KindMount, d.Config.MountCount)
	return nodes
}

// maxFullRateServerCount is the number of data servers that get the default minimum
// copy rate. More servers divide that total, because they all use the same disk.
const maxFullRateServerCount = 6

// OverrideFlag replaces the value of a flag in this handle's later starts of a node.
func (c *Cluster) OverrideFlag(nodeName, flagName string, value any) {
	c.flagOverrides.Store([2]string{nodeName, flagName}, value)
}

// buildArguments returns the command line of a node, without the executable.
func (c *Cluster) buildArguments(node Node) []string {
	config := c.description.Config
	arguments := []string{string(node.Kind)}
	addFlag := func(name string, value any) {
		if override, found := c.flagOverrides.Load([2]string{node.Name, name}); found {
			value = override
		}
		arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value))
	}
	switch node.Kind {
	case KindMount:
		addFlag("cluster", c.directory)
		addFlag("client-name", node.Name)
		addFlag("connect-timeout", startTimeout)
		// A mount has no port of its own, and earlier releases lack this flag.
		if address, found := c.flagOverrides.Load([2]string{node.Name, "metrics-listen"}); found {
			addFlag("metrics-listen", address)
		}
		return append(arguments, node.Directory)
	case KindWitness:
		addFlag("name", node.Name)
		addFlag("control-listen", node.ControlAddress)
		addFlag("admin-address", strings.Join(c.AdminAddresses(), ","))
		addFlag("directory", node.Directory)
		addFlag("key-file", c.KeyPath())
		return arguments
	case KindMDS:
		addFlag("member-id", node.getMemberID())
		addFlag("admin-listen", node.AdminAddress)
		for _, member := range c.NodesOfKind(KindMDS) {
			raftAddress := cmp.Or(member.RaftAddress, "127.0.0.1:0") // A single member opens no Raft port.
			addFlag("member", fmt.Sprintf("%d=%s,%s,%s,%s",
				member.getMemberID(), member.NFSAddress, member.AdminAddress, raftAddress, member.Name))
		}
		addFlag("export", config.getExportRule())
		addFlag("mirrors", config.MirrorCount)
		addFlag("lease-period", config.LeasePeriod)
		addFlag("grace-period", config.GracePeriod)
		addFlag("recall-timeout", config.RecallTimeout)
		addFlag("extra-mirror-timeout", config.ExtraMirrorTimeout)
		addFlag("dead-server-timeout", config.DeadServerTimeout)
	case KindDS:
		addFlag("name", node.Name)
		addFlag("control-listen", node.ControlAddress)
		addFlag("capacity", config.DataServerCapacityBytes)
		if config.HasHybridStores {
			addFlag("fast-directory", node.Directory)
		}
		if c.isOversubscribed() {
			addFlag("sync-interval", min(time.Duration(config.DataServerCount)*syncIntervalPerServer, maxSyncInterval))
		}
		if config.DataServerCount > maxFullRateServerCount {
			addFlag("minimum-copy-rate", ds.DefaultMinimumCopyBytesPerSecond*maxFullRateServerCount/config.DataServerCount)
		}
		for _, address := range c.AdminAddresses() {
			addFlag("admin-address", address)
		}
		if config.FailureDomainCount > 0 {
			addFlag("failure-domain", "domain"+strconv.Itoa(node.Index%config.FailureDomainCount))
		}
	}
	addFlag("directory", node.Directory)
	addFlag("max-host-connections", maxHostConnectionCount)
	addFlag("key-file", c.KeyPath())
	addFlag("nfs-listen", node.NFSAddress)
	addFlag("metrics-listen", node.MetricsAddress)
	if node.PprofAddress != "" {
		addFlag("pprof-listen", node.PprofAddress)
	}
	return arguments
}

// buildEnvironment returns the environment of a node. The data servers share
// the machine, so each gets a part of its cores unless GOMAXPROCS is set.
func (c *Cluster) buildEnvironment(node Node) []string {
	var environment []string
	if threadCount := c.selectThreadCount(node); threadCount > 0 {
		environment = append(environment, fmt.Sprintf("GOMAXPROCS=%d", threadCount))
	}
	// Of several entries with one key, os/exec keeps the last.
	return append(append(environment, os.Environ()...), c.options.Environment...)
}

// selectThreadCount returns the GOMAXPROCS of a node, or 0 for the default. Idle threads
// of a busy machine cost wake-ups, and a descheduled one can hold a runtime lock.
func (c *Cluster) selectThreadCount(node Node) int {
	const maxThreadCount, singleMemberThreadCount = 8, 12
	switch config := c.description.Config; {
	case node.Kind == KindDS && c.isOversubscribed():
		return 1
	case node.Kind == KindDS:
		return min(2*runtime.NumCPU()/config.DataServerCount, maxThreadCount)
	case node.Kind != KindMDS || !c.isOversubscribed():
		return 0
	case config.MDSMemberCount == 1:
		return min(runtime.NumCPU(), singleMemberThreadCount)
	}
	return min(runtime.NumCPU(), maxThreadCount)
}

// getTimerSlack returns how late the kernel may wake a node from a sleep. The Go
// runtime polls every 20 µs during a blocking system call such as a sync, which
// costs a fifth of the CPU time of data servers that outnumber the cores. With this
// slack most syncs end before that poll, so they need no second thread either.
func (c *Cluster) getTimerSlack(node Node) time.Duration {
	if node.Kind == KindDS && c.isOversubscribed() {
		return 5 * time.Millisecond
	}
	return 0
}

// isOversubscribed reports whether the data servers outnumber the cores that the MDS and the clients leave to them.
func (c *Cluster) isOversubscribed() bool {
	return c.description.Config.DataServerCount > runtime.NumCPU()-runtime.NumCPU()/4
}
