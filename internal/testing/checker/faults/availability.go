package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// requireAvailability runs probe while a node is down. Its failure or timeout is a violation.
func (d *Driver) requireAvailability(ctx context.Context, situation string, probe func(context.Context) error) {
	probeCtx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	d.Printf("probe: %s", situation)
	if err := probe(probeCtx); err != nil && ctx.Err() == nil {
		d.Recorder.AddViolations("cluster", model.NewViolation(model.CheckAvailability, "%s: %v", situation, err))
	}
}

// restartWithMemberDown restarts one member while another is down. The two must then commit a change.
func restartWithMemberDown(ctx context.Context, s *sequence) error {
	members := s.drawNodes(localcluster.KindMDS)
	// The previous fault may have left a member that is still starting, which the promise covers only with a current peer.
	if err := s.waitUntilCurrent(ctx, members...); err != nil {
		return err
	}
	waitForPeer := func() error { return s.waitUntilCurrent(ctx, members[2]) }
	// Beside a lagging peer, a start needs witnesses with a spare failure domain. So every second run excludes their faults instead.
	if s.mayPeerLag = !s.mayPeerLag; s.mayPeerLag && !s.hasSharedDomains() && s.Cluster.Config().DataServerCount > 3 {
		s.dataMutex.Lock()
		defer s.dataMutex.Unlock()
		waitForPeer = func() error { return nil }
	}
	return s.runWhileKilled(func() error {
		err := runInOrder(newSleep(ctx, s.drawDuration(2*time.Second)), waitForPeer, func() error {
			return s.runWhileKilled(newSleep(ctx, s.drawDuration(time.Second)), members[1])
		})
		if err == nil {
			s.requireAvailability(ctx, fmt.Sprintf("change a name while %s is down and %s has restarted", members[0].Name, members[1].Name), s.commitChange)
		}
		return err
	}, members[0])
}

// waitUntilCurrent waits until the status lists each of members as caught up. A starting
// member whose only peer has missed commits must wait for the third.
func (d *Driver) waitUntilCurrent(ctx context.Context, members ...localcluster.Node) error {
	return d.waitForStatus(ctx, func(status admin.Status) error {
		for _, node := range members {
			isCurrent := func(member admin.Member) bool {
				return member.NFSAddress == node.NFSAddress && (member.State == admin.MemberLeader || member.State == admin.MemberFollower)
			}
			if !slices.ContainsFunc(status.Members, isCurrent) {
				return fmt.Errorf("%s has not caught up: %+v", node.Name, status.Members)
			}
		}
		return nil
	})
}

// killAllAndKeepOneDown kills every server while a file is open for writing. One of its
// mirrors stays down, and the others must serve the saved data.
func killAllAndKeepOneDown(ctx context.Context, s *sequence) error {
	s.dataMutex.Lock()
	defer s.dataMutex.Unlock()
	return s.useProbeFile(ctx, func(probe probeFile) error {
		absent := probe.servers[s.random.IntN(len(probe.servers))]
		others := slices.DeleteFunc(s.drawServers(), func(node localcluster.Node) bool { return node == absent })
		return runInOrder(
			// Otherwise a short dead server timeout would end the wait.
			func() error { return s.setServerState(ctx, absent, admin.ServerMaintenance) },
			func() error { return s.killNodes(append(others, absent)...) },
			func() error { return s.startNodes(others...) },
			func() error {
				s.requireAvailability(ctx, fmt.Sprintf("read %s after all servers were killed, while %s stays down", probe.path, absent.Name),
					func(ctx context.Context) error { return s.readProbeFile(ctx, probe) })
				return s.startNodes(absent)
			},
			func() error { return s.waitUntilOnline(ctx) },
			func() error { return s.setServerState(ctx, absent, admin.ServerActive) },
		)
	})
}

func (d *Driver) setServerState(ctx context.Context, node localcluster.Node, state admin.ServerState) error {
	return d.waitForStatus(ctx, func(admin.Status) error { return d.Cluster.Admin().SetServerState(ctx, node.Name, state) })
}

// probeFile is a file with saved content that the driver has opened for writing.
type probeFile struct {
	*client.File
	path    string
	content []byte
	// servers hold its mirrors.
	servers []localcluster.Node
}

// useProbeFile creates a probeFile once all data servers are online, runs use, and removes the file.
func (d *Driver) useProbeFile(ctx context.Context, use func(probeFile) error) error {
	if err := d.waitUntilOnline(ctx); err != nil {
		return err
	}
	// The creation, use and the removal get one timeout each.
	ctx, cancel := context.WithTimeout(ctx, 3*d.Timeout)
	defer cancel()
	files, err := client.Dial(ctx, d.Cluster.MDSAddresses(), client.Options{CertificateFile: d.Cluster.CertificatePath()})
	if err != nil {
		return err
	}
	defer files.Abort()
	probe := probeFile{path: fmt.Sprintf("/probe-%d", time.Now().UnixNano()), content: make([]byte, 10000)}
	model.FillContent(probe.content, d.Seed, 0)
	if probe.File, err = files.Create(ctx, probe.path); err != nil {
		return err
	}
	_, err = probe.WriteContext(ctx, probe.content)
	if err := errors.Join(err, probe.SyncContext(ctx)); err != nil {
		return err
	}
	explanation, err := d.Cluster.Admin().ExplainFile(ctx, probe.path)
	if err != nil {
		return err
	}
	probe.servers = slices.DeleteFunc(d.Cluster.NodesOfKind(localcluster.KindDS), func(node localcluster.Node) bool {
		return !slices.ContainsFunc(explanation.Mirrors, func(mirror admin.Mirror) bool { return mirror.ServerName == node.Name })
	})
	if err := use(probe); err != nil {
		return err
	}
	return errors.Join(files.Remove(ctx, probe.path), files.Shutdown(ctx))
}

// readProbeFile compares the content that a new client reads.
func (d *Driver) readProbeFile(ctx context.Context, probe probeFile) error {
	files, err := client.Dial(ctx, d.Cluster.MDSAddresses(), client.Options{CertificateFile: d.Cluster.CertificatePath()})
	if err != nil {
		return err
	}
	actual, err := files.ReadFile(ctx, probe.path)
	if err == nil && !bytes.Equal(actual, probe.content) {
		err = fmt.Errorf("the %d bytes read differ from the %d saved bytes", len(actual), len(probe.content))
	}
	return errors.Join(err, files.Shutdown(ctx))
}
