package localcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	// mountStopTimeout lets a mount save its open files after SIGTERM.
	mountStopTimeout  = 40 * time.Second
	serverStopTimeout = 10 * time.Second
	// supervisionInterval is the period of the checks for exited nodes and for a stopped cluster.
	supervisionInterval = 200 * time.Millisecond
	// startedFileName names a file that exists from Start until Stop or Kill.
	startedFileName = "started"
)

// Start starts every node that is not running, and returns once the cluster is
// ready and mounted. After an error, the nodes that did start keep running.
func (c *Cluster) Start(ctx context.Context) error {
	unlock, err := c.acquireLock(clusterLockName)
	if err != nil {
		return err
	}
	defer unlock()
	if err := c.replaceOccupiedPorts(); err != nil {
		return err
	}
	if err := os.WriteFile(c.getRunPath(startedFileName), nil, 0o644); err != nil {
		return err
	}
	startNode := func(node Node) error { return ignoreError(c.startNode(ctx, node, nil), ErrAlreadyRunning) }
	servers := slices.Concat(c.NodesOfKind(KindMDS), c.NodesOfKind(KindDS), c.NodesOfKind(KindWitness))
	if err := applyToNodes(servers, startNode); err != nil {
		return err
	}
	if err := c.waitForServers(ctx, servers); err != nil {
		return err
	}
	if err := c.ensureCertificate(ctx); err != nil {
		return err
	}
	return applyToNodes(c.NodesOfKind(KindMount), startNode)
}

// replaceOccupiedPorts moves a stopped cluster to new ports if another process
// has taken one of its ports.
func (c *Cluster) replaceOccupiedPorts() error {
	isRunning, err := c.IsRunning()
	if err != nil || isRunning {
		return err
	}
	_, err = c.getMarkers()
	if err == nil && !slices.ContainsFunc(c.description.PortBlocks, func(firstPort int) bool { return !isBlockUnused(firstPort) }) {
		return nil
	}
	return c.saveConfig(c.description.Config, nil)
}

// filterNodes returns the nodes that are in one of the states.
func (c *Cluster) filterNodes(nodes []Node, states ...NodeState) ([]Node, error) {
	var matches []Node
	for _, node := range nodes {
		status, err := c.GetNodeStatus(node.Name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(states, status.State) {
			matches = append(matches, node)
		}
	}
	return matches, nil
}

// IsRunning reports whether any node has a live process.
func (c *Cluster) IsRunning() (bool, error) {
	liveNodes, err := c.filterNodes(c.nodes, NodeRunning, NodePaused)
	return len(liveNodes) > 0, err
}

// Stop unmounts the mounts, which first save their open files, and then stops
// the servers. It keeps all data, and does nothing to a stopped cluster.
func (c *Cluster) Stop() error {
	resumeError := applyToNodes(c.nodes, func(node Node) error { return ignoreError(c.ResumeNode(node.Name), ErrNotRunning) })
	stopNode := func(node Node) error {
		timeout := serverStopTimeout
		if node.Kind == KindMount {
			timeout = mountStopTimeout
		}
		return c.endNode(node, func(nodeProcess *process) error { return nodeProcess.terminate(timeout) })
	}
	// The MDS stops before the data servers, so that it does not see them fail.
	return errors.Join(
		resumeError,
		applyToNodes(c.NodesOfKind(KindMount), stopNode),
		applyToNodes(c.NodesOfKind(KindMDS), stopNode),
		applyToNodes(slices.Concat(c.NodesOfKind(KindDS), c.NodesOfKind(KindWitness)), stopNode),
		c.markStopped(),
	)
}

// Kill sends SIGKILL to all nodes at once, waits for their exit, and unmounts the mounts.
func (c *Cluster) Kill() error {
	err := applyToNodes(c.nodes, func(node Node) error {
		return c.endNode(node, func(nodeProcess *process) error { return killNodeProcess(node, nodeProcess) })
	})
	return errors.Join(err, c.markStopped())
}

func (c *Cluster) endNode(node Node, endProcess func(*process) error) error {
	err := ignoreError(c.applyToProcess(node.Name, endProcess), ErrNotRunning)
	if node.Kind == KindMount {
		err = errors.Join(err, detachMount(node.Directory))
	}
	return err
}

func (c *Cluster) markStopped() error {
	return ignoreError(os.Remove(c.getRunPath(startedFileName)), fs.ErrNotExist)
}

// WaitUntilStopped returns once Stop or Kill has completed in any process, or ctx has ended.
func (c *Cluster) WaitUntilStopped(ctx context.Context) {
	for ctx.Err() == nil {
		if _, err := os.Stat(c.getRunPath(startedFileName)); errors.Is(err, fs.ErrNotExist) {
			return
		}
		contexttime.Sleep(ctx, supervisionInterval)
	}
}

// applyToNodes calls apply for all nodes concurrently, and returns the error of the first that failed.
func applyToNodes(nodes []Node, apply func(Node) error) error {
	results := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { results[index] = apply(node) })
	}
	group.Wait()
	for _, err := range results {
		if err != nil {
			return err
		}
	}
	return nil
}
