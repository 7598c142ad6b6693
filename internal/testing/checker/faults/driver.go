// Package faults injects a seeded series of faults into a local cluster under load.
//
// Three sequences run concurrently: on the metadata server, on the data servers
// and on the clients' networks. Every fault ends by itself. The seed fixes the
// faults of each sequence, but not their timing relative to the load.
package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// SetDefaultTimeouts sets each unset timeout of a cluster so low that the longer faults exceed it.
func SetDefaultTimeouts(config *localcluster.Config) {
	for timeout, value := range map[*time.Duration]time.Duration{
		&config.LeasePeriod: 4 * time.Second, &config.GracePeriod: 5 * time.Second,
		&config.RecallTimeout: 2 * time.Second, &config.DeadServerTimeout: 5 * time.Second,
	} {
		if *timeout == 0 {
			*timeout = value
		}
	}
}

// Config describes the target of the faults.
type Config struct {
	Cluster  *localcluster.Cluster
	Load     *load.Load
	Recorder *load.Recorder
	Seed     uint64
	// LosesDisks adds the faults that wipe a disk or roll it back.
	LosesDisks bool
	// Timeout limits each wait for the cluster.
	Timeout time.Duration
	Printf  func(format string, arguments ...any)
}

// Result describes what a Driver has done.
type Result struct {
	FaultCountsByKind map[string]int `json:"fault_counts"`
	// CleanFileCount is the number of files that were reclaimed cleanly in the first restart.
	CleanFileCount       int    `json:"clean_file_count"`
	CleanFileBytesCopied uint64 `json:"clean_file_bytes_copied"`
	// RepairExpectationCount is the number of repairs that the first restart required or forbade.
	RepairExpectationCount int `json:"repair_expectation_count"`
}

// Driver injects faults.
type Driver struct {
	Config
	// mdsMutex and dataMutex are held during a fault on those servers, in this order.
	mdsMutex, dataMutex sync.Mutex
	// hasUnrepairedDisk means that the cluster has not settled since it lost a data
	// disk. dataMutex guards it.
	hasUnrepairedDisk bool
	// mayPeerLag alternates with each restartWithMemberDown. mdsMutex guards it.
	mayPeerLag bool

	resultMutex sync.Mutex
	result      Result
}

// fault is one kind of fault. inject returns when the fault has ended.
type fault struct {
	name   string
	inject func(context.Context, *sequence) error
}

// sequence is a series of faults with its own random numbers.
type sequence struct {
	*Driver
	random *rand.Rand
}

// New returns a Driver.
func New(config Config) *Driver {
	return &Driver{Config: config, result: Result{FaultCountsByKind: map[string]int{}}}
}

// GetResult returns a snapshot.
func (d *Driver) GetResult() Result {
	d.resultMutex.Lock()
	defer d.resultMutex.Unlock()
	result := d.result
	result.FaultCountsByKind = maps.Clone(result.FaultCountsByKind)
	return result
}

