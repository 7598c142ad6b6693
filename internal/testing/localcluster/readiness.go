package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// WaitUntilReady returns once an MDS member is active and every data server
// that is neither stopped nor paused is online. It fails if a server exits.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	servers, err := c.filterNodes(slices.Concat(c.NodesOfKind(KindMDS), c.NodesOfKind(KindDS), c.NodesOfKind(KindWitness)), NodeRunning)
	if err != nil {
		return err
	}
	return c.waitForServers(ctx, servers)
}

func (c *Cluster) waitForServers(parentCtx context.Context, servers []Node) error {
	ctx, cancel := context.WithCancelCause(parentCtx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() { cancel(c.waitForExit(ctx, servers)) })

	unpausedServers, err := c.filterNodes(servers, NodeRunning, NodeStopped)
	if err != nil {
		return err
	}
	isReadyByName := make(map[string]bool)
	_, err = c.admin.WaitForDiagnosticStatus(ctx, func(status admin.Status) error {
		if status.IsUnconfirmed && slices.ContainsFunc(unpausedServers, func(node Node) bool { return node.Kind == KindDS }) {
			return errors.New(status.Health.FormatProblems())
		}
		for _, node := range unpausedServers {
			isOnline := func(witness admin.Witness) bool { return witness.Name == node.Name && witness.IsOnline }
			if node.Kind == KindWitness && !slices.ContainsFunc(status.Witnesses, isOnline) {
				return fmt.Errorf("witness %s, whose log is %s, is not online", node.Name, node.LogPath)
			}
			if node.Kind != KindDS || isReadyByName[node.Name] {
				continue
			}
			if err := c.checkAdmitted(ctx, status, node); err != nil {
				return fmt.Errorf("data server %s, whose log is %s: %w", node.Name, node.LogPath, err)
			}
			isReadyByName[node.Name] = true
		}
		return nil
	})
	if err != nil && parentCtx.Err() == nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// waitForExit returns an error that describes the first of the nodes to exit, or nil once ctx ends.
func (c *Cluster) waitForExit(ctx context.Context, nodes []Node) error {
	for {
		if !contexttime.Sleep(ctx, supervisionInterval) {
			return nil
		}
		stoppedNodes, err := c.filterNodes(nodes, NodeStopped)
		if err != nil {
			return err
		}
		if len(stoppedNodes) > 0 {
			return newExitError(stoppedNodes[0])
		}
	}
}

// checkAdmitted returns nil if the current run of a data server is online, or an
// operator has declared its store dead. It compares boot IDs, because the MDS
// may not yet have noticed the end of the previous run.
func (c *Cluster) checkAdmitted(ctx context.Context, status admin.Status, node Node) error {
	connection, err := control.Dial(ctx, node.ControlAddress, c.key.ClientTLSConfig())
	if err != nil {
		return err
	}
	defer connection.Close()
	identity, err := connection.Identify(ctx)
	if err != nil {
		return err
	}
	for _, server := range status.DataServers {
		if server.Store == identity.Store && (server.State == admin.ServerDead || server.IsOnline && server.Boot == identity.Boot) {
			return nil
		}
	}
	return errors.New("not online")
}
