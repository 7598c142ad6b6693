package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// quorumProbeTimeout is how long two members get to commit a change.
const quorumProbeTimeout = 5 * time.Second

func getImagePath(node localcluster.Node) string { return node.Directory + ".image" }

// saveDiskImage copies the disk of a paused node, which gives the image that a crash would leave.
func (d *Driver) saveDiskImage(ctx context.Context, node localcluster.Node) error {
	return d.runWhilePaused(func() error {
		if output, err := exec.CommandContext(ctx, "cp", "-a", "-T", node.Directory, getImagePath(node)).CombinedOutput(); err != nil {
			return fmt.Errorf("copy %s: %w: %s", node.Directory, err, output)
		}
		return nil
	}, node)
}

// replaceDisk gives a killed node its saved image, or an empty disk.
func (d *Driver) replaceDisk(node localcluster.Node, hasImage bool) error {
	d.Printf("replace the disk of %s, with an old image: %t", node.Name, hasImage)
	if node.Kind == localcluster.KindDS {
		if err := d.checkEventLog(node); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(node.Directory); err != nil || !hasImage {
		return err
	}
	return os.Rename(getImagePath(node), node.Directory)
}

func wipeDataDisk(ctx context.Context, s *sequence) error     { return s.loseDataDisk(ctx, false) }
func rollBackDataDisk(ctx context.Context, s *sequence) error { return s.loseDataDisk(ctx, true) }

// loseDataDisk first waits until the previous loss is repaired, because the promises cover one at a time.
func (s *sequence) loseDataDisk(ctx context.Context, hasImage bool) error {
	if s.hasUnrepairedDisk {
		if err := s.waitUntilRepaired(ctx); err != nil {
			return err
		}
	}
	node := s.drawNodes(localcluster.KindDS)[0]
	if hasImage {
		if err := s.saveDiskImage(ctx, node); err != nil {
			return err
		}
	}
	s.hasUnrepairedDisk = true
	return runInOrder(newSleep(ctx, 100*time.Millisecond+s.drawDuration(2*time.Second)), func() error {
		return s.runWhileKilled(func() error { return s.replaceDisk(node, hasImage) }, node)
	})
}

func (d *Driver) waitUntilRepaired(ctx context.Context) error {
	d.Printf("suspend the load until the lost disk is repaired")
	err := d.waitUntilOnline(ctx)
	if err == nil && !d.Load.WaitUntilVerified(ctx) {
		return errors.New("the lost disk was not repaired")
	}
	return err
}

func wipeMetadataDisk(ctx context.Context, s *sequence) error { return s.loseMetadataDisk(ctx, false) }
func rollBackMetadataDisk(ctx context.Context, s *sequence) error {
	return s.loseMetadataDisk(ctx, true)
}

// loseMetadataDisk loses a disk whose member must not vote: the leader is down, and
// the third member lacks the latest commits. Together, those two would lose them.
func (s *sequence) loseMetadataDisk(ctx context.Context, hasImage bool) error {
	members, err := s.drawMembers(ctx)
	if err != nil {
		return err
	}
	leader, replaced, lagging := members[0], members[1], members[2]
	if hasImage {
		if err := s.saveDiskImage(ctx, replaced); err != nil {
			return err
		}
	}
	return runInOrder(
		func() error { return s.killNodes(lagging) },
		newSleep(ctx, 300*time.Millisecond+s.drawDuration(time.Second)),
		func() error { return s.killNodes(leader, replaced) },
		func() error { return s.replaceDisk(replaced, hasImage) },
		func() error { return s.startNodes(replaced, lagging) },
		newSleep(ctx, s.drawDuration(3*time.Second)),
		func() error { return s.startNodes(leader) },
		func() error { return s.waitUntilCaughtUp(ctx, leader) },
	)
}

// loseLogTail wipes the disk of a leader that has run without a quorum, which loses every change that it had not committed.
func loseLogTail(ctx context.Context, s *sequence) error {
	members, err := s.drawMembers(ctx)
	if err != nil {
		return err
	}
	return runInOrder(
		func() error { return s.killAfterQuorumLoss(ctx, members, newSleep(ctx, 0)) },
		func() error { return s.replaceDisk(members[0], false) },
		func() error { return s.startNodes(members...) },
		func() error { return s.waitUntilCaughtUp(ctx, members[1]) },
	)
}

// waitUntilCaughtUp returns once the two members other than excluded have committed
// a change by themselves, which proves that both have the whole log.
func (d *Driver) waitUntilCaughtUp(ctx context.Context, excluded localcluster.Node) error {
	deadline := time.Now().Add(d.Timeout)
	for {
		var probeErr error
		probe := func() error {
			ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
			defer cancel()
			probeErr = d.commitChange(ctx)
			return nil
		}
		err := runInOrder(func() error { return d.waitForLeader(ctx) }, newSleep(ctx, time.Second), func() error { return d.runWhileKilled(probe, excluded) })
		if err != nil || probeErr == nil {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the members other than %s form no quorum after %v: %w", excluded.Name, d.Timeout, probeErr)
		}
	}
}

func (d *Driver) commitChange(ctx context.Context) error {
	files, err := client.Dial(ctx, d.Cluster.MDSAddresses(), client.Options{CertificateFile: d.Cluster.CertificatePath()})
	if err != nil {
		return err
	}
	name := fmt.Sprintf("quorum-probe-%d", time.Now().UnixNano())
	return errors.Join(files.Mkdir(ctx, name, 0o755), files.Remove(ctx, name), files.Shutdown(ctx))
}