// Run starts faults until stop is closed. It returns when all nodes are ready again.
func (d *Driver) Run(ctx context.Context, stop <-chan struct{}) error {
	if err := d.checkCleanRestart(ctx); err != nil {
		return err
	}
	select {
	case <-stop:
		return nil
	default:
		d.Load.EnableClientFaults()
	}
	mdsFaults := []fault{
		{"mds_kill", killMember}, {"mds_pause", pauseMember}, {"mds_kill_in_grace", killMembersTwice},
		{"all_kill", killAllServers}, {"all_kill_one_down", killAllAndKeepOneDown},
	}
	if d.Cluster.Config().MDSMemberCount > 1 {
		mdsFaults = append(mdsFaults, fault{"mds_restart_one_down", restartWithMemberDown})
	}
	// An approval covers no further fault, so this one excludes those of both kinds of server.
	laterMDSFaults := []fault{{"ds_approved_stop", stopApprovedServers}}
	if d.LosesDisks && d.Cluster.Config().MDSMemberCount > 1 {
		mdsFaults = append(mdsFaults, fault{"mds_wipe", wipeMetadataDisk}, fault{"mds_rollback", rollBackMetadataDisk})
		laterMDSFaults = append(laterMDSFaults, fault{"mds_lose_tail", loseLogTail})
	}
	dataFaults := []fault{{"ds_kill", killDataServers}, {"ds_pause", pauseDataServer}}
	if d.LosesDisks {
		dataFaults = append(dataFaults, fault{"ds_wipe", wipeDataDisk}, fault{"ds_rollback", rollBackDataDisk})
	}
	networkFaults := []fault{{"client_partition", partitionClients}}
	if d.hasSharedDomains() {
		dataFaults = append(dataFaults, fault{"domain_kill", killDomain}, fault{"ds_full", fillDataServer})
		networkFaults = append(networkFaults, fault{"connection_reset", resetConnections})
	}
	var group errgroup.Group
	for index, run := range []func(*sequence) error{
		func(s *sequence) error {
			return s.runFaults(ctx, stop, &d.mdsMutex, mdsFaults, laterMDSFaults...)
		},
		func(s *sequence) error { return s.runFaults(ctx, stop, &d.dataMutex, dataFaults) },
		func(s *sequence) error {
			return s.runFaults(ctx, stop, new(sync.Mutex), networkFaults)
		},
	} {
		group.Go(func() error { return run(&sequence{d, rand.New(rand.NewPCG(d.Seed, uint64(index)))}) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.waitUntilReady(ctx)
}

// runFaults injects every fault once in a random order, and repeats that together with laterFaults.
func (s *sequence) runFaults(ctx context.Context, stop <-chan struct{}, mutex *sync.Mutex, faults []fault, laterFaults ...fault) error {
	for allFaults := slices.Concat(faults, laterFaults); ; faults = allFaults {
		for _, index := range s.random.Perm(len(faults)) {
			select {
			case <-stop:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(200*time.Millisecond + s.drawDuration(3*time.Second)):
			}
			mutex.Lock()
			err := faults[index].inject(ctx, s)
			mutex.Unlock()
			if err != nil {
				return fmt.Errorf("fault %s: %w", faults[index].name, err)
			}
			s.updateResult(func(result *Result) { result.FaultCountsByKind[faults[index].name]++ })
		}
	}
}

func (d *Driver) updateResult(update func(*Result)) {
	d.resultMutex.Lock()
	defer d.resultMutex.Unlock()
	update(&d.result)
}

func (s *sequence) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// drawOutage returns a short duration, and sometimes one that can exceed the timeouts.
func (s *sequence) drawOutage() time.Duration {
	if s.random.IntN(5) == 0 {
		return 2*time.Second + s.drawDuration(5*time.Second)
	}
	return s.drawDuration(time.Second)
}

// drawNodes returns the nodes of a kind in a random order.
func (s *sequence) drawNodes(kind localcluster.NodeKind) []localcluster.Node {
	nodes := s.Cluster.NodesOfKind(kind)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (s *sequence) drawServers() []localcluster.Node {
	return slices.Concat(s.drawNodes(localcluster.KindMDS), s.drawNodes(localcluster.KindDS))
}

func (d *Driver) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	return d.Cluster.WaitUntilReady(ctx)
}

// waitForStatus polls the status, through MDS outages too, until check returns nil.
func (d *Driver) waitForStatus(ctx context.Context, check func(admin.Status) error) error {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	_, err := d.Cluster.Admin().WaitForDiagnosticStatus(ctx, check)
	return err
}

func (d *Driver) waitForLeader(ctx context.Context) error {
	return d.waitForStatus(ctx, func(status admin.Status) error {
		if status.LeaderID == 0 {
			return errors.New(status.WaitReason)
		}
		return nil
	})
}

func (d *Driver) waitUntilOnline(ctx context.Context) error {
	return d.waitForStatus(ctx, func(status admin.Status) error {
		if onlineCount, expectedCount := status.CountOnlineServers(), d.Cluster.Config().DataServerCount; onlineCount < expectedCount || status.IsUnconfirmed {
			return fmt.Errorf("%d data servers are online, expected %d", onlineCount, expectedCount)
		}
		return nil
	})
}

func listNodeNames(nodes []localcluster.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

// applyToNodes applies an action to all nodes at once. A node that has exited by itself is an error.
func (d *Driver) applyToNodes(verb string, action func(name string) error, nodes []localcluster.Node) error {
	var group errgroup.Group
	d.Printf("%s %v", verb, listNodeNames(nodes))
	for _, node := range nodes {
		group.Go(func() error {
			err := action(node.Name)
			if errors.Is(err, localcluster.ErrNotRunning) {
				return fmt.Errorf("%w; its log ends with:\n%s", err, node.ReadLogTail(30))
			}
			return err
		})
	}
	return group.Wait()
}

func (d *Driver) killNodes(nodes ...localcluster.Node) error {
	return d.applyToNodes("kill", d.Cluster.KillNode, nodes)
}

func (d *Driver) startNodes(nodes ...localcluster.Node) error {
	return d.applyToNodes("start", d.Cluster.StartNode, nodes)
}

// runWhileKilled kills nodes, runs action, and starts them again.
func (d *Driver) runWhileKilled(action func() error, nodes ...localcluster.Node) error {
	if err := d.killNodes(nodes...); err != nil {
		return err
	}
	return errors.Join(action(), d.startNodes(nodes...))
}

// runWhilePaused pauses nodes, runs action, and resumes them.
func (d *Driver) runWhilePaused(action func() error, nodes ...localcluster.Node) error {
	if err := d.applyToNodes("pause", d.Cluster.PauseNode, nodes); err != nil {
		return err
	}
	return errors.Join(action(), d.applyToNodes("resume", d.Cluster.ResumeNode, nodes))
}

// newSleep returns an action that sleeps until duration has passed or ctx has ended.
func newSleep(ctx context.Context, duration time.Duration) func() error {
	return func() error {
		select {
		case <-time.After(duration):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runInOrder runs actions until one fails.
func runInOrder(actions ...func() error) error {
	for _, action := range actions {
		if err := action(); err != nil {
			return err
		}
	}
	return nil
}
